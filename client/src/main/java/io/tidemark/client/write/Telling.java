package io.tidemark.client.write;

import io.tidemark.client.Saved;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * Completes the futures of one request in order, on one thread. While callbacks hold that up, the
 * threads are doubled, so that no future waits long for another's. A step that fails goes on where
 * it stopped when it is run again.
 */
final class Telling {
  /** A future whose thread has not come by then is completed without one. */
  private static final long THREAD_WAIT_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long PAUSE_NANOS = Duration.ofMillis(10).toNanos();

  /** The threads are too few if the rest would take more than this many pauses at their pace. */
  private static final int PAUSES_LEFT = 10;

  final Flight flight;
  private final List<Pending> writes;
  private final Flight.Outcome[] outcomes;
  private final AtomicInteger claimed = new AtomicInteger();
  private final CountDownLatch left;
  private final long sinceNanos = System.nanoTime();
  private int noted;
  private int started;
  private int wanted = 1;
  private int claimedAtLook;
  private long lookedNanos = sinceNanos;

  Telling(Flight flight, Flight.Outcome[] outcomes) {
    this.flight = flight;
    this.writes = flight.writes;
    this.outcomes = outcomes;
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
    long now = System.nanoTime();
    int done = claimed.get();
    if (now - lookedNanos >= PAUSE_NANOS) {
      int rest = outcomes.length - done;
      if (rest > (long) PAUSES_LEFT * (done - claimedAtLook)) {
        wanted = started + Math.clamp(started, 1, rest);
      }
      claimedAtLook = done;
      lookedNanos = now;
    }
    try {
      for (; started < wanted; started++) {
        threads.execute(this::work);
      }
    } catch (RuntimeException | Error e) {
      // The host is out of threads or of heap, perhaps only for a moment.
    }
    tellIfOverdue();
  }

  private void work() {
    while (tellNext()) {
      Thread.interrupted();
    }
  }

  private void tellIfOverdue() {
    while (System.nanoTime() - sinceNanos > THREAD_WAIT_NANOS && tellNext()) {}
  }

  /** Returns false if every future has been taken up. */
  private boolean tellNext() {
    int part;
    do {
      part = claimed.get();
      if (part == outcomes.length) {
        return false;
      }
    } while (!claimed.compareAndSet(part, part + 1));
    while (!complete(writes.get(part).result(), outcomes[part])) {
      LockSupport.parkNanos(PAUSE_NANOS);
    }
    left.countDown();
    return true;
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
