package io.tidemark.store;

import io.tidemark.core.RowChunk;
import io.tidemark.core.digest.Digest;
import io.tidemark.store.PreparedChunk.Entry;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;

/**
 * A prepared chunk's entries, kept as words. As objects, the small rows of the chunks under way
 * would be half a million for each collection to copy, with the stream stopped meanwhile.
 */
final class EntryList extends AbstractList<Entry> {
  private static final RowChunk.Kind[] KINDS = RowChunk.Kind.values();
  private static final int WORDS = 7;

  private long[] words = {};
  private int size;

  /** Makes room for about so many at once, if it has none yet. */
  void expect(int entries) {
    if (words.length == 0) {
      words = new long[WORDS * (entries + entries / 8)];
    }
  }

  @Override
  @SuppressWarnings("EnumOrdinal") // It is never stored.
  public boolean add(Entry entry) {
    int at = WORDS * size++;
    if (at == words.length) {
      words = Arrays.copyOf(words, 2 * WORDS * size);
    }
    words[at] = pair(entry.kind().ordinal(), (int) entry.totals().rowBytes());
    words[at + 1] = entry.keyHash();
    words[at + 2] = pair(entry.rowOffset(), entry.rowLength());
    words[at + 3] = pair(entry.keyOffset(), entry.keyLength());
    words[at + 4] = entry.totals().digest().high();
    words[at + 5] = entry.totals().digest().low();
    words[at + 6] = entry.sum();
    return true;
  }

  /** True only if no two entries have one key's hash. */
  boolean hashesDiffer() {
    var seen = new long[4 * Integer.highestOneBit(size)];
    int probes = 8 * size;
    for (int entry = 0; entry < size; entry++) {
      long hash = words[WORDS * entry + 1] | Long.MIN_VALUE;
      int at = (int) hash & (seen.length - 1);
      for (; seen[at] != 0; at = (at + 1) & (seen.length - 1)) {
        if (seen[at] == hash || --probes == 0) {
          return false;
        }
      }
      seen[at] = hash;
    }
    return true;
  }

  /** That of one entry, with no object made for it. */
  int rowLength(int entry) {
    return low(WORDS * entry + 2);
  }

  private static long pair(int high, int low) {
    return (long) high << Integer.SIZE | low;
  }

  private int low(int at) {
    return (int) words[at];
  }

  private int high(int at) {
    return (int) (words[at] >>> Integer.SIZE);
  }

  /** Gives a packer the small rows, with no object made for each, and returns which they are. */
  BitSet addSmallTo(BucketPacker packer, byte[] rows) {
    var small = new BitSet(size);
    for (int entry = 0, at = 0; entry < size; entry++, at += WORDS) {
      if (Entry.isSmall(KINDS[high(at)], low(at + 2), low(at))) {
        packer.add(words[at + 1], rows, high(at + 2), low(at + 2));
        small.set(entry);
      }
    }
    return small;
  }

  @Override
  public Entry get(int index) {
    int at = WORDS * Objects.checkIndex(index, size);
    RowChunk.Kind kind = KINDS[high(at)];
    var digest = new Digest(words[at + 4], words[at + 5]);
    return new Entry(
        kind,
        words[at + 1],
        high(at + 2),
        low(at + 2),
        high(at + 3),
        low(at + 3),
        new Totals(digest, kind == RowChunk.Kind.TOMBSTONE ? 0 : 1, low(at)),
        words[at + 6]);
  }

  @Override
  public int size() {
    return size;
  }
}
