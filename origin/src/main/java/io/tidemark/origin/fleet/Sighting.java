package io.tidemark.origin.fleet;

import io.tidemark.stream.Report;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The newest report from one node.
 *
 * @param heardNanos when it reached this origin
 * @param firstHeardNanos when the first of that process did
 * @param restarts null if this origin has seen none
 */
public record Sighting(
    Report report, long heardNanos, long firstHeardNanos, @Nullable Restarts restarts) {
  /** A node reports every second, and counts as silent once it has not for this long. */
  public static final Duration SILENCE = Duration.ofSeconds(5);

  public Sighting(Report report, long heardNanos) {
    this(report, heardNanos, heardNanos, null);
  }

  public boolean silent(long nowNanos) {
    return nowNanos - heardNanos > SILENCE.toNanos();
  }
}
