package io.tidemark.core.io;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Whether one table is idle, and the routine tasks that wait longer while it is. Safe on any
 * thread.
 */
final class Idleness {
  private static final long IDLE_AFTER_NANOS = Duration.ofSeconds(10).toNanos();

  private final Set<Runnable> putOff = new LinkedHashSet<>();
  private volatile boolean stirred = true;
  private long stirredNanos;
  private volatile boolean idle;

  boolean isIdle() {
    return idle && !stirred;
  }

  synchronized void schedule(
      Clock clock, Loop loop, Duration usually, Duration whenIdle, Runnable task) {
    long now = clock.nanos();
    if (stirred) {
      stirred = false;
      stirredNanos = now;
    }
    idle = now - stirredNanos >= IDLE_AFTER_NANOS;
    if (!idle || whenIdle.compareTo(usually) <= 0) {
      loop.onBeat(usually, task);
      return;
    }
    Runnable hasten =
        () ->
            loop.schedule(
                Duration.ofNanos(Math.max(0, now + usually.toNanos() - clock.nanos())), task);
    putOff.add(hasten);
    // All tables do the same chore together, on warm caches, and share its wake-up and packets.
    long leftNanos = whenIdle.toNanos() - Math.floorMod(now, whenIdle.toNanos());
    loop.schedule(
        Duration.ofNanos(Math.max(leftNanos, usually.toNanos())),
        () -> {
          if (take(hasten)) {
            task.run();
          }
        });
  }

  private synchronized boolean take(Runnable hasten) {
    return putOff.remove(hasten);
  }

  /** Every task that was put off now runs at its usual time, or at once if that has passed. */
  void stir() {
    if (!stirred) {
      synchronized (this) {
        stirred = true;
        putOff.forEach(Runnable::run);
        putOff.clear();
      }
    }
  }
}
