package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class NamedStandbyTest extends SharedTableStory {
  /** Once the primary answers, the follower ends, as it finds no version to take. */
  @Test
  @Timeout(120)
  void itWaitsForAPrimaryThatIsDownAtItsStart() throws IOException {
    run("table", "create", "users");
    try (var standby = new OneOrigin(dir.resolve("standby"));
        var proxy = new HttpProxy(origin.url())) {
      done(standby.run("table", "create", "users", "--await-restore"));
      // Longer than one call is retried.
      long backNanos = System.nanoTime() + 13_000_000_000L;
      for (int call = 0; call < 10_000; call++) {
        proxy.before(
            "/v1/tables",
            () -> {
              if (System.nanoTime() - backNanos < 0) {
                throw new IllegalStateException("down");
              }
            });
      }
      assertThat(standby.run("follow", "--from", proxy.url(), "--table", "users").err())
          .contains("has no table yet");
    }
  }
}
