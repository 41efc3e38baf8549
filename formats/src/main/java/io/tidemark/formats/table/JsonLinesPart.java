package io.tidemark.formats.table;

import io.tidemark.formats.FileLines;
import io.tidemark.formats.JsonStreams;
import io.tidemark.formats.Lines;
import io.tidemark.formats.RowJson;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileSystems;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A file with one row a line. */
final class JsonLinesPart implements Part {
  private interface Cutter {
    FileLines.@Nullable Range next() throws IOException;
  }

  private final Closeable in;
  private final Cutter cutter;
  private final LongConsumer progress;
  private final TableOptions options;

  /** Only a plain local file can be read at several places at once. */
  static Part open(TableFile file, TableOptions options, LongConsumer progress) throws IOException {
    if (file.packing() == TableFile.Packing.PLAIN
        && file.path().getFileSystem().equals(FileSystems.getDefault())) {
      var lines = new FileLines(file.path(), PIECE_BYTES);
      return new JsonLinesPart(lines, lines::next, progress, options);
    }
    InputStream in = file.open(progress);
    Lines lines = Lines.ofTable(in, PIECE_BYTES);
    Cutter cutter =
        () -> {
          Lines.Block block = lines.next();
          return block == null ? null : () -> block;
        };
    return new JsonLinesPart(in, cutter, _ -> {}, options);
  }

  private JsonLinesPart(Closeable in, Cutter cutter, LongConsumer progress, TableOptions options) {
    this.in = in;
    this.cutter = cutter;
    this.progress = progress;
    this.options = options;
  }

  @Override
  public @Nullable Piece next() throws IOException {
    FileLines.Range range = cutter.next();
    return range == null ? null : out -> read(range.read(), out);
  }

  private void read(Lines.Block block, Output out) {
    progress.accept(block.length());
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
              bytes,
              offset,
              length,
              json -> RowJson.readLine(json, out.tags(), options.deletions(), options.merges()));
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
