package io.tidemark.replica;

import io.tidemark.core.io.Env;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * Holds background work, on loops and on workers together, to a share of one core. It charges
 * processor time alone: waiting for a core or a disk costs nothing. Safe on any thread.
 */
final class Pacer {
  /** Timers are too coarse to wait out less. */
  private static final long SLACK_NANOS = Duration.ofMillis(2).toNanos();

  private final Env env;
  private final double cores;
  private final AtomicLong paidUpAtNanos;
  private volatile boolean lifted;

  /** With infinitely many cores, nothing ever waits. */
  Pacer(Env env, double cores) {
    this(env, cores, new AtomicLong());
  }

  /** Pacers that are given one account have the cores between them. */
  Pacer(Env env, double cores, AtomicLong paidUpAtNanos) {
    this.paidUpAtNanos = paidUpAtNanos;
    this.env = env;
    this.cores = cores;
  }

  /** While it is lifted, nothing is charged and nothing waits. */
  void lift(boolean value) {
    lifted = value;
  }

  boolean unlimited() {
    return lifted || Double.isInfinite(cores);
  }

  /** Does work on this thread now, and charges it. */
  boolean charge(BooleanSupplier work) {
    if (unlimited()) {
      return work.getAsBoolean();
    }
    long start = env.clock().nanos();
    long ranBefore = env.clock().threadNanos();
    boolean result = work.getAsBoolean();
    long cost = (long) ((env.clock().threadNanos() - ranBefore) / cores);
    paidUpAtNanos.updateAndGet(paidUpAt -> Math.max(paidUpAt, start) + cost);
    return result;
  }

  /** Runs a task that touches no disk off the loop now, and charges it. */
  void work(Runnable task) {
    env.computers().execute(charged(task));
  }

  /** Runs the task on the loop as soon as the budget allows, behind whatever is waiting there. */
  void later(Runnable task) {
    // A timer, even of no delay, lets the loop read its sockets first.
    env.loop().schedule(debt(), task);
  }

  /** The same world, with workers whose tasks wait for this budget and are charged to it. */
  Env paced(Env other) {
    return new Env(
        other.clock(), other.loop(), task -> whenDue(other, task), other.network(), other.random());
  }

  private void whenDue(Env other, Runnable task) {
    Duration wait = debt();
    if (wait.isZero()) {
      other.workers().execute(charged(task));
    } else {
      other.loop().schedule(wait, () -> other.workers().execute(charged(task)));
    }
  }

  private Runnable charged(Runnable task) {
    return () ->
        charge(() -> {
          task.run();
          return true;
        });
  }

  private Duration debt() {
    long nanos = paidUpAtNanos.get() - env.clock().nanos();
    return nanos > SLACK_NANOS && !unlimited() ? Duration.ofNanos(nanos) : Duration.ZERO;
  }
}
