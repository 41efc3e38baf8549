package io.tidemark.replica;

import io.tidemark.core.io.Env;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/** Holds background work, on the loop and on workers together, to a share of one core. */
final class Pacer {
  /** Timers are too coarse to wait out less. */
  private static final long SLACK_NANOS = Duration.ofMillis(2).toNanos();

  private static final int REST_PER_WAIT = 8;

  /** A longer wait is a pause of the whole process. */
  private static final long LONGEST_WAIT_NANOS = Duration.ofMillis(50).toNanos();

  private final Env env;
  private final Env charged;
  private final double cores;
  private final AtomicLong paidUpAtNanos = new AtomicLong();

  /** With infinitely many cores, nothing ever waits. */
  Pacer(Env env, double cores) {
    this.env = env;
    this.charged = new Env(env.clock(), env.loop(), this::work, env.network(), env.random());
    this.cores = cores;
  }

  boolean unlimited() {
    return Double.isInfinite(cores);
  }

  /**
   * Does work on the loop now, and charges it. If it was kept waiting for a core then so was the
   * stream, and the work stays away for several times as long.
   */
  boolean charge(BooleanSupplier work) {
    return charge(work, unlimited() ? 0 : REST_PER_WAIT);
  }

  /** Charges processor time alone: for workers, and for work that piles up while it rests. */
  boolean chargeRunning(BooleanSupplier work) {
    return charge(work, 0);
  }

  private boolean charge(BooleanSupplier work, int restPerWait) {
    long start = env.clock().nanos();
    long ranBefore = env.clock().threadNanos();
    boolean result = work.getAsBoolean();
    long ran = env.clock().threadNanos() - ranBefore;
    long waited = Math.clamp(env.clock().nanos() - start - ran, 0, LONGEST_WAIT_NANOS);
    long cost = (long) (ran / cores) + waited * restPerWait;
    paidUpAtNanos.updateAndGet(paidUpAt -> Math.max(paidUpAt, start) + cost);
    return result;
  }

  /** Runs the task on a worker and charges its processor time alone. Safe on any thread. */
  void work(Runnable task) {
    BooleanSupplier work =
        () -> {
          task.run();
          return true;
        };
    env.workers().execute(() -> chargeRunning(work));
  }

  /** As {@link Env#offload}, and charges the work. */
  <T> CompletableFuture<T> offload(Callable<T> work) {
    return charged.offload(work);
  }

  /** Runs the task on the loop as soon as the budget allows, behind whatever is waiting there. */
  void later(Runnable task) {
    long wait = paidUpAtNanos.get() - env.clock().nanos();
    // A timer, even of no delay, lets the loop read its sockets first.
    env.loop().schedule(Duration.ofNanos(wait > SLACK_NANOS ? wait : 0), task);
  }
}
