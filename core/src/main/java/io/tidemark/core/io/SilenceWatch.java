package io.tidemark.core.io;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells the tables on a shared connection when it has fallen silent. Its one timer is put off by
 * each frame, on the thread that read it, so that a connection in use wakes nobody for it.
 */
final class SilenceWatch {
  private record Waiter(long nanos, Runnable task) {}

  private final Env env;
  private final Runnable look = this::look;

  // Under the lock.
  private final List<Waiter> waiters = new ArrayList<>(0);
  private long heardNanos;

  /** The silence that the timer is set for. */
  private long awaitedNanos = Long.MAX_VALUE;

  private Loop.@Nullable Timer timer;

  SilenceWatch(Env env) {
    this.env = env;
    heardNanos = env.clock().nanos();
  }

  /** The task must only hand work to a loop. Safe on any thread, as is the cancelling. */
  synchronized Loop.Timer add(Duration silence, Runnable task) {
    var waiter = new Waiter(silence.toNanos(), task);
    waiters.add(waiter);
    if (waiter.nanos < awaitedNanos) {
      awaitedNanos = waiter.nanos;
      env.loop().execute(look);
    }
    return () -> remove(waiter);
  }

  private synchronized void remove(Waiter waiter) {
    waiters.remove(waiter);
  }

  /** For the connection's loop. */
  synchronized void onHeard() {
    heardNanos = env.clock().nanos();
    if (!waiters.isEmpty()) {
      look();
    }
  }

  private synchronized void look() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
    long silentNanos = env.clock().nanos() - heardNanos;
    awaitedNanos = Long.MAX_VALUE;
    for (int i = waiters.size() - 1; i >= 0; i--) {
      if (waiters.get(i).nanos <= silentNanos) {
        waiters.remove(i).task.run();
      } else {
        awaitedNanos = Math.min(awaitedNanos, waiters.get(i).nanos);
      }
    }
    if (!waiters.isEmpty()) {
      timer = env.loop().schedule(Duration.ofNanos(awaitedNanos - silentNanos), look);
    }
  }
}
