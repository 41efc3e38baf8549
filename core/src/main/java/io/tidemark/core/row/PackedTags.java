package io.tidemark.core.row;

import static io.tidemark.core.codec.Decoder.require;
import static io.tidemark.core.row.RowLayout.mask;
import static io.tidemark.core.row.RowLayout.ofColumn;
import static io.tidemark.core.row.RowLayout.word;

import io.tidemark.core.codec.MalformedException;

/**
 * Reads the bits of {@linkplain RowLayout packed tags} into fields and values, for other loops to
 * spell or hash. Short loops keep their state in registers, where one long one did not.
 *
 * <p>On damage it throws {@link MalformedException} or {@link IndexOutOfBoundsException}.
 */
final class PackedTags {
  /** In place of a scale, says that a value is the code of some text. */
  private static final int TEXT = 15;

  /** The value of a tag in a column that is not there: text that lies outside any row. */
  private static final long NO_COLUMN = -1;

  private static final int MAX_CODE_BITS = 56;

  int count;
  int columnBits;

  /** Each holds an id above its {@link #columnBits}. */
  int[] fields = {};

  /**
   * Numbers as {@link TimedNumbers#parse} gives them, and codes that are {@linkplain #isText text}.
   */
  long[] values = {};

  /** Where the names with id 0 start, and the text ends. */
  int escapes;

  /** Where the codes end, and the text starts. */
  int codesEnd;

  private int lengthBits;
  private boolean timed;

  private long widths;

  /** The value of a code of 0, by column. */
  private final long[] bases = new long[RowLayout.MAX_COLUMNS];

  /** Reads the tags in this range, which has {@link RowLayout#SLACK_BYTES} after it. */
  void read(byte[] row, int from, int end) {
    long header = word(row, from);
    require(RowLayout.form(header) >= RowLayout.NUMBERS_ONLY, "unknown form of row");
    require(RowLayout.canonicalBytes(header) <= RowLayout.MAX_BYTES, "a packed row is too long");
    require(RowLayout.idBits(header) <= NameTable.ID_BITS, "ids are too wide");
    timed = (header & RowLayout.TIMED) != 0;
    count = RowLayout.tags(header);
    columnBits = RowLayout.columnBits(header);
    if (fields.length <= count) {
      fields = new int[count + count / 2 + 1];
      values = new long[fields.length];
    }
    int start = readColumns(row, from, header);
    readFields(row, start, header, fields);
    codesEnd = readCodes(row, start + RowLayout.fieldBytes(header));
    escapes = end - RowLayout.escapeBytes(header);
    require(codesEnd <= escapes, "a row is cut off");
  }

  /** Returns where the fields start. */
  private int readColumns(byte[] row, int from, long header) {
    int used = RowLayout.columns(header);
    long own = word(row, from + RowLayout.HEADER_BYTES) & -1L >>> (64 - 8 * used);
    long formats = word(row, from + RowLayout.HEADER_BYTES + used);
    int at = from + RowLayout.HEADER_BYTES + 2 * used;
    for (int column = 0; column < used; column++) {
      int format = ofColumn(formats, column);
      boolean text = column == 0 && RowLayout.form(header) == RowLayout.WITH_TEXT;
      require(ofColumn(own, column) <= MAX_CODE_BITS, "a column is too wide");
      require(
          text || (format & 15) <= (timed ? TimedNumbers.DECIMAL : Numerals.MAX_SCALE),
          "too many digits after a point");
      bases[column] = text ? TEXT : RowLayout.base(word(row, at), format) << 4 | (format & 15);
      at += format >>> 4 & 7;
    }
    for (int column = used; column < 1 << columnBits; column++) {
      bases[column] = NO_COLUMN;
    }
    widths = RowLayout.byField(own, header);
    lengthBits = ofColumn(formats, 0) & 15;
    return at;
  }

  /** Two from each word. The array needs room for one more than there are. */
  static void readFields(byte[] row, int start, long header, int[] to) {
    int bits = RowLayout.fieldBits(header);
    int fieldMask = (int) mask(bits);
    int bit = 8 * start;
    for (int tag = 0, count = RowLayout.tags(header); tag < count; tag += 2, bit += 2 * bits) {
      long two = word(row, bit >>> 3) >>> (bit & 7);
      to[tag] = (int) two & fieldMask;
      to[tag + 1] = (int) (two >>> bits) & fieldMask;
    }
  }

  /** Returns where they end. */
  private int readCodes(byte[] row, int start) {
    int[] from = fields;
    long[] to = values;
    long[] zeros = bases;
    long byField = widths;
    int columnMask = (int) mask(columnBits);
    int bit = 8 * start;
    for (int tag = 0, tags = count; tag < tags; tag++) {
      int width = ofColumn(byField, from[tag]);
      long code = word(row, bit >>> 3) >>> (bit & 7) & ~(-1L << width);
      to[tag] = zeros[from[tag] & columnMask] + (code << 4);
      bit += width;
    }
    return (bit + 7) >>> 3;
  }

  int id(int tag) {
    return fields[tag] >>> columnBits;
  }

  static boolean isText(long value) {
    return ((int) value & 15) == TEXT;
  }

  boolean hasDeadline(long text) {
    return timed && (text >>> 4 & mask(lengthBits)) == RowLayout.TIMED_TEXT;
  }

  /** The end of the deadline and value that {@link #start} here. */
  int timedEnd(byte[] row, int start) {
    int end = start + Integer.BYTES + nameBytes(row, start + Integer.BYTES);
    require(end <= escapes, "text is out of place");
    return end;
  }

  static boolean inNibbles(long text) {
    return (text & 16) != 0;
  }

  int length(long text) {
    return (int) (text >>> 4 & mask(lengthBits)) >>> 1;
  }

  /** Where the text's bytes or nibbles start. */
  int start(long text) {
    long start = escapes - (text >>> 4 >>> lengthBits);
    int bytes = inNibbles(text) ? (length(text) + 1) >>> 1 : length(text);
    require(start >= codesEnd && start + bytes <= escapes, "text is out of place");
    return (int) start;
  }

  /** The size of the name at this offset, with the length that it is behind. */
  static int nameBytes(byte[] names, int offset) {
    int first = names[offset];
    if (first >= 0) {
      return 1 + first;
    }
    require(names[offset + 1] > 0, "bad length of a name");
    return 2 + (first & 0x7F) + (names[offset + 1] << 7);
  }
}
