package io.tidemark.core.io;

import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * The world of one loop.
 *
 * @param workers threads that may block and compute, in no particular order
 * @param computers threads for work that never waits for a disk. One that hangs can hold every
 *     worker, and the node must then go on from memory
 * @param network whose callbacks run on the loop
 * @param random for use on the loop alone
 */
public record Env(
    Clock clock,
    Loop loop,
    Executor workers,
    Executor computers,
    Network network,
    RandomGenerator random) {
  /** A world whose workers also do the computing. */
  public Env(Clock clock, Loop loop, Executor workers, Network network, RandomGenerator random) {
    this(clock, loop, workers, workers, network, random);
  }

  /** Runs the work on a worker, and completes the future on the loop. */
  public <T> CompletableFuture<T> offload(Callable<T> work) {
    return run(workers, work);
  }

  /** As {@link #offload}, for work that touches no disk. */
  public <T> CompletableFuture<T> compute(Callable<T> work) {
    return run(computers, work);
  }

  private <T> CompletableFuture<T> run(Executor threads, Callable<T> work) {
    var result = new CompletableFuture<T>();
    threads.execute(() -> {
      try {
        T value = work.call();
        loop.execute(() -> result.complete(value));
      } catch (Exception | Error e) {
        if (e instanceof Error error) {
          loop.sawError(error);
        }
        loop.execute(() -> result.completeExceptionally(e));
      }
    });
    return result;
  }

  /** Runs the task on the loop again and again, with this pause before each run. */
  public void every(Duration pause, Runnable task) {
    loop.schedule(
        pause,
        () -> {
          every(pause, task);
          task.run();
        });
  }

  /** The same for a task that {@link Loop#routinely} suits. */
  public void every(Duration pause, Duration whenIdle, Runnable task) {
    loop.routinely(
        pause,
        whenIdle,
        () -> {
          every(pause, whenIdle, task);
          task.run();
        });
  }

  /** Completes on the loop once this time has passed. */
  public CompletableFuture<Void> after(Duration delay) {
    var passed = new CompletableFuture<Void>();
    loop.schedule(delay, () -> passed.complete(null));
    return passed;
  }

  /** A random time from half the given one to one and a half times it. */
  public Duration jitter(Duration mean) {
    return Duration.ofNanos((long) (mean.toNanos() * (0.5 + random.nextDouble())));
  }
}
