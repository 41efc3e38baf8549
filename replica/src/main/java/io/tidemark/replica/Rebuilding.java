package io.tidemark.replica;

import io.tidemark.core.io.Clock;
import java.time.Duration;

/**
 * Tells whether a restarted subscriber is still rebuilding its state from its own disk. If the
 * origins were re-created meanwhile, the log on that disk may be the last copy, and must outlast
 * the rebuilding.
 */
final class Rebuilding {
  /** It is told four times a second, so a longer gap means that the process did not run. */
  private static final long PAUSE_NANOS = Duration.ofSeconds(1).toNanos();

  /** Longer than a step that was taken before waits to be sure that no origin is in reach. */
  private final long stallNanos;

  private final Clock clock;
  private final Errands errands;
  private boolean over;
  private long progress;
  private long progressAtNanos;
  private long notedAtNanos;

  Rebuilding(Clock clock, Duration behindAfter, Errands errands) {
    this.errands = errands;
    this.clock = clock;
    this.stallNanos = behindAfter.plusSeconds(2).toNanos();
    this.progressAtNanos = clock.nanos();
    this.notedAtNanos = progressAtNanos;
  }

  /** Takes a number that changes whenever the table or its stage has moved on. */
  void note(long newProgress) {
    long now = clock.nanos();
    if (newProgress != progress) {
      progress = newProgress;
      progressAtNanos = now;
    } else if (errands.awaited()) {
      // A disk that has yet to answer may hold all that is needed.
      progressAtNanos += now - notedAtNanos;
    } else {
      progressAtNanos += Math.max(0, now - notedAtNanos - PAUSE_NANOS);
    }
    notedAtNanos = now;
  }

  /** There was nothing on the disk, or all that it held has been served. */
  void end() {
    over = true;
    errands.stopCounting();
  }

  boolean underWay() {
    return !over && clock.nanos() - progressAtNanos < stallNanos;
  }
}
