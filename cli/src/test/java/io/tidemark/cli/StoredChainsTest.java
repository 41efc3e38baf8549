package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an origin stores for its live version must be fit to load. */
class StoredChainsTest {
  @TempDir Path dir;

  private void publish(OneOrigin origin, int rows, int night) throws IOException {
    var lines =
        IntStream.range(0, rows)
            .mapToObj(row -> {
              var pad = new byte[500];
              new Random(row).nextBytes(pad);
              return "{\"key\":\"u%d\",\"tags\":{\"night\":\"%d\",\"pad\":\"%s\"}}"
                  .formatted(row, row == 0 ? night : 0, HexFormat.of().formatHex(pad));
            });
    Path build = Files.write(dir.resolve(night + ".jsonl"), lines.toList());
    succeed(origin, "publish", build, "--at", 0, "--force=size", "--wait");
  }

  private static Outcome succeed(OneOrigin origin, Object... words) {
    Outcome outcome = origin.run(words);
    assertThat(outcome.code()).as(outcome.err()).isZero();
    return outcome;
  }

  @Test
  void aBuildThatPrunesTheTableGetsASnapshotOfItsOwnSize() throws IOException {
    try (var origin = new OneOrigin(dir.resolve("origin"))) {
      publish(origin, 6000, 1);
      publish(origin, 3000, 2);
      await()
          .atMost(Duration.ofMinutes(2))
          .until(() ->
              succeed(origin, "versions", "--json")
                  .json()
                  .path("versions")
                  .valueStream()
                  .anyMatch(each ->
                      each.path("version").asInt() == 2
                          && each.path("snapshot_bytes").asLong(Long.MAX_VALUE) < 2_200_000));
    }
  }

  @Test
  void aRollbackOnALoneOriginDoesNotRestOnADamagedSnapshot() throws IOException {
    Path folder = dir.resolve("origin");
    try (var origin = new OneOrigin(folder)) {
      publish(origin, 500, 1);
      Path snapshot;
      try (var files = Files.find(folder, 9, (file, _) -> file.toString().endsWith(".chunks"))) {
        snapshot =
            files.max(Comparator.comparingLong(file -> file.toFile().length())).orElseThrow();
      }
      publish(origin, 1, 2);
      try (var file = new RandomAccessFile(snapshot.toFile(), "rw")) {
        file.seek(1000);
        file.writeLong(0);
      }
      succeed(origin, "rollback", "--wait");
    }
    try (var restarted = new OneOrigin(folder)) {
      assertThat(restarted.rows()).hasSize(500);
    }
  }
}
