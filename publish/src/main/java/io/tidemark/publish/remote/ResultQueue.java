package io.tidemark.publish.remote;

import io.tidemark.publish.work.Job;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Passes results from the threads that make them to the one that takes them, and holds only a few.
 */
final class ResultQueue<R> {
  private static final int HELD = 4;
  private static final long WAIT_MILLIS = 100;

  /** Empty only to wake the taker. */
  private final BlockingQueue<Optional<R>> queue = new ArrayBlockingQueue<>(HELD);

  private volatile CompletableFuture<?> end = new CompletableFuture<>();

  /** No more come once this has completed. */
  void endWith(CompletableFuture<?> work) {
    end = work;
    work.whenComplete((_, _) -> queue.offer(Optional.empty()));
  }

  /** Waits for room, until the job is stopped. */
  void put(R result, Job job) {
    try {
      while (!queue.offer(Optional.of(result), WAIT_MILLIS, TimeUnit.MILLISECONDS)) {
        job.check();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CompletionException(e);
    }
  }

  /** Takes one if it comes in time. False once all are taken; or it throws what the work threw. */
  boolean take(Duration patience, Consumer<R> taker) {
    if (end.isCompletedExceptionally() || (end.isDone() && queue.isEmpty())) {
      new Job().awaitWork(end);
      return false;
    }
    try {
      Optional.ofNullable(queue.poll(patience.toMillis(), TimeUnit.MILLISECONDS))
          .flatMap(next -> next)
          .ifPresent(taker);
      return true;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CompletionException(e);
    }
  }
}
