package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.cli.OneOrigin;
import io.tidemark.core.Change;
import io.tidemark.core.Shards;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A host that has failed when the origins are lost may have the last copy of the table. */
class StoppedCaptureTest {
  private static final Duration LIMIT = Duration.ofSeconds(60);

  @TempDir Path dir;

  @Test
  void aReloadingHostGivesTheTableThatItServes() throws Exception {
    captureAfter(life -> life.fuse.blow(new OutOfMemoryError("injected")));
  }

  @Test
  void soDoesOneThatFailedInTheMiddleOfAWrite() throws Exception {
    captureAfter(life ->
        life.transport
            .streamEnv()
            .loop()
            .execute(() -> {
              life.table.runMidway(() -> {
                throw new OutOfMemoryError("injected");
              });
              life.table.apply(List.of(Change.delete("a")), life.table.position() + 1);
            }));
  }

  private void captureAfter(Consumer<Incarnation> failure) throws Exception {
    var origin = new OneOrigin(dir);
    Path table =
        Files.writeString(dir.resolve("table.jsonl"), "{\"key\": \"a\", \"tags\": {\"v\": \"1\"}}");
    assertThat(origin.run("publish", table, "--at", 0).code()).isZero();
    var builder = Subscriber.builder().origins(origin.url()).directory(dir.resolve("host"));
    try (var host = (FleetSubscriber) builder.start()) {
      try (origin;
          var writer = Writer.connect(origin.url())) {
        host.awaitPosition(writer.write(Change.put("b", Map.of())).join().last(), LIMIT);
      }
      Incarnation life = host.supervisor().shown();
      failure.accept(life);
      await().atMost(LIMIT).until(life.transport::loopsHaveEnded);

      Capture capture = host.capture();
      try (var scan = capture.scan()) {
        assertThat(scan.position()).isOne();
        assertThat(scan.rows()).isEqualTo(2);
        assertThat(scan.read(0, Shards.COUNT).entries()).isNotEmpty();
      }
      assertThat(capture.logId()).isEqualTo(host.status().health().logId());
      assertThat(capture.cursors()).isNotNull();
    }
  }
}
