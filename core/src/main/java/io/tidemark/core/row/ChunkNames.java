package io.tidemark.core.row;

import io.tidemark.core.Limits;
import io.tidemark.core.TagCursor;
import io.tidemark.core.codec.Compression;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import java.util.Arrays;

/**
 * The names that one chunk's rows use, which it carries ahead of them. They are numbered in sorted
 * order, so that each need only say how it differs from the one before. It can go on to another
 * chunk, and then knows the order of most; no list has a name that its own rows lack.
 */
final class ChunkNames {
  private static final int MAX_TEXT_BYTES = 32 << 20;

  /** A sorting key holds this many bytes of a name, above its id. */
  private static final int KEY_BYTES = 5;

  /** This many searches are under way at once. */
  private static final int BATCH = 64;

  private final int[] offsets = new int[BATCH];
  private final int[] lengths = new int[BATCH];
  private final int[] hashes = new int[BATCH];
  private final int[] scratch = new int[BATCH];

  @SuppressWarnings("UnusedVariable")
  private int prefetched;

  private NameTable seen;

  /** The id of each tag that was collected, by first sight. */
  private int[] uses;

  private int used;

  /** How many of the chunk's tags have each id. */
  private int[] counts = {};

  /** Each id's place in the list that was written. */
  private int[] ranks = {};

  /** The first so many ids, in the order of their names. */
  private int[] sorted = {};

  /** How many names the last list had. */
  private int listed;

  /** For a chunk of about this size. */
  ChunkNames(int bytes) {
    seen = new NameTable(Math.min(bytes / 64, 1 << 15), Math.min(bytes / 4, 1 << 19));
    uses = new int[bytes / 20 + BATCH];
  }

  /** Starts on the next chunk; or returns false, if few of its names are likely to come again. */
  boolean startAnother() {
    used = 0;
    Arrays.fill(counts, 0);
    return seen.size() <= Math.min(16 * listed, NameTable.MAX_ID / 4)
        && seen.textBytes() < MAX_TEXT_BYTES / 4;
  }

  /** Notes the names in a range of canonical tags. */
  void collect(TagCursor tag) {
    for (int count = BATCH; count == BATCH; ) {
      for (count = 0; count < BATCH && tag.next(); count++) {
        offsets[count] = tag.nameOffset();
        lengths[count] = tag.nameLength();
        hashes[count] = NameTable.hash(tag.array(), tag.nameOffset(), tag.nameLength());
      }
      prefetched += seen.prefetch(hashes, count, scratch);
      if (used + count > uses.length) {
        uses = Arrays.copyOf(uses, 2 * uses.length);
      }
      for (int i = 0; i < count; i++) {
        uses[used] = idOf(tag.array(), offsets[i], lengths[i], hashes[i]);
        count(uses[used++], 1);
      }
    }
  }

  /** A name's id by first sight, or 0. It is listed only if it is counted. */
  int idOf(byte[] name, int offset, int length) {
    return idOf(name, offset, length, NameTable.hash(name, offset, length));
  }

  /** Notes that so many more tags have an id. */
  void count(int id, int tags) {
    if (id >= counts.length) {
      counts = Arrays.copyOf(counts, 2 * seen.capacity());
    }
    counts[id] += tags;
  }

  /** Once the list is written, the id that it gives to one by first sight. */
  int rank(int id) {
    return ranks[id];
  }

  /** Once the list is written, the id that it gives a name, or 0. */
  int rank(byte[] name, int offset, int length) {
    return ranks[seen.find(name, offset, length, NameTable.hash(name, offset, length))];
  }

  private int idOf(byte[] name, int offset, int length, int hash) {
    int id = seen.find(name, offset, length, hash);
    if (id == 0
        && seen.size() < NameTable.MAX_ID
        && seen.textBytes() + length < MAX_TEXT_BYTES
        && length <= Limits.TAG_NAME_BYTES) {
      id = seen.size() + 1;
      seen = seen.withRoomFor(id, length);
      seen.add(id, name, offset, length);
    }
    return id;
  }

  /**
   * About how many bytes of the collected names a table would spell out, having no room for them or
   * never seeing them again. The names seen once and twice tell how many the whole table has
   * (Chao's estimate), and those seen once are the ones at risk.
   */
  int spelledBytes() {
    double all = 0;
    double once = 0;
    double twice = 0;
    long onceBytes = 0;
    for (int id = 1; id < Math.min(counts.length, seen.size() + 1); id++) {
      all += counts[id] > 0 ? 1 : 0;
      once += counts[id] == 1 ? 1 : 0;
      twice += counts[id] == 2 ? 1 : 0;
      onceBytes += counts[id] == 1 ? seen.length(id) + 1 : 0;
    }
    double names = all + once * once / (2 * (twice + 1));
    return (int) (onceBytes * names / (names + NameTable.MAX_ID / 2.0));
  }

  /**
   * Writes the list, and returns the ids for the collected tags, to be asked for in their order.
   */
  RowPacker.Ids write(Encoder out) {
    sortNew();
    ranks = new int[sorted.length + 1];
    var kept = new Encoder(sorted.length);
    var added = new Encoder(sorted.length);
    var text = new Encoder(seen.textBytes());
    int before = 0;
    int beforeEnd = 0;
    int textBytes = 1;
    listed = 0;
    for (int id : sorted) {
      if (id >= counts.length || counts[id] == 0) {
        continue;
      }
      ranks[id] = ++listed;
      int start = seen.start(id);
      int end = start + seen.length(id);
      int same = Math.max(0, Arrays.mismatch(seen.text, before, beforeEnd, seen.text, start, end));
      kept.varint(same);
      added.varint(end - start - same);
      text.raw(seen.text, start + same, end - start - same);
      before = start;
      beforeEnd = end;
      textBytes += end - seen.offsets[id];
    }
    out.varint(listed).varint(textBytes);
    // Apart, each part gets a code of its own.
    Compression.pack(kept.array(), kept.length(), out);
    Compression.pack(added.array(), added.length(), out);
    Compression.pack(text.array(), text.length(), out);
    used = 0;
    return (_, _, _) -> ranks[uses[used++]];
  }

  /** Sorts the names that have come since the last list, and merges them with the others. */
  private void sortNew() {
    int[] old = sorted;
    var order = new long[seen.size() - old.length];
    Arrays.setAll(order, i -> old.length + i + 1);
    sort(order, 0, order.length, 0);
    sorted = order.length == 0 ? old : new int[seen.size()];
    int copied = 0;
    for (int i = 0; i < order.length; i++) {
      int id = (int) order[i] & NameTable.MAX_ID;
      int low = copied;
      for (int high = old.length; low < high; ) {
        int middle = (low + high) >>> 1;
        if (seen.compare(old[middle], id) < 0) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      System.arraycopy(old, copied, sorted, copied + i, low - copied);
      sorted[low + i] = id;
      copied = low;
    }
    System.arraycopy(old, copied, sorted, copied + order.length, old.length - copied);
  }

  /** Sorts by a few bytes at a time. Names that differ only in trailing zeros may stay unsorted. */
  private void sort(long[] order, int from, int to, int depth) {
    boolean more = false;
    for (int i = from; i < to; i++) {
      int id = (int) order[i] & NameTable.MAX_ID;
      int left = Math.clamp(seen.length(id) - depth, 0, KEY_BYTES);
      long word = left == 0 ? 0 : RowLayout.word(seen.text, seen.start(id) + depth);
      long key = Long.reverseBytes(word & RowLayout.mask(8 * left)) >>> (64 - 8 * KEY_BYTES);
      order[i] = key << NameTable.ID_BITS | id;
      more |= left == KEY_BYTES;
    }
    Arrays.sort(order, from, to);
    for (int first = from, end; more && first < to; first = end) {
      end = first + 1;
      while (end < to && (order[end] ^ order[first]) >>> NameTable.ID_BITS == 0) {
        end++;
      }
      if (end - first > 1) {
        sort(order, first, end, depth + KEY_BYTES);
      }
    }
  }

  /** Reads a list into a table that can spell ids out, but not find them. */
  static NameTable read(Decoder in) {
    int count = in.upTo(NameTable.MAX_ID);
    int textBytes = in.upTo(MAX_TEXT_BYTES + 2);
    var kept = new Decoder(Compression.unpack(in, 2 * count));
    var added = new Decoder(Compression.unpack(in, 2 * count));
    var text = new Encoder(textBytes + Long.BYTES);
    var rest = new Decoder(text.array(), 0, Compression.unpack(in, textBytes, text).length());
    var names = NameTable.spellingOnly(count, textBytes);
    int length = 0;
    for (int id = 1; id <= count; id++) {
      int same = kept.upTo(length);
      int more = added.upTo(Limits.TAG_NAME_BYTES - same);
      length = same + more;
      Decoder.require(names.textBytes() + length < textBytes, "the names are too long");
      names.spellNext(same, text.array(), rest.skip(more), more);
    }
    return names;
  }
}
