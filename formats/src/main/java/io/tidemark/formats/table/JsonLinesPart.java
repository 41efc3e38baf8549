package io.tidemark.formats.table;

import io.tidemark.formats.JsonStreams;
import io.tidemark.formats.Lines;
import io.tidemark.formats.RowJson;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/** A file with one row a line. */
final class JsonLinesPart implements Part {
  private final InputStream in;
  private final Lines lines;

  private final boolean deletions;

  JsonLinesPart(InputStream in, TableOptions options) {
    deletions = options.deletions();
    this.in = in;
    lines = Lines.ofTable(in, PIECE_BYTES);
  }

  @Override
  public @Nullable Piece next() throws IOException {
    Lines.Block block = lines.next();
    return block == null ? null : out -> read(block, out);
  }

  private void read(Lines.Block block, Output out) {
    var plain = new PlainRow(block.bytes());
    block.forEach((number, bytes, offset, length) -> {
      if (out.takesUnparsed(number, bytes, offset, length)) {
        return;
      }
      byte[] key = plain.read(offset, length, out.tags());
      if (key != null) {
        out.row(number, key);
        return;
      }
      RowJson.Line line =
          JsonStreams.whole(
              bytes, offset, length, json -> RowJson.readLine(json, out.tags(), deletions));
      if (line.deleted()) {
        out.deletion(number, line.key());
      } else {
        out.row(number, line.key());
      }
    });
  }

  @Override
  public void close() throws IOException {
    in.close();
  }
}
