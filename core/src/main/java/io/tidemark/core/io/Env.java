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
 * @param network whose callbacks run on the loop
 * @param random for use on the loop alone
 */
public record Env(
    Clock clock, Loop loop, Executor workers, Network network, RandomGenerator random) {
  /** Runs the work on a worker, and completes the future on the loop. */
  public <T> CompletableFuture<T> offload(Callable<T> work) {
    var result = new CompletableFuture<T>();
    workers.execute(() -> {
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
