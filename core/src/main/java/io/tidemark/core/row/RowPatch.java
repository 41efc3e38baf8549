package io.tidemark.core.row;

import static io.tidemark.core.row.RowLayout.ofColumn;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;

/**
 * Sets and removes numbers in packed tags that have no escapes, by copying the bits around them.
 * The row keeps its columns, so this serves only for numbers that fit one. Belongs to one thread.
 */
final class RowPatch {
  private static final int REMOVED = -1;

  private byte[] row = {};
  private int from;
  private int end;
  private long header;
  private long widths;
  private long formats;
  private int fields;
  private int codes;
  private int firstNumberColumn;

  /** Where each tag's code starts, and after them where the last one ends. */
  private int[] codeBits = {};

  // The edits, in order. A new tag's place is inverted.
  private int[] places = {};
  private int[] newFields = {};
  private long[] newCodes = {};
  private int edits;
  private int tags;

  /** Reads the row's ids into the list, and makes room for this many edits. */
  void open(byte[] packed, int start, int limit, TagList list, int mostEdits) {
    row = packed;
    from = start;
    end = limit;
    header = RowLayout.word(row, from);
    int columns = RowLayout.columns(header);
    widths = RowLayout.word(row, from + RowLayout.HEADER_BYTES);
    formats = RowLayout.word(row, from + RowLayout.HEADER_BYTES + columns);
    fields = from + RowLayout.baseOffset(header, formats, columns);
    codes = fields + RowLayout.fieldBytes(header);
    Decoder.require(codes <= end, "a row is cut off");
    firstNumberColumn = RowLayout.form(header) == RowLayout.WITH_TEXT ? 1 : 0;
    tags = RowLayout.tags(header);
    edits = 0;
    if (codeBits.length <= tags) {
      codeBits = new int[2 * tags + 1];
    }
    if (places.length < mostEdits) {
      places = new int[2 * mostEdits];
      newFields = new int[places.length];
      newCodes = new long[places.length];
    }
    list.reserve(tags);
    list.count = tags;
    Decoder.require(codes + (scan(list.ids) + 7) / 8 <= end, "a row is cut off");
  }

  private int scan(int[] ids) {
    int fieldBits = RowLayout.fieldBits(header);
    int columnBits = RowLayout.columnBits(header);
    Decoder.require(fieldBits - columnBits <= NameTable.ID_BITS, "ids are too wide");
    int codeBit = 0;
    for (int tag = 0, bit = 0; tag < tags; tag++, bit += fieldBits) {
      int field = (int) Bits.read(row, fields, bit, fieldBits);
      ids[tag] = field >>> columnBits;
      codeBits[tag] = codeBit;
      codeBit += ofColumn(widths, column(field, columnBits));
    }
    codeBits[tags] = codeBit;
    return codeBit;
  }

  private static int column(int field, int columnBits) {
    return field & ((1 << columnBits) - 1);
  }

  private long base(int column) {
    long word = RowLayout.word(row, from + RowLayout.baseOffset(header, formats, column));
    return RowLayout.base(word, ofColumn(formats, column));
  }

  /** A tag's value as {@link TimedNumbers#parse} gives it, or NONE if it is kept as text. */
  long number(int place) {
    int bit = place * RowLayout.fieldBits(header);
    int column = (int) Bits.read(row, fields, bit, RowLayout.columnBits(header));
    if (column < firstNumberColumn) {
      return Numerals.NONE;
    }
    long code = Bits.read(row, codes, codeBits[place], ofColumn(widths, column));
    return (base(column) + code) << 4 | (ofColumn(formats, column) & 15);
  }

  void remove(int place) {
    if (place >= 0) {
      places[edits] = place;
      newFields[edits++] = REMOVED;
      tags--;
    }
  }

  /** Says whether the id and the number fit. */
  boolean set(int place, int id, long number) {
    int columnBits = RowLayout.columnBits(header);
    if (id == 0
        || number == Numerals.NONE
        || id >>> (RowLayout.fieldBits(header) - columnBits) != 0) {
      return false;
    }
    for (int column = firstNumberColumn; column < RowLayout.columns(header); column++) {
      long code = (number >> 4) - base(column);
      if ((ofColumn(formats, column) & 15) == (number & 15)
          && code >>> ofColumn(widths, column) == 0) {
        places[edits] = place;
        newFields[edits] = id << columnBits | column;
        newCodes[edits++] = code;
        tags += place < 0 ? 1 : 0;
        return true;
      }
    }
    return false;
  }

  /** Appends the edited tags, unless none are left or they would be smaller as text. */
  boolean write(int canonicalBytes, Encoder out) {
    if (tags == 0 || tags > RowLayout.MAX_TAGS || canonicalBytes < 0) {
      return false;
    }
    int start = out.length();
    byte[] to = out.reserve(end - from + 36 * edits + RowLayout.SLACK_BYTES);
    int fieldBits = RowLayout.fieldBits(header);
    int columnBits = RowLayout.columnBits(header);
    int form = RowLayout.form(header);
    long next =
        RowLayout.header(
            form, RowLayout.columns(header), fieldBits - columnBits, tags, canonicalBytes, 0);
    RowLayout.putWord(to, start, next | RowLayout.PATCHED | (header & RowLayout.TIMED));
    int lead = fields - from;
    System.arraycopy(
        row,
        from + RowLayout.HEADER_BYTES,
        to,
        start + RowLayout.HEADER_BYTES,
        lead - RowLayout.HEADER_BYTES);
    int oldTags = RowLayout.tags(header);
    var bits = new Bits(to, start + lead);
    int copied = 0;
    for (int edit = 0; edit < edits; copied = after(edit++)) {
      bits.copy(row, fields, copied * fieldBits, before(edit) * fieldBits);
      if (newFields[edit] != REMOVED) {
        bits.add(newFields[edit], fieldBits);
      }
    }
    bits.copy(row, fields, copied * fieldBits, oldTags * fieldBits);
    var values = new Bits(to, bits.end());
    copied = 0;
    for (int edit = 0; edit < edits; copied = after(edit++)) {
      values.copy(row, codes, codeBits[copied], codeBits[before(edit)]);
      if (newFields[edit] != REMOVED) {
        values.add(newCodes[edit], ofColumn(widths, column(newFields[edit], columnBits)));
      }
    }
    values.copy(row, codes, codeBits[copied], codeBits[oldTags]);
    int text = codes + (codeBits[oldTags] + 7) / 8;
    System.arraycopy(row, text, to, values.end(), end - text);
    int length = values.end() + end - text - start;
    out.length(length <= canonicalBytes ? start + length : start);
    return length <= canonicalBytes;
  }

  /** The end of the old tags that come before an edit. */
  private int before(int edit) {
    return places[edit] < 0 ? ~places[edit] : places[edit];
  }

  /** The first of the old tags that come after it. */
  private int after(int edit) {
    return places[edit] < 0 ? ~places[edit] : places[edit] + 1;
  }
}
