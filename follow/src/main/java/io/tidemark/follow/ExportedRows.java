package io.tidemark.follow;

import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.client.http.Reply;
import io.tidemark.core.Limits;
import io.tidemark.core.Tags;
import io.tidemark.core.digest.Digest;
import io.tidemark.formats.JsonStreams;
import io.tidemark.formats.Lines;
import io.tidemark.formats.RowBuilder;
import io.tidemark.formats.RowJson;
import io.tidemark.transfer.WholeLines;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.BiConsumer;

/** The rows of an export, which can be read as they come. */
interface ExportedRows {
  void forEach(BiConsumer<byte[], Tags> action) throws IOException;

  static ExportedRows at(Origins cluster, long position) {
    Call export =
        WholeLines.counted(Call.get("/v1/export"))
            .query("copy", true)
            .query("at", position)
            .patience(Duration.ofMinutes(5));
    return action -> {
      try (Reply reply = cluster.open(export)) {
        read(WholeLines.of(reply), action);
      }
    };
  }

  static ExportedRows in(Path file) {
    return action -> {
      try (InputStream lines = Files.newInputStream(file)) {
        read(lines, action);
      }
    };
  }

  private static void read(InputStream lines, BiConsumer<byte[], Tags> action) throws IOException {
    var row = new RowBuilder(Limits.OVERFULL_ROW_BYTES);
    Lines.forEach(
        lines,
        (_, bytes, offset, length) -> {
          byte[] key = JsonStreams.whole(bytes, offset, length, in -> RowJson.readRow(in, row));
          action.accept(key, row.tags());
        });
  }

  /** The same for the same rows, in whatever order. */
  default Digest digest() throws IOException {
    Digest[] sum = {Digest.ZERO};
    forEach((key, tags) -> {
      byte[] encoded = tags.encoded();
      Digest row = Digest.ofTags(encoded, 0, encoded.length).asRow(key, 0, key.length);
      sum[0] = sum[0].plus(row);
    });
    return sum[0];
  }
}
