package io.tidemark.core.row;

import static io.tidemark.core.row.RowLayout.bits;
import static io.tidemark.core.row.RowLayout.putWord;

import io.tidemark.core.TagCursor;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.digest.Digest;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Turns canonical rows into {@linkplain RowLayout compact ones}, which are at most a byte longer.
 * Equal rows with equal ids give equal bytes. Belongs to one thread.
 */
public final class RowPacker {
  /** Gives names their ids. */
  public interface Ids {
    /** The name's id, or 0 to have it spelled out. */
    int of(byte[] name, int offset, int length);
  }

  private static final int TEXT = 0;
  private static final int NIBBLES = -1;
  private static final int TIMED_TEXT = -2;

  private final TagList own = new TagList();
  private TagList tags = own;
  private final TagCursor cursor = new TagCursor();

  /** For each tag, its number's column counted from 1, or TEXT, NIBBLES or TIMED_TEXT. */
  private byte[] places = {};

  private final byte[] columnOfKind = new byte[64];
  private final int[] scales = new int[RowLayout.MAX_COLUMNS];
  private final int[] counts = new int[RowLayout.MAX_COLUMNS];
  private final int[] widths = new int[RowLayout.MAX_COLUMNS];
  private final long[] least = new long[RowLayout.MAX_COLUMNS];
  private final long[] most = new long[RowLayout.MAX_COLUMNS];
  private int numberColumns;
  private int textBytes;
  private boolean timed;

  /**
   * Appends a row in its compact encoding.
   *
   * @param earlier the row before a change, whose unchanged tags need not be worked out again
   * @throws MalformedException if the bytes are no row
   */
  public void pack(
      byte[] row, int offset, int length, Ids ids, @Nullable TagList earlier, Encoder out) {
    int from = RowLayout.tagsOffset(row, offset, length);
    packTags(row, from, offset + length, ids, earlier, out.raw(row, offset, from - offset));
  }

  /** As {@link #pack}, for what follows the key. */
  public void packTags(
      byte[] row, int from, int end, Ids ids, @Nullable TagList earlier, Encoder out) {
    if (from == end) {
      return;
    }
    int start = out.length();
    if (end - from <= RowLayout.MAX_BYTES) {
      takeApart(row, from, end, ids, earlier);
      if (tags.count <= RowLayout.MAX_TAGS) {
        chooseColumns();
        write(end - from, out);
      }
    }
    plainIfNoLarger(row, from, end, out, start);
  }

  /**
   * What {@link Digest#ofRow} gives for the row that it has just packed, from the numbers that it
   * found there.
   *
   * @param nameHashes the {@link Digest#ofName} of each name that it asked an id for
   */
  public Digest digestOfPacked(byte[] row, int offset, int length, long[] nameHashes) {
    var in = new Decoder(row, offset, length);
    int keyLength = in.count();
    int key = in.skip(keyLength);
    if (!in.hasMore() || in.remaining() > RowLayout.MAX_BYTES) {
      return Digest.ofRow(row, offset, length);
    }
    long high = 0;
    long low = in.remaining();
    for (int tag = 0; tag < own.count; tag++) {
      long hash =
          own.numbers[tag] == Numerals.NONE ? hashText(tag) : Digest.ofNumber(own.numbers[tag]);
      long product = nameHashes[tag] * hash;
      high += Math.unsignedMultiplyHigh(nameHashes[tag], hash) + Digest.carry(low, product);
      low += product;
    }
    return new Digest(high, low).asRow(row, key, keyLength);
  }

  private long hashText(int tag) {
    int value = own.valueOffset(tag);
    return Digest.ofValue(own.row, value, own.starts[tag + 1] - value, own.deadline(tag));
  }

  /** Appends {@linkplain RowUnpacker#outline outlined} tags; false if that needs all their text. */
  boolean packOutline(TagList outline, int canonicalBytes, Encoder out) {
    if (outline.count == 0 || outline.count > RowLayout.MAX_TAGS || manyKinds(outline)) {
      return false;
    }
    int start = out.length();
    tags = outline;
    chooseColumns();
    write(canonicalBytes, out);
    return out.length() - start <= canonicalBytes;
  }

  /** Whether some number would find no column. */
  private static boolean manyKinds(TagList tags) {
    long kinds = 0;
    for (int tag = 0; tag < tags.count; tag++) {
      kinds |= tags.numbers[tag] == Numerals.NONE ? 0 : 1L << kind(tags.numbers[tag]);
    }
    return Long.bitCount(kinds) >= RowLayout.MAX_COLUMNS;
  }

  private static void plainIfNoLarger(byte[] row, int from, int end, Encoder out, int start) {
    if (out.length() == start || out.length() - start > end - from) {
      out.length(start).u8(RowLayout.PLAIN).raw(row, from, end - from);
    }
  }

  private void takeApart(byte[] row, int from, int end, Ids ids, @Nullable TagList earlier) {
    tags = own;
    tags.row = row;
    int count = 0;
    int old = 0;
    int oldCount = earlier == null ? 0 : earlier.count;
    int at = from;
    while (at < end) {
      if (earlier != null && old < oldCount) {
        int shift = at - earlier.starts[old];
        int oldEnd = earlier.starts[oldCount];
        int same = Arrays.mismatch(row, at, end, earlier.row, at - shift, oldEnd);
        int sameUpTo = same < 0 ? oldEnd : at - shift + same;
        tags.reserve(count + oldCount - old);
        for (; old < oldCount && earlier.starts[old + 1] <= sameUpTo; old++, count++) {
          int id = earlier.ids[old];
          tags.starts[count] = at;
          tags.ids[count] =
              id != 0 ? id : ids.of(row, tags.nameOffset(count), tags.nameLength(count));
          at = earlier.starts[old + 1] + shift;
          // A number that found no column before may find one now.
          tags.numbers[count] =
              earlier.numbers[old] != Numerals.NONE ? earlier.numbers[old] : tags.parse(count, at);
        }
      }
      if (cursor.reset(row, at, end - at).next()) {
        tags.reserve(count + 1);
        tags.starts[count] = at;
        tags.ids[count] = ids.of(row, cursor.nameOffset(), cursor.nameLength());
        tags.numbers[count++] = cursor.number();
        at = cursor.valueOffset() + cursor.valueLength();
        while (earlier != null
            && old < oldCount
            && cursor.compareName(earlier.row, earlier.nameOffset(old), earlier.nameLength(old))
                >= 0) {
          old++;
        }
      }
    }
    tags.starts[count] = end;
    tags.count = count;
  }

  /** Numbers share a column if they have one scale and a like size: counts, seconds, or finer. */
  private static int kind(long number) {
    long size = Math.abs(number >> 4);
    return (int) (number & 15) << 2 | (size < 1 << 20 ? 0 : size < 1L << 36 ? 1 : 2);
  }

  private void chooseColumns() {
    if (places.length < tags.count) {
      places = new byte[tags.ids.length];
    }
    Arrays.fill(columnOfKind, (byte) TEXT);
    numberColumns = 0;
    textBytes = 0;
    timed = false;
    counts[TEXT] = 0;
    int longest = 0;
    for (int tag = 0; tag < tags.count; tag++) {
      long number = tags.numbers[tag];
      int place = number == Numerals.NONE ? TEXT : columnFor(number);
      counts[place]++;
      if (place == TEXT && tags.deadline(tag) != Deadlines.NEVER) {
        place = TIMED_TEXT;
        timed = true;
        textBytes += timedBytes(tag);
        longest = Math.max(longest, 1);
      } else if (place == TEXT) {
        int value = tags.valueOffset(tag);
        int length = tags.starts[tag + 1] - value;
        place = Numerals.fitsNibbles(tags.row, value, length) ? NIBBLES : TEXT;
        textBytes += place == NIBBLES ? (length + 1) / 2 : length;
        longest = Math.max(longest, length);
      } else {
        least[place] = Math.min(least[place], number >> 4);
        most[place] = Math.max(most[place], number >> 4);
      }
      places[tag] = (byte) place;
    }
    least[TEXT] = 0;
    scales[TEXT] = longest == 0 ? 0 : bits(longest) + 1;
    widths[TEXT] = scales[TEXT] + bits(textBytes);
    for (int column = 1; column <= numberColumns; column++) {
      int saved = bits(most[column]) - bits(most[column] - least[column]);
      if (least[column] > 0 && saved * counts[column] <= 8 * baseBytes(least[column])) {
        least[column] = 0;
      }
      widths[column] = bits(most[column] - least[column]);
    }
  }

  /** The size of a tag's deadline, and of its value behind its length. */
  private int timedBytes(int tag) {
    return tags.starts[tag + 1] - tags.nameEnd(tag) - Deadlines.MARK_BYTES;
  }

  private int columnFor(long number) {
    int kind = kind(number);
    if (columnOfKind[kind] == TEXT && numberColumns < RowLayout.MAX_COLUMNS - 1) {
      int column = ++numberColumns;
      columnOfKind[kind] = (byte) column;
      scales[column] = (int) number & 15;
      timed |= TimedNumbers.isTimed(number);
      counts[column] = 0;
      least[column] = Long.MAX_VALUE;
      most[column] = Long.MIN_VALUE;
    }
    return columnOfKind[kind];
  }

  private static long zigzag(long base) {
    return base << 1 ^ base >> 63;
  }

  private static int baseBytes(long base) {
    return (bits(zigzag(base)) + 7) >>> 3;
  }

  private void write(int canonicalBytes, Encoder out) {
    int first = counts[TEXT] > 0 ? TEXT : 1;
    int columns = numberColumns + 1 - first;
    long header =
        header(
            first == TEXT ? RowLayout.WITH_TEXT : RowLayout.NUMBERS_ONLY,
            columns,
            tags,
            canonicalBytes);
    byte[] to = out.reserve(room(header));
    int at = out.length();
    putWord(to, at, timed ? header | RowLayout.TIMED : header);
    at += RowLayout.HEADER_BYTES;
    int bases = at + 2 * columns;
    int codeBits = 0;
    for (int column = first; column <= numberColumns; column++, at++) {
      to[at] = (byte) widths[column];
      to[at + columns] = (byte) (scales[column] | baseBytes(least[column]) << 4);
      putWord(to, bases, zigzag(least[column]));
      bases += baseBytes(least[column]);
      codeBits += widths[column] * counts[column];
    }
    var bits = new Bits(to, bases);
    int columnBits = RowLayout.columnBits(header);
    int fieldBits = RowLayout.fieldBits(header);
    for (int tag = 0; tag < tags.count; tag++) {
      bits.add(
          (long) tags.ids[tag] << columnBits | (Math.max(places[tag], TEXT) - first), fieldBits);
    }
    int textEnd = bits.end() + ((codeBits + 7) >>> 3) + textBytes;
    writeCodes(to, bits.end());
    if (textBytes > 0) {
      writeText(to, textEnd);
    }
    out.length(writeEscapes(header, tags, to, textEnd));
  }

  private static long header(int form, int columns, TagList tags, int length) {
    int allIds = 0;
    int escapeBytes = 0;
    for (int tag = 0; tag < tags.count; tag++) {
      allIds |= tags.ids[tag];
      if (tags.ids[tag] == 0) {
        escapeBytes += tags.nameEnd(tag) - tags.starts[tag];
      }
    }
    return RowLayout.header(form, columns, bits(allIds), tags.count, length, escapeBytes);
  }

  /** More than any row with this header takes. */
  private static int room(long header) {
    return RowLayout.canonicalBytes(header) + 10 * RowLayout.tags(header) + 128;
  }

  private void writeCodes(byte[] to, int at) {
    var bits = new Bits(to, at);
    long distance = 0;
    for (int tag = 0; tag < tags.count; tag++) {
      int place = places[tag];
      if (place > TEXT) {
        bits.add((tags.numbers[tag] >> 4) - least[place], widths[place]);
      } else if (place == TIMED_TEXT) {
        distance += timedBytes(tag);
        bits.add(distance << scales[TEXT] | RowLayout.TIMED_TEXT, widths[TEXT]);
      } else {
        int length = tags.starts[tag + 1] - tags.valueOffset(tag);
        distance += place == NIBBLES ? (length + 1) / 2 : length;
        bits.add(distance << scales[TEXT] | (long) length << 1 | -place, widths[TEXT]);
      }
    }
  }

  private void writeText(byte[] to, int end) {
    int at = end;
    for (int tag = 0; tag < tags.count; tag++) {
      if (places[tag] == TIMED_TEXT) {
        int bytes = timedBytes(tag);
        at -= bytes;
        System.arraycopy(tags.row, tags.starts[tag + 1] - bytes, to, at, bytes);
      } else if (places[tag] <= TEXT) {
        int value = tags.valueOffset(tag);
        int length = tags.starts[tag + 1] - value;
        if (places[tag] == NIBBLES) {
          at -= (length + 1) / 2;
          Numerals.toNibbles(tags.row, value, length, to, at);
        } else {
          at -= length;
          System.arraycopy(tags.row, value, to, at, length);
        }
      }
    }
  }

  private static int writeEscapes(long header, TagList tags, byte[] to, int start) {
    int end = start + RowLayout.escapeBytes(header);
    for (int tag = 0, at = start; at < end; tag++) {
      if (tags.ids[tag] == 0) {
        int bytes = tags.nameEnd(tag) - tags.starts[tag];
        System.arraycopy(tags.row, tags.starts[tag], to, at, bytes);
        at += bytes;
      }
    }
    return end;
  }
}
