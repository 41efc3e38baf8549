package io.tidemark.store;

import io.tidemark.core.io.Clock;
import java.time.Duration;

/**
 * Time that the monotonic clock may have missed. It can stand still while a virtual machine is
 * paused, and the wall clock is then set forward. Any such step is taken for a pause, as too much
 * staleness is safe, and the next tick ends it. Safe on any thread.
 */
final class ClockGaps {
  private static final long MIN_STEP_MILLIS = 1000;
  private static final long MAX_MILLIS = Duration.ofDays(365).toMillis();

  /**
   * @param skewMillis by how much the wall clock leads
   * @param noticedNanos when the last step forward was noticed
   * @param missedMillis all steps forward since the state was last known to be fresh
   */
  private record Seen(long skewMillis, long noticedNanos, long missedMillis) {}

  private final Clock clock;
  private volatile Seen seen;

  ClockGaps(Clock clock) {
    this.clock = clock;
    seen = new Seen(skewMillis(), Long.MIN_VALUE, 0);
  }

  private long skewMillis() {
    return skewMillis(clock) + clock.missedMillis();
  }

  /** As {@link #earliest(long)}, for a reading from when the wall clock led by so much. */
  static long earliest(long nanos, long thenSkewMillis, Clock clock) {
    long step = skewMillis(clock) - thenSkewMillis;
    return nanos == Table.UNKNOWN || step < MIN_STEP_MILLIS
        ? nanos
        : nanos - Math.min(step + MIN_STEP_MILLIS, MAX_MILLIS) * 1_000_000;
  }

  /** By how much the wall clock leads the monotonic one. */
  static long skewMillis(Clock clock) {
    return clock.wallMillis() - clock.nanos() / 1_000_000;
  }

  /** The earliest time that a reading of the monotonic clock may stand for. */
  long earliest(long nanos) {
    Seen now = seen;
    if (Math.abs(skewMillis() - now.skewMillis) >= MIN_STEP_MILLIS) {
      now = step(nanos);
    }
    return nanos == Table.UNKNOWN || nanos > now.noticedNanos
        ? nanos
        : nanos - now.missedMillis * 1_000_000;
  }

  private synchronized Seen step(long nanos) {
    Seen was = seen;
    long skew = skewMillis();
    long step = skew - was.skewMillis;
    if (step >= MIN_STEP_MILLIS) {
      // Smaller steps back may have gone unnoticed, so it may be that much larger.
      long earlier = nanos > was.noticedNanos ? 0 : was.missedMillis;
      seen = new Seen(skew, clock.nanos(), Math.min(earlier + step + MIN_STEP_MILLIS, MAX_MILLIS));
    } else if (step <= -MIN_STEP_MILLIS) {
      seen = new Seen(skew, was.noticedNanos, was.missedMillis);
    }
    return seen;
  }
}
