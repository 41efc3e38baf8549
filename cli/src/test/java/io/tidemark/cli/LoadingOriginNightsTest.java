package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.Writer;
import io.tidemark.core.Change;
import io.tidemark.net.FileTrees;
import io.tidemark.server.origin.OriginNode;
import io.tidemark.server.origin.OriginOptions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** A real origin whose table's files reach it only after a {@link Writer}'s default timeout. */
@EnabledIfSystemProperty(named = "long", matches = "true")
class LoadingOriginNightsTest {
  @TempDir Path dir;

  @Test
  void aWriterAndTheCommandOutwaitTheLoadUnlessATimeoutIsSet() throws Exception {
    var first = new OneOrigin(dir, "{\"key\": \"a\", \"tags\": {\"n\": \"1\"}}\n");
    first.close();
    Path chunks = dir.resolve("origin/chunks");
    Path aside = Files.move(chunks, dir.resolve("aside"));

    try (Writer patient = Writer.connect(first.url());
        Writer hasty =
            Writer.builder()
                .origins(List.of(first.url()))
                .timeout(Duration.ofSeconds(10))
                .connect()) {
      CompletableFuture<?> waiting;
      CompletableFuture<Outcome> command;
      Path file =
          Files.writeString(
              dir.resolve("changes.jsonl"),
              "{\"op\": \"increment\", \"key\": \"a\", \"name\": \"n\", \"by\": 10}\n");
      try (var _ = OriginNode.start(first.sameAddresses(dir), OriginOptions.of(Map.of()))) {
        patient.write(Change.delete("needs no table")).get(30, TimeUnit.SECONDS);
        waiting = patient.write(Change.increment("a", "n", 1));
        command =
            CompletableFuture.supplyAsync(
                () -> first.run("write", file, "--name", "ten"), Thread::startVirtualThread);
        var givenUp = hasty.write(Change.increment("a", "n", 100));

        assertThatThrownBy(() -> waiting.get(35, TimeUnit.SECONDS))
            .isInstanceOf(TimeoutException.class);
        assertThatThrownBy(() -> givenUp.getNow(null)).hasMessageContaining("loading");
      }

      FileTrees.delete(chunks); // The origin has noted its live version there.
      Files.move(aside, chunks);
      try (OneOrigin loaded = first.replacedBy(dir)) {
        waiting.get(30, TimeUnit.SECONDS);
        assertThat(command.get(30, TimeUnit.SECONDS).code()).isZero();
        assertThat(loaded.rows()).singleElement().asString().contains("\"12\"");
      }
    }
  }
}
