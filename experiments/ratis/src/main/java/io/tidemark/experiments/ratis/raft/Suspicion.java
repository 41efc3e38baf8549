package io.tidemark.experiments.ratis.raft;

/**
 * Decides when a leader has been silent for too long. Patience is short where the leader has been
 * punctual, and grows with the silences seen lately, so a slow machine does not lose one leader
 * after another. Times are in milliseconds.
 */
final class Suspicion {
  static final long LOOK_EVERY = 10;
  static final long MIN_PATIENCE = 100;
  private static final long MAX_PATIENCE = 1000;

  /** A process that has just started is slow, and its peers may have started with it. */
  private static final long FIRST_PATIENCE = 400;

  private static final double MARGIN = 1.5;
  private static final double HALF_LIFE = 5000;
  private static final double DECAY = Math.pow(0.5, LOOK_EVERY / HALF_LIFE);

  private double patience = FIRST_PATIENCE;
  private long silence;

  /**
   * To be called every {@link #LOOK_EVERY}. Returns how far the silence is past the patience, which
   * is negative while it is not.
   */
  long overdue(long sinceHeard) {
    if (sinceHeard < silence) {
      patience = Math.max(patience, MARGIN * silence);
    }
    patience = Math.clamp(patience * DECAY, MIN_PATIENCE, MAX_PATIENCE);
    // Time in which this process did not run says nothing about the leader.
    silence = Math.min(sinceHeard, silence + 2 * LOOK_EVERY);
    return silence - (long) patience;
  }
}
