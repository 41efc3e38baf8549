package io.tidemark.core.row;

import io.tidemark.core.Tags;
import io.tidemark.core.codec.Decoder;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The layout of a compact row, which is the same in memory and in chunks.
 *
 * <p>A row is its key behind the key's length, then nothing if it has no tags, and otherwise a form
 * in the low two bits of the next byte. {@link #PLAIN} is followed by canonical {@link Tags}. The
 * packed forms have these sections, each from a whole byte, with bits filled from the lowest:
 *
 * <pre>
 * header   7 bytes: form 2 bits, columns - 1 (3), bits of an id (5), tags (13),
 *          canonical length (15), length of the escapes (15), {@link #PATCHED} (1), {@link #TIMED} (1)
 * widths   a byte for each column: the bits of its codes
 * formats  a byte for each column: digits after the point (4 bits), bytes of its base (4)
 * bases    for each column, its least number, zigzagged
 * fields   for each tag, in name order: its column, and above that its name's id, or 0
 * codes    for each tag: its distance from its column's base
 * text     the values that are not numbers, the first one last
 * escapes  the names with id 0, each behind its length
 * </pre>
 *
 * <p>With {@link #WITH_TEXT}, column 0 is text. From the lowest bit, its codes say whether the
 * value is in {@linkplain Numerals nibbles}, its length, and how far before the escapes it starts.
 * Its format holds the number of bits before that distance.
 *
 * <p>A tag with a deadline is a {@linkplain TimedNumbers number} if its value is empty or small.
 * Otherwise it is text whose code says "no characters, in nibbles". What starts there is the
 * deadline's four bytes, and then the value behind its length.
 */
public final class RowLayout {
  public static final int PLAIN = 0;

  /** Only in memory: a list of pages follows. */
  public static final int PAGED = 1;

  public static final int NUMBERS_ONLY = 2;
  public static final int WITH_TEXT = 3;

  /** The most canonical bytes of tags that can be packed. */
  public static final int MAX_BYTES = (16 << 10) - 1;

  public static final int HEADER_BYTES = 7;
  public static final int MAX_COLUMNS = 8;

  /** Words are read and written whole, so buffers must have this much room past their content. */
  public static final int SLACK_BYTES = 64;

  /** Marks a row whose columns were chosen for earlier values: an equal row may differ in bytes. */
  public static final long PATCHED = 1L << 53;

  /** Marks a row in which a tag may have a deadline. */
  public static final long TIMED = 1L << 54;

  /** What the code of some text has below its distance, if the tag has a deadline. */
  public static final int TIMED_TEXT = 1;

  static final int MAX_TAGS = (1 << 13) - 1;

  /** Multipliers that repeat one, two, four and eight bytes over a word. */
  private static final long[] REPEATS = {0x0101010101010101L, 0x1000100010001L, 0x100000001L, 1};

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private RowLayout() {}

  static long header(
      int form, int columns, int idBits, int tags, int canonicalBytes, int escapeBytes) {
    return form
        | (columns - 1L) << 2
        | (long) idBits << 5
        | (long) tags << 10
        | (long) canonicalBytes << 23
        | (long) escapeBytes << 38;
  }

  public static int form(long header) {
    return (int) header & 3;
  }

  public static int columns(long header) {
    return ((int) header >>> 2 & 7) + 1;
  }

  public static int columnBits(long header) {
    return bits(columns(header) - 1);
  }

  static int idBits(long header) {
    return (int) header >>> 5 & 31;
  }

  public static int fieldBits(long header) {
    return idBits(header) + columnBits(header);
  }

  public static int tags(long header) {
    return (int) header >>> 10 & MAX_TAGS;
  }

  /** The size of the tags in their canonical encoding. */
  public static int canonicalBytes(long header) {
    return (int) (header >>> 23) & 0x7FFF;
  }

  public static int escapeBytes(long header) {
    return (int) (header >>> 38) & 0x7FFF;
  }

  /** A column's byte in the word that starts at the widths, or at the formats. */
  public static int ofColumn(long word, int column) {
    return (int) (word >>> (column << 3)) & 0xFF;
  }

  /** Repeats the widths, so that {@link #ofColumn} may be given a whole field. */
  public static long byField(long widths, long header) {
    int bits = 8 << columnBits(header);
    return (widths & -1L >>> -bits) * REPEATS[columnBits(header)];
  }

  /** Where a column's base starts, from the header. Past the last column, the fields do. */
  public static int baseOffset(long header, long formats, int column) {
    long before = column == MAX_COLUMNS ? formats : formats & mask(column << 3);
    long sum = ((before >>> 4 & 0x0707070707070707L) * 0x0101010101010101L) >>> 56;
    return HEADER_BYTES + 2 * columns(header) + (int) sum;
  }

  /** A column's base, given the word that starts at it. */
  public static long base(long word, int format) {
    long zigzag = word & mask((format >>> 4 & 7) << 3);
    return zigzag >>> 1 ^ -(zigzag & 1);
  }

  /** The size of the fields. */
  public static int fieldBytes(long header) {
    return (tags(header) * fieldBits(header) + 7) >>> 3;
  }

  public static long mask(int bits) {
    return (1L << bits) - 1;
  }

  static int bits(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }

  /** How many bytes a length takes in an encoded row. */
  public static int prefixBytes(int length) {
    return length < 0x80 ? 1 : Math.ceilDiv(bits(length), 7);
  }

  /** Where the tags of a row start, be it canonical or compact. */
  public static int tagsOffset(byte[] row, int offset, int length) {
    int first = length > 0 ? row[offset] : -1;
    if (first >= 0 && first < length) {
      return offset + 1 + first;
    }
    var in = new Decoder(row, offset, length);
    in.skip(in.count());
    return in.offset();
  }

  public static long word(byte[] array, int offset) {
    return (long) WORDS.get(array, offset);
  }

  public static void putWord(byte[] array, int offset, long word) {
    WORDS.set(array, offset, word);
  }
}
