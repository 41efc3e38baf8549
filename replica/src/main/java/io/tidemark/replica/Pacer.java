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
   * Does the work now and charges the processor time that it takes. Waiting for a core is free, or
   * a busy machine would slow the work twice over. Safe on any thread.
   */
  boolean charge(BooleanSupplier work) {
    long start = env.clock().nanos();
    long ranBefore = env.clock().threadNanos();
    boolean result = work.getAsBoolean();
    long cost = (long) ((env.clock().threadNanos() - ranBefore) / cores);
    paidUpAtNanos.updateAndGet(paidUpAt -> Math.max(paidUpAt, start) + cost);
    return result;
  }

  /** Runs the task on a worker and charges it. Safe on any thread. */
  void work(Runnable task) {
    BooleanSupplier work =
        () -> {
          task.run();
          return true;
        };
    env.workers().execute(() -> charge(work));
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
