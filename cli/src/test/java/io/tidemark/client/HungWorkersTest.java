package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.cli.OneOrigin;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HungWorkersTest {
  private static final Duration LIMIT = Duration.ofSeconds(60);

  @TempDir Path dir;

  @Test
  void aSubscriberTakesTheNextVersionThoughItsDiskHoldsEveryWorker() throws Exception {
    var diskAnswers = new Semaphore(0);
    try (var origin = new OneOrigin(dir)) {
      publish(origin, "1");
      var builder = Subscriber.builder().origins(origin.url()).directory(dir.resolve("host"));
      try (var host = (FleetSubscriber) builder.start()) {
        host.awaitReady(LIMIT);
        for (int i = 0; i < 4 + Runtime.getRuntime().availableProcessors(); i++) {
          host.supervisor()
              .shown()
              .transport
              .streamEnv()
              .workers()
              .execute(diskAnswers::acquireUninterruptibly);
        }
        try {
          publish(origin, "2");
          await().atMost(LIMIT).until(() -> host.status().health().version() == 2);
        } finally {
          diskAnswers.release(Integer.MAX_VALUE);
        }
      }
    }
  }

  private void publish(OneOrigin origin, String value) throws IOException {
    String row = "{\"key\": \"a\", \"tags\": {\"v\": \"%s\"}}".formatted(value);
    Path file = Files.writeString(dir.resolve("table.jsonl"), row);
    assertThat(origin.run("publish", file, "--at", 0).code()).isZero();
  }
}
