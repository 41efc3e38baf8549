package io.tidemark.core.io;

import java.util.ArrayList;
import java.util.List;

/**
 * The log's clock, as the busy tables that share a node's connections have seen it. The first to
 * reach a slot tells the others, so that their frames leave in one packet and wake a child once.
 * See journal/one-frame.md. Safe on any thread.
 */
public final class SlotClock {
  /** A time that differs by more is of a table that is catching up, or of another clock. */
  private static final long NEAR_MILLIS = 500;

  private record Waiter(long millis, Runnable task) {}

  private final List<Waiter> waiters = new ArrayList<>();
  private volatile long millis;

  /** The later of a table's own time and the others', if those are of one clock. */
  public long orLater(long ownMillis) {
    long shared = millis;
    return shared > ownMillis && shared - ownMillis < NEAR_MILLIS ? shared : ownMillis;
  }

  /** A busy table has sent the frame of the slot that this time is in. */
  public synchronized void advance(long ownMillis) {
    long now = orLater(ownMillis);
    millis = now;
    for (int i = waiters.size() - 1; i >= 0; i--) {
      if (Math.abs(waiters.get(i).millis - now) >= NEAR_MILLIS || waiters.get(i).millis <= now) {
        waiters.remove(i).task.run();
      }
    }
  }

  /** Runs the task, which must only hand work to a loop, at the first advance to this time. */
  public synchronized void await(long slotMillis, Runnable task) {
    waiters.add(new Waiter(slotMillis, task));
  }
}
