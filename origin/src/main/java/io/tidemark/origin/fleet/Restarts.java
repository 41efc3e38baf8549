package io.tidemark.origin.fleet;

import java.time.Duration;

/**
 * A node's latest run of restarts, each soon after the one before.
 *
 * @param downloaded the newest version that it held before the first of them. No later one can have
 *     started the run
 * @param deployed whether it is just one, after an orderly stop. That starts no run
 * @param lastNanos when this origin heard of the last
 */
public record Restarts(long downloaded, boolean deployed, long lastNanos) {
  private static final Duration SOON = Duration.ofMinutes(2);

  /** The run once a new process has taken the place of this one. */
  static Restarts after(Sighting ended, long nowNanos) {
    Restarts run = ended.restarts();
    boolean soon = run != null && ended.heardNanos() - run.lastNanos < SOON.toNanos();
    return new Restarts(
        run != null && soon && !run.deployed
            ? run.downloaded
            : ended.report().health().downloaded(),
        !soon && ended.report().leaving(),
        nowNanos);
  }
}
