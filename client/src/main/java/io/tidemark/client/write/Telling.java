package io.tidemark.client.write;

import io.tidemark.client.Saved;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.locks.LockSupport;

/**
 * Completes the futures of one request, each on a thread of its own, so that its callbacks hold up
 * no other. A step that fails goes on where it stopped when it is run again.
 */
final class Telling {
  /** A future whose thread has not come by then is completed without one. */
  private static final long THREAD_WAIT_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long PAUSE_NANOS = Duration.ofMillis(10).toNanos();

  final Flight flight;
  private final List<Pending> writes;
  private final Flight.Outcome[] outcomes;
  private final AtomicIntegerArray claimed;
  private final CountDownLatch left;
  private final long sinceNanos = System.nanoTime();
  private int noted;
  private int started;

  Telling(Flight flight, Flight.Outcome[] outcomes) {
    this.flight = flight;
    this.writes = flight.writes;
    this.outcomes = outcomes;
    claimed = new AtomicIntegerArray(outcomes.length);
    left = new CountDownLatch(outcomes.length);
  }

  void noteFailures() {
    for (; noted < outcomes.length; noted++) {
      RuntimeException failure = outcomes[noted].failure();
      if (failure != null) {
        writes.get(noted).result().willFail(failure);
      }
    }
  }

  void advance(Executor threads) {
    try {
      for (; started < outcomes.length; started++) {
        int part = started;
        threads.execute(() -> tell(part));
      }
    } catch (RuntimeException | Error e) {
      // The host is out of threads or of heap, perhaps only for a moment.
    }
    tellIfOverdue();
  }

  private void tellIfOverdue() {
    if (System.nanoTime() - sinceNanos > THREAD_WAIT_NANOS) {
      for (int part = 0; part < outcomes.length; part++) {
        tell(part);
      }
    }
  }

  private void tell(int part) {
    if (claimed.compareAndSet(part, 0, 1)) {
      while (!complete(writes.get(part).result(), outcomes[part])) {
        LockSupport.parkNanos(PAUSE_NANOS);
      }
      left.countDown();
    }
  }

  /** A second try also runs the callbacks that the first did not reach. */
  private static boolean complete(Answer<Saved> future, Flight.Outcome outcome) {
    try {
      RuntimeException failure = outcome.failure();
      if (failure == null) {
        future.complete(outcome.saved());
      } else {
        future.completeExceptionally(failure);
      }
      return true;
    } catch (OutOfMemoryError e) {
      return false;
    }
  }

  boolean isOver() {
    return left.getCount() == 0;
  }

  /**
   * Waits for the futures, and until the limit for their callbacks.
   *
   * @return whether the thread was interrupted meanwhile
   */
  boolean await(long limitNanos) {
    boolean interrupted = false;
    while (!isOver()
        && (System.nanoTime() - limitNanos < 0
            || !writes.stream().allMatch(write -> write.result().isDone()))) {
      // This may be the thread that would have done so.
      tellIfOverdue();
      try {
        var _ = left.await(10, TimeUnit.MILLISECONDS);
      } catch (InterruptedException e) {
        interrupted = true;
      }
    }
    return interrupted;
  }
}
