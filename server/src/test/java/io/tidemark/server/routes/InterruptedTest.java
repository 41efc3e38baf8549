package io.tidemark.server.routes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.publish.upload.Received;
import io.tidemark.publish.work.Spill;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InterruptedTest {
  private static final List<String> FILES = List.of("table.jsonl");

  @Test
  void anUploadThatADropCutShortIsNotKept(@TempDir Path folder) throws IOException {
    var interrupted = new Interrupted(Duration.ofHours(1));
    interrupted.close();
    try (var rows = new Received(new Spill(folder))) {
      interrupted.keep(FILES, rows);
      assertThat(folder).isEmptyDirectory();
    }
  }

  @Test
  void rowsThatNoRetryTakesLeaveTheDiskAtTheirTimeAndThoseThatOneTookStay(
      @TempDir Path retried, @TempDir Path abandoned) throws IOException {
    var interrupted = new Interrupted(Duration.ofSeconds(1));
    try (var taken = new Received(new Spill(retried));
        var left = new Received(new Spill(abandoned))) {
      interrupted.keep(FILES, taken);
      assertThat(interrupted.take(FILES)).isSameAs(taken);
      interrupted.keep(FILES, left);

      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(() -> assertThat(abandoned).isEmptyDirectory());

      assertThat(interrupted.take(FILES)).isNull();
      assertThat(retried).isNotEmptyDirectory();
    }
  }
}
