package io.tidemark.stream.tree;

import io.tidemark.core.Batch;
import io.tidemark.core.io.Clock;
import io.tidemark.stream.log.Window;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;

/**
 * Keeps a slow commit and the wait for a frame from adding up. If a frame's newest batch is older
 * than usual, changes are held up on their way here, and the next frame goes that much sooner.
 * Later frames pay the time back, so the mean rate is the lane's own, whatever the leader's clock
 * says.
 */
final class Cadence implements LongUnaryOperator {
  /** How many frames the usual age is a mean of, and over how many a debt is paid. */
  private static final int FRAMES = 16;

  /** Well short of the wait after which a child asks its standby. */
  private static final long MOST_LATE_NANOS = Duration.ofMillis(5).toNanos();

  private final Clock clock;
  private final Window window;
  private long lastHead = -1;

  /** Includes the offset between the two clocks, so only differences from it mean anything. */
  private double usualAgeNanos;

  /** How far the frames have run ahead of one every interval. */
  private long debtNanos;

  Cadence(Clock clock, Window window) {
    this.clock = clock;
    this.window = window;
  }

  /** Called as a frame leaves, with the lane's interval. Returns the least time until the next. */
  @Override
  public long applyAsLong(long intervalNanos) {
    Batch newest = window.newest();
    if (newest == null || newest.through() == lastHead) {
      return intervalNanos;
    }
    long ageNanos = clock.nanos() - TimeUnit.MILLISECONDS.toNanos(newest.savedAtMillis());
    usualAgeNanos = lastHead < 0 ? ageNanos : usualAgeNanos;
    lastHead = newest.through();
    double overdueNanos = ageNanos - usualAgeNanos;
    usualAgeNanos += overdueNanos / FRAMES;
    long earlyNanos =
        Math.clamp(
            (long) overdueNanos - debtNanos / FRAMES, -MOST_LATE_NANOS, intervalNanos * 9 / 10);
    long before = debtNanos;
    debtNanos = Math.clamp(before + earlyNanos, -2 * intervalNanos, 2 * intervalNanos);
    return intervalNanos - (debtNanos - before);
  }
}
