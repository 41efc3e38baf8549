package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Lines that a follower has taken from a pipe are nowhere else. */
class FrozenPipeTest {
  @Test
  void aFollowerWithNoNameWaitsOutAFreeze(@TempDir Path dir) throws Exception {
    Path pipe = dir.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    try (var origin = new OneOrigin(dir, "{\"key\": \"k\", \"tags\": {}}\n")) {
      origin.awaitStrictRules();
      TableStory.done(origin.run("table", "freeze", "default", "--writes", "--reason", "a test"));
      var follower =
          CompletableFuture.supplyAsync(
              () -> origin.run("write", "--follow", pipe), Thread.ofPlatform().daemon()::start);
      Files.write(pipe, "{\"op\": \"delete\", \"key\": \"k\"}\n".getBytes(UTF_8));
      await().during(Duration.ofSeconds(2)).until(() -> !follower.isDone());

      TableStory.done(origin.run("table", "unfreeze", "default"));
      TableStory.done(follower.get());
      assertThat(origin.rows()).isEmpty();
    }
  }
}
