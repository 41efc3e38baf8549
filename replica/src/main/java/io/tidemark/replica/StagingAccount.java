package io.tidemark.replica;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * What the tables of one host share for their background work: the processor time that it has
 * spent, and the turn to stage a whole version when there is no memory for two at once. Safe on any
 * thread.
 */
public final class StagingAccount {
  /** A table that fails gives nothing back, so its turn ends unless it is renewed. */
  private static final long TURN_NANOS = Duration.ofSeconds(15).toNanos();

  /** A table never waits for one that is so many times as large. */
  private static final int MUCH_LARGER = 10;

  final AtomicLong paidUpAtNanos = new AtomicLong();
  private final int tables;
  private @Nullable Object holder;
  private long heldBytes;
  private long heldUntilNanos;

  public StagingAccount(int tables) {
    this.tables = tables;
  }

  boolean isShared() {
    return tables > 1;
  }

  /** Whether a stage of this size may start, in a table that has so much memory left. */
  synchronized boolean takeTurn(Object stage, long bytes, long leftBytes, long nowNanos) {
    if (holder == null || holder.equals(stage) || nowNanos > heldUntilNanos) {
      holder = stage;
      heldBytes = bytes;
      renewTurn(stage, nowNanos);
      return true;
    }
    return bytes + heldBytes <= leftBytes || bytes * MUCH_LARGER <= heldBytes;
  }

  synchronized void renewTurn(Object stage, long nowNanos) {
    heldUntilNanos = stage.equals(holder) ? nowNanos + TURN_NANOS : heldUntilNanos;
  }

  synchronized void endTurn(Object stage) {
    holder = stage.equals(holder) ? null : holder;
  }
}
