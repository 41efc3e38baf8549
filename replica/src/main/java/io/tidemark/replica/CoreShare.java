package io.tidemark.replica;

import java.time.Duration;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;

/**
 * How many cores background work may use now. The share grows while the host has cores to spare,
 * and shrinks when that work has to wait for one and none is idle, or changes wait to be applied.
 * It stays above twice what the stream itself takes, or a stage could never gain on a busy table.
 * Safe on any thread.
 */
final class CoreShare {
  /** Even a host with nothing to spare must finish a refresh. */
  static final double LEAST = 0.25;

  private static final long PERIOD_NANOS = Duration.ofMillis(50).toNanos();

  /** What was learned before a rest this long is forgotten. */
  private static final long REST_NANOS = Duration.ofSeconds(5).toNanos();

  private final double least;
  private final double most;
  private final BooleanSupplier hasSpareCore;
  private final Lock lock = new ReentrantLock(true);
  private final Condition room = lock.newCondition();
  private int running;
  private volatile double cores;
  private long sinceNanos;
  private long ranNanos;
  private long waitedNanos;
  private boolean streamLate;
  private long streamNanos;
  private volatile boolean racing;

  CoreShare(double least, double most, BooleanSupplier hasSpareCore) {
    this.hasSpareCore = hasSpareCore;
    this.least = least;
    this.most = most;
    cores = least;
  }

  double cores() {
    return cores;
  }

  /**
   * Runs a task once fewer are running than it has cores. More would wait for each other in cold
   * code, which would pass for a crowded host and be paid for at the least share.
   */
  void runInTurn(Runnable task) {
    lock.lock();
    try {
      while (running >= cores) {
        room.awaitUninterruptibly();
      }
      running++;
    } finally {
      lock.unlock();
    }
    try {
      task.run();
    } finally {
      lock.lock();
      try {
        running--;
        room.signalAll();
      } finally {
        lock.unlock();
      }
    }
  }

  /** A task that needs only a core has run for one time, and waited for another. */
  synchronized void note(long nowNanos, long ran, long waited) {
    ranNanos += ran;
    waitedNanos += waited;
    if (nowNanos - sinceNanos >= PERIOD_NANOS || ranNanos >= cores * PERIOD_NANOS) {
      boolean crowded = streamLate || waitedNanos > ranNanos / 2;
      double from = nowNanos - sinceNanos > REST_NANOS ? 0 : cores;
      // A burst counts as the periods that it would have filled. Cold code comes in bursts, and at
      // the least share each would be paid for with seconds of sleep.
      double next = from + Math.max(from, (double) ranNanos / PERIOD_NANOS) / 2;
      if (crowded) {
        // Work also waits for memory, and behind one thread while another core is free. Idle cores
        // are known only some periods later, so it takes them slowly.
        next =
            from
                * (!streamLate && from > 0 && least < most && hasSpareCore.getAsBoolean()
                    ? 1.1
                    : 0.6);
      }
      double stream = (double) streamNanos / Math.max(PERIOD_NANOS, nowNanos - sinceNanos);
      cores = Math.clamp(Math.max(next, Math.min(1, 2 * stream)), least, most);
      racing = stream > LEAST;
      streamNanos = 0;
      sinceNanos = nowNanos;
      ranNanos = 0;
      waitedNanos = 0;
      streamLate = false;
    }
  }

  /** The loop has spent so long on applying changes, while a stage must gain on them. */
  synchronized void streamTook(long nanos) {
    streamNanos += nanos;
  }

  /** Whether a stage must gain on a stream that takes more than its own least share. */
  boolean isRacing() {
    return racing;
  }

  synchronized void streamIsLate() {
    streamLate = true;
  }
}
