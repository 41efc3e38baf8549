package io.tidemark.cli.write;

import io.tidemark.client.RefusedException;
import io.tidemark.client.UnavailableException;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.transfer.Replies;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Lets the feeds save their earlier records before an erasure. The origins screen the backlog of
 * one that takes too long.
 */
final class Backlogs {
  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final Duration PAUSE = Duration.ofMillis(100);

  private final long startNanos = System.nanoTime();

  /** Waits for the feeds of these origins' table. */
  void await(Origins origins) {
    try {
      while (true) {
        Duration waited = Duration.ofNanos(System.nanoTime() - startNanos);
        if (waited.compareTo(PATIENCE) > 0 || !anyLags(origins, waited.toMillis())) {
          return;
        }
        LockSupport.parkNanos(PAUSE.toNanos());
      }
    } catch (UnavailableException | RefusedException e) {
      // The write waits for longer, or says what is wrong.
    }
  }

  private static boolean anyLags(Origins origins, long overMillis) {
    return Replies.tree(origins.call(Call.get("/v1/feeds")))
        .path("feeds")
        .valueStream()
        .anyMatch(
            feed -> !feed.path("lag_ms").isNumber() || feed.path("lag_ms").asLong() > overMillis);
  }
}
