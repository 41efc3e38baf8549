package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.awaitility.Awaitility.await;

import io.tidemark.client.Subscriber;
import io.tidemark.core.Change;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Log that the origins have dropped does not stay on a host that gets it from their memory. */
class DroppedLogTest extends TableStory {
  private boolean hostHas(String text) throws IOException {
    try (Stream<Path> all = Files.walk(dir.resolve("host"))) {
      for (Path file : all.filter(path -> path.toString().endsWith(".log")).toList()) {
        if (Files.readString(file, ISO_8859_1).contains(text)) {
          return true;
        }
      }
    }
    return false;
  }

  @Test
  void anErasedRowLeavesARestartedHostAgain() throws Exception {
    origin.close();
    origin = new OneOrigin(dir, Duration.ofSeconds(2));
    run("publish", build("first"), "--at", 0);
    try (Subscriber _ = ready(holding("default"))) {
      put("default", "qzSecretWvx");
      write("default", List.of(Change.erase("k")));
      put("default", "later");
      await().atMost(LIMIT).ignoreExceptions().until(() -> hostHas("qzSecretWvx"));
      await().atMost(LIMIT).ignoreExceptions().until(() -> !hostHas("qzSecretWvx"));
    }
    try (Subscriber _ = ready(holding("default"))) {
      await()
          .atMost(LIMIT)
          .during(Duration.ofSeconds(4))
          .ignoreExceptions()
          .until(() -> !hostHas("qzSecretWvx"));
    }
  }
}
