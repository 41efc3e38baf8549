package io.tidemark.server.routes;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * The line in which an origin's large writes wait to be parsed. An origin that began more than it
 * could finish in time would spend its heap and cores on them all, and save none. So few are under
 * way, few wait, and the rest are refused before anything is spent on them. Safe on any thread.
 */
final class LargeWrites {
  /** Such a body never comes on a connection's loop, so it may wait for its turn. */
  static final int LARGE_BYTES = 1 << 20;

  /** No more is parsed while this much is under way. One write of the most changes passes it. */
  private static final long UNDER_WAY_BYTES = 15 << 20;

  private static final long WAITING_BYTES = 16 << 20;

  private final LongSupplier clock;
  private final Duration patience;
  private final Semaphore turn = new Semaphore(1, true);
  private final AtomicLong waitingBytes = new AtomicLong();
  private volatile long restUntilNanos;
  private long underWayBytes;
  private boolean turnWithheld;

  LargeWrites(LongSupplier clock, Duration patience) {
    this.clock = clock;
    this.patience = patience;
    restUntilNanos = clock.getAsLong();
  }

  /** Whether one more would be refused now. */
  boolean isFull() {
    return isResting() || waitingBytes.get() >= WAITING_BYTES;
  }

  /** Returns whether a body of this size may be parsed. If so, {@link #endTurn} must follow. */
  boolean awaitTurn(int bytes) {
    try {
      if (waitingBytes.getAndAdd(bytes) >= WAITING_BYTES
          || !turn.tryAcquire(patience.toNanos(), TimeUnit.NANOSECONDS)) {
        return false;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    } finally {
      waitingBytes.addAndGet(-bytes);
    }
    boolean resting = isResting();
    if (resting) {
      endTurn();
    }
    return !resting;
  }

  synchronized void endTurn() {
    turnWithheld = underWayBytes >= UNDER_WAY_BYTES;
    if (!turnWithheld) {
      turn.release();
    }
  }

  /** A parsed write of this size has left for the leader, or if negative has had its outcome. */
  synchronized void addUnderWay(long bytes) {
    underWayBytes += bytes;
    if (turnWithheld) {
      endTurn();
    }
  }

  /** Refuses all for this long. */
  void rest(long nanos) {
    restUntilNanos = clock.getAsLong() + nanos;
  }

  private boolean isResting() {
    return clock.getAsLong() - restUntilNanos < 0;
  }
}
