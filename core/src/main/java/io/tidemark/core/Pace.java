package io.tidemark.core;

import java.time.Duration;

/** Spreads spending out to a steady rate, with a burst after a pause. Safe on any thread. */
public final class Pace {
  private final double nanosPerUnit;
  private final long burstNanos;
  private long paidUpAt = Long.MIN_VALUE;

  /** A pause saves up at most {@code burst}'s worth of units. */
  public Pace(long unitsPerSecond, Duration burst) {
    this.nanosPerUnit = 1e9 / (double) unitsPerSecond;
    this.burstNanos = burst.toNanos();
  }

  /** How long until more may be spent. */
  public synchronized long waitNanos(long now) {
    return Math.max(paidUpAt, now) - now;
  }

  public synchronized void spend(long units, long now) {
    paidUpAt = Math.max(paidUpAt, now - burstNanos) + (long) (units * nanosPerUnit);
  }
}
