package io.tidemark.client.write;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * The time by which writes are due. It stands still while the origins say that their tables are
 * loading, which at full size takes longer than anyone should wait for a dead cluster, while a cap
 * on the rate holds it back, and for as long as a large write is seen to be on its way. It never
 * goes back. Safe on any thread.
 */
final class DeadlineClock {
  /** An origin holds a write for up to 3 s before it says so again. */
  private static final long PAUSE_NANOS = Duration.ofSeconds(4).toNanos();

  private final LongSupplier real;
  private final long mostNanos;

  /** How long it has stood still, and how long it had when the latest write was saved. */
  private long stoodNanos;

  private long stoodAtSaveNanos;
  private long pauseLeftNanos;
  private long readNanos;

  /**
   * @param most how long it may stand still between two saved writes
   */
  DeadlineClock(LongSupplier real, Duration most) {
    this.real = real;
    this.mostNanos = most.toNanos();
    this.readNanos = real.getAsLong();
  }

  synchronized long nanos() {
    long now = real.getAsLong();
    long stood = Math.min(now - readNanos, pauseLeftNanos);
    readNanos = now;
    pauseLeftNanos -= stood;
    stoodNanos += stood;
    return now - stoodNanos;
  }

  synchronized void onTableBehind() {
    nanos();
    standFor(PAUSE_NANOS);
  }

  /** Gives back the time that a piece of a write took to reach an origin. */
  synchronized void onCrossed(long tookNanos) {
    nanos();
    standFor(pauseLeftNanos + tookNanos);
  }

  private void standFor(long nanos) {
    pauseLeftNanos = Math.min(nanos, mostNanos - (stoodNanos - stoodAtSaveNanos));
  }

  synchronized void onSaved() {
    nanos();
    pauseLeftNanos = 0;
    stoodAtSaveNanos = stoodNanos;
  }
}
