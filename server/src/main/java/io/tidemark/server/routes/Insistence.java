package io.tidemark.server.routes;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Tells a running feed of release 0.4.1 from a late request. That feed cannot answer {@code
 * feed_retired}, but declares itself five times a second until it is taken. Safe on any thread.
 */
final class Insistence {
  private static final Duration SPAN = Duration.ofSeconds(2);
  private static final int TRIES = 6;

  private record Run(long firstNanos, long lastNanos, int tries) {}

  private final Map<String, Run> runs = new HashMap<>();

  /** Notes a refused declaration, and returns whether they have kept coming. */
  synchronized boolean insists(String feed, long nowNanos) {
    runs.values().removeIf(run -> nowNanos - run.lastNanos > SPAN.toNanos());
    Run run =
        runs.merge(
            feed,
            new Run(nowNanos, nowNanos, 1),
            (old, _) -> new Run(old.firstNanos, nowNanos, old.tries + 1));
    return run.tries >= TRIES && nowNanos - run.firstNanos >= SPAN.toNanos();
  }
}
