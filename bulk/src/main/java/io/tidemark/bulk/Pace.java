package io.tidemark.bulk;

import java.time.Duration;

/** Spreads spending out to a steady rate, with a small burst after a pause. */
final class Pace {
  private final double nanosPerUnit;
  private final long burstNanos;
  private long paidUpAt;

  Pace(long unitsPerSecond, Duration burst) {
    this.nanosPerUnit = 1e9 / (double) unitsPerSecond;
    this.burstNanos = burst.toNanos();
  }

  /** How long until more may be spent. */
  long waitNanos(long now) {
    return Math.max(0, paidUpAt - now);
  }

  void spend(long units, long now) {
    paidUpAt = Math.max(paidUpAt, now - burstNanos) + (long) (units * nanosPerUnit);
  }
}
