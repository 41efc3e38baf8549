package io.tidemark.origin.fleet;

import java.time.Duration;

/**
 * A node's latest run of restarts, each soon after the one before. One alone, such as a deploy's,
 * starts no run.
 *
 * @param downloaded the newest version that it held before the run began. No later one can have
 *     started it
 * @param downloadedByLast the newest that it held before any of them
 * @param alone whether there has been just one
 * @param lastNanos when this origin heard of the last
 */
public record Restarts(long downloaded, long downloadedByLast, boolean alone, long lastNanos) {
  private static final Duration SOON = Duration.ofMinutes(2);

  /** The run once a new process has taken the place of this one. */
  static Restarts after(Sighting ended, long nowNanos) {
    Restarts run = ended.restarts();
    long held = ended.report().health().downloaded();
    if (run == null || ended.heardNanos() - run.lastNanos >= SOON.toNanos()) {
      return new Restarts(held, held, true, nowNanos);
    }
    // A process that ends as it loads has reported no version.
    long newest = Math.max(held, run.downloadedByLast);
    return new Restarts(run.alone ? newest : run.downloaded, newest, false, nowNanos);
  }
}
