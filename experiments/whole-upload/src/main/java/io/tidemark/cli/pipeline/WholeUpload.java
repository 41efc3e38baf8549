package io.tidemark.cli.pipeline;

import io.tidemark.api.publish.PublishRequest;
import io.tidemark.client.http.Origins;
import io.tidemark.formats.table.TableFile;
import io.tidemark.formats.table.TableOptions;
import io.tidemark.formats.table.TableReader;
import io.tidemark.transfer.upload.Attempt;
import io.tidemark.transfer.upload.UploadPart;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import tools.jackson.databind.JsonNode;

/**
 * Times an upload of every row against the product's, which sends prints for the rows that the
 * origin has. It is in the command's package to use its {@link Attempt}. See
 * journal/publish-speed.md.
 */
public final class WholeUpload {
  private static final int ROUNDS = 4;

  private WholeUpload() {}

  public static void main(String[] args) throws IOException {
    List<TableFile> files = TableFile.find(List.of(Path.of(args[2])), null);
    var request =
        PublishRequest.builder(
                Long.parseLong(args[1]), files.stream().map(TableFile::placePrefix).toList())
            .dryRun(true)
            .build();
    try (var origins = new Origins(List.of(args[0]), null)) {
      for (int i = 0; i < 2 * ROUNDS; i++) {
        var table = new TableReader(files, TableOptions.DEFAULTS);
        time(
            new Attempt(
                origins, request, UploadPart.WHOLE, UUID.randomUUID(), null, table, _ -> {}),
            i % 2 == 1);
      }
    }
  }

  private static void time(Attempt attempt, boolean prints) throws IOException {
    long start = System.nanoTime();
    var uploaded = new AtomicLong(start);
    JsonNode outcome =
        attempt.run(
            Duration.ofHours(1),
            null,
            prints,
            (step, _) -> {
              if (step.equals("uploading")) {
                uploaded.set(System.nanoTime());
              }
            });
    System.out.printf(
        "%s: %d MB sent in %.1f s, done after %.1f s%n",
        prints ? "prints" : "whole",
        outcome.path("result").path("uploaded_bytes").asLong() / 1_000_000,
        (uploaded.get() - start) / 1e9,
        (System.nanoTime() - start) / 1e9);
  }
}
