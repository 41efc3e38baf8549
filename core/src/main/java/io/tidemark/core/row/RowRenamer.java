package io.tidemark.core.row;

import static io.tidemark.core.codec.Decoder.require;
import static io.tidemark.core.row.RowLayout.mask;
import static io.tidemark.core.row.RowLayout.word;

import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.MalformedException;

/**
 * Takes packed tags from a chunk's ids to a dictionary's. Their values are copied as they are, and
 * the result is what a {@link RowPacker} would have made. Belongs to one thread.
 */
final class RowRenamer {
  private final NameTable names;

  /** The dictionary's id for each of the chunk's, or 0 where it is yet to be asked for. */
  private final int[] known;

  private final Encoder escapes = new Encoder(0);
  private int[] fields = {};

  RowRenamer(NameTable names, int[] known) {
    this.names = names;
    this.known = known;
  }

  /**
   * Appends the tags in this range.
   *
   * @throws MalformedException if they are too damaged for that
   */
  void rename(byte[] row, int from, int end, RowPacker.Ids ids, Encoder out) {
    try {
      renameFields(row, from, end, ids, out);
    } catch (IndexOutOfBoundsException e) {
      throw new MalformedException("a row points outside itself", e);
    }
  }

  private void renameFields(byte[] row, int from, int end, RowPacker.Ids ids, Encoder out) {
    long was = word(row, from);
    require(RowLayout.form(was) >= RowLayout.NUMBERS_ONLY, "unknown form of row");
    require(RowLayout.idBits(was) <= NameTable.ID_BITS, "ids are too wide");
    int columns = RowLayout.columns(was);
    int count = RowLayout.tags(was);
    int lead =
        RowLayout.baseOffset(was, word(row, from + RowLayout.HEADER_BYTES + columns), columns);
    int values = from + lead + RowLayout.fieldBytes(was);
    int valueBytes = end - RowLayout.escapeBytes(was) - values;
    require(valueBytes >= 0, "a row is cut off");
    int allIds = translate(row, from + lead, values + valueBytes, was, ids);
    long header =
        RowLayout.header(
            RowLayout.form(was),
            columns,
            RowLayout.bits(allIds),
            count,
            RowLayout.canonicalBytes(was),
            escapes.length());
    int start = out.length();
    byte[] to = out.reserve(end - from + 3 * count + RowLayout.SLACK_BYTES);
    System.arraycopy(row, from, to, start, lead);
    RowLayout.putWord(
        to,
        start,
        header | (was & (RowLayout.PATCHED | RowLayout.TIMED | ~mask(8 * RowLayout.HEADER_BYTES))));
    int at = writeFields(to, start + lead, count, RowLayout.fieldBits(header));
    out.length(at).raw(row, values, valueBytes);
    if (escapes.length() > 0) {
      out.raw(escapes.array(), 0, escapes.length());
    }
  }

  /** Fills in the new fields and escapes, and returns all the bits of the new ids. */
  private int translate(byte[] row, int start, int oldEscapes, long header, RowPacker.Ids ids) {
    int count = RowLayout.tags(header);
    if (fields.length < count + 1) {
      fields = new int[2 * count + 1];
    }
    int[] to = fields;
    int[] byOld = known;
    PackedTags.readFields(row, start, header, to);
    int columnBits = RowLayout.columnBits(header);
    int columnMask = (int) mask(columnBits);
    int all = 0;
    int lacking = 0;
    for (int tag = 0; tag < count; tag++) {
      int field = to[tag];
      int id = byOld[field >>> columnBits];
      to[tag] = id << columnBits | (field & columnMask);
      all |= id;
      lacking |= id - 1;
    }
    escapes.length(0);
    return lacking < 0 ? all | ask(row, start, oldEscapes, header, ids) : all;
  }

  /** Asks for the ids that {@link #translate} left at 0, and returns all their bits. */
  private int ask(byte[] row, int start, int oldEscapes, long header, RowPacker.Ids ids) {
    int fieldBits = RowLayout.fieldBits(header);
    int columnBits = RowLayout.columnBits(header);
    int escape = oldEscapes;
    int all = 0;
    for (int tag = 0; tag < RowLayout.tags(header); tag++) {
      if (fields[tag] >>> columnBits != 0) {
        continue;
      }
      int old = (int) Bits.read(row, start, tag * fieldBits, fieldBits) >>> columnBits;
      require(old == 0 || names.has(old), "a row has a name that its chunk lacks");
      byte[] text = old == 0 ? row : names.text;
      int at = old == 0 ? escape : names.offsets[old];
      int bytes = PackedTags.nameBytes(text, at);
      int prefix = text[at] >= 0 ? 1 : 2;
      require(at + bytes <= text.length, "a row is cut off");
      int id = ids.of(text, at + prefix, bytes - prefix);
      if (old == 0) {
        escape += bytes;
      } else {
        known[old] = id;
      }
      if (id == 0) {
        require(escapes.raw(text, at, bytes).length() <= RowLayout.MAX_BYTES, "a row is too long");
      }
      fields[tag] |= id << columnBits;
      all |= id;
    }
    return all;
  }

  /** Two at a time, as each step waits for the one before. Returns their end. */
  private int writeFields(byte[] to, int start, int count, int fieldBits) {
    var bits = new Bits(to, start);
    int[] from = fields;
    for (int tag = 0; tag + 1 < count; tag += 2) {
      bits.add(from[tag] | (long) from[tag + 1] << fieldBits, 2 * fieldBits);
    }
    if (count % 2 == 1) {
      bits.add(from[count - 1], fieldBits);
    }
    return bits.end();
  }
}
