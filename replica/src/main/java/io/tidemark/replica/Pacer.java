package io.tidemark.replica;

import io.tidemark.core.io.Env;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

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

  /** Charges the time since {@code startNanos} to the budget. Safe on any thread. */
  void charge(long startNanos) {
    long cost = (long) ((env.clock().nanos() - startNanos) / cores);
    paidUpAtNanos.updateAndGet(paidUpAt -> Math.max(paidUpAt, startNanos) + cost);
  }

  /** Runs the task on a worker and charges it. Safe on any thread. */
  void work(Runnable task) {
    env.workers()
        .execute(() -> {
          long start = env.clock().nanos();
          task.run();
          charge(start);
        });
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
