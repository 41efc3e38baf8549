package io.tidemark.experiments.widths;

import static io.tidemark.core.row.RowLayout.mask;
import static io.tidemark.core.row.RowLayout.ofColumn;
import static io.tidemark.core.row.RowLayout.word;

import io.tidemark.core.codec.Encoder;
import io.tidemark.core.row.RowLayout;
import io.tidemark.core.row.RowPacker;
import org.jspecify.annotations.Nullable;

/** The product's rows, read from the heap as the others are, so that only the layouts differ. */
final class BitPacked implements Layout {
  private final RowPacker packer = new RowPacker();

  @Override
  public void pack(byte[] tags, RowPacker.Ids ids, Encoder out) {
    packer.packTags(tags, 0, tags.length, ids, null, out);
  }

  @Override
  public long number(byte[] rows, int at, int id) {
    return scan(rows, at, id, null);
  }

  @Override
  public long match(byte[] rows, int at, boolean[] wanted) {
    return scan(rows, at, -1, wanted);
  }

  private static long scan(byte[] rows, int at, int id, boolean @Nullable [] wanted) {
    long header = word(rows, at);
    int columns = RowLayout.columns(header);
    long widths = word(rows, at + RowLayout.HEADER_BYTES);
    long formats = word(rows, at + RowLayout.HEADER_BYTES + columns);
    int fields = at + RowLayout.baseOffset(header, formats, columns);
    int codes = fields + RowLayout.fieldBytes(header);
    int fieldBits = RowLayout.fieldBits(header);
    int columnBits = RowLayout.columnBits(header);
    long answer = 0;
    int codeBit = 0;
    for (int tag = RowLayout.tags(header), bit = 0; tag > 0; tag--, bit += fieldBits) {
      int field = (int) ((word(rows, fields + (bit >>> 3)) >>> (bit & 7)) & mask(fieldBits));
      int column = field & (int) mask(columnBits);
      if (wanted == null ? field >>> columnBits == id : wanted[field >>> columnBits]) {
        int format = ofColumn(formats, column);
        long value = 0;
        if ((format & 15) == 0 && (column > 0 || RowLayout.form(header) != RowLayout.WITH_TEXT)) {
          long base = word(rows, at + RowLayout.baseOffset(header, formats, column));
          long code = word(rows, codes + (codeBit >>> 3)) >>> (codeBit & 7);
          value = RowLayout.base(base, format) + (code & mask(ofColumn(widths, column)));
        }
        if (wanted == null) {
          return value;
        }
        answer += 1 + value;
      }
      codeBit += ofColumn(widths, column);
    }
    return answer;
  }
}
