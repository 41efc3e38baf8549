package io.tidemark.client.write;

import io.tidemark.api.write.Submission;
import io.tidemark.core.io.BatchPacer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * The writes that wait to be sent, in order, with a bound on all that are not yet answered. After a
 * quiet spell they leave at once, and so do those of a caller that awaits each answer. Otherwise
 * small requests are spaced out.
 *
 * <p>Each change takes its memory first, so it happens whole or not at all. An {@code ArrayDeque}
 * that cannot grow would lose all that it holds.
 */
@SuppressWarnings("JdkObsolete")
final class Outbox {
  private static final int REQUEST_BYTES = 256 << 10;

  /** Enough to keep the leader busy. More would only be more to resend after a fault. */
  static final int MAX_IN_FLIGHT = 8;

  private static final int MAX_LATE_WAITS = 5;

  /**
   * The usual time between requests under load. It is a little over the leader's beat, so a lone
   * writer's changes wait here and nowhere else: see journal/waiting-under-load.md.
   */
  static final Duration GAP = Duration.ofMillis(5);

  /** How many requests need not wait after a quiet spell. */
  static final int BURST = 6;

  /**
   * With each request in flight past these, the gap doubles. So the few that may be in flight span
   * an election, and old writes do not wait for a second round behind it.
   */
  private static final int USUAL_IN_FLIGHT = 3;

  private final long capacityBytes;
  private final long spanNanos;
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition hasRoom = lock.newCondition();
  private final Condition hasWrites = lock.newCondition();
  private final Queue<Thread> blocked = new LinkedList<>();
  private final List<Flight> inFlight = new CopyOnWriteArrayList<>();
  private Queue<Pending> queue = new LinkedList<>();
  private long heldBytes;
  private long queuedBytes;
  private final LongSupplier clock;
  private final LongSupplier paceClock;
  private final BatchPacer pace;
  private volatile int askedMillis;
  private long takenNanos;

  /** How many more requests are paced, unless two writes overlap again. */
  private int pacedRequests;

  private boolean closed;

  /**
   * @param spanNanos how far apart the deadlines in one request may be, which is tried until the
   *     last of them
   * @param clock that of the deadlines, which may stand still
   * @param paceClock one that never does
   */
  Outbox(long capacityBytes, long spanNanos, LongSupplier clock, LongSupplier paceClock) {
    this.paceClock = paceClock;
    this.pace = new BatchPacer(GAP, BURST, paceClock.getAsLong());
    this.clock = clock;
    this.spanNanos = spanNanos;
    this.capacityBytes = capacityBytes;
  }

  /**
   * Waits for room until the write's deadline, and says whether it was taken. Callers take turns,
   * so no write waits behind one with a later deadline, and small ones do not starve a large one.
   */
  boolean put(Pending write) throws InterruptedException {
    lock.lock();
    try {
      if ((!blocked.isEmpty() || !fits(write)) && !awaitTurn(write)) {
        return false;
      }
      if (closed) {
        throw new IllegalStateException("the writer is closed");
      }
      queue.add(write);
      pace.onWrite(paceClock.getAsLong());
      if (heldBytes > 0) {
        pacedRequests = BURST;
      }
      heldBytes += write.bytes();
      queuedBytes += write.bytes();
      if (queue.size() == 1 || queuedBytes >= REQUEST_BYTES) {
        hasWrites.signal();
      }
      return true;
    } finally {
      lock.unlock();
    }
  }

  /** See {@link BatchPacer#suit}. It counts from the next request. Takes no memory. */
  void suit(int millis) {
    askedMillis = millis;
  }

  /** The time by which its writes are due. */
  long nanos() {
    return clock.getAsLong();
  }

  private boolean fits(Pending write) {
    return heldBytes == 0 || heldBytes + write.bytes() <= capacityBytes;
  }

  private boolean awaitTurn(Pending write) throws InterruptedException {
    Thread caller = Thread.currentThread();
    blocked.add(caller);
    try {
      while (!closed && !(caller.equals(blocked.peek()) && fits(write))) {
        long leftNanos = write.deadlineNanos() - clock.getAsLong();
        if (leftNanos <= 0) {
          return false;
        }
        var _ = hasRoom.awaitNanos(leftNanos);
      }
      return true;
    } finally {
      blocked.remove(caller);
      hasRoom.signalAll();
    }
  }

  /** Waits for a request to be due, or to have expired. Returns false once closed and drained. */
  boolean awaitWork() {
    lock.lock();
    try {
      for (long nanos; (nanos = nanosUntilDue()) > 0; ) {
        if (closed && heldBytes == 0) {
          return false;
        }
        try {
          hasWrites.awaitNanos(nanos);
        } catch (InterruptedException e) {
          // The writer's own thread ends only once it is closed and drained.
        }
      }
      return true;
    } finally {
      lock.unlock();
    }
  }

  /** Zero or less if a request is due. */
  long nanosUntilDue() {
    if (inFlight.stream().anyMatch(Flight::expired)) {
      return 0;
    }
    if (queue.isEmpty() || inFlight.size() == MAX_IN_FLIGHT) {
      return Long.MAX_VALUE;
    }
    if (pacedRequests == 0 || queuedBytes >= REQUEST_BYTES) {
      return 0;
    }
    long now = paceClock.getAsLong();
    int extra = inFlight.size() - USUAL_IN_FLIGHT;
    return extra > 0 ? takenNanos + (GAP.toNanos() << extra) - now : pace.waitNanos(now);
  }

  /** As many writes as fit in one request, once {@link #awaitWork} has found one due. */
  Flight take() {
    lock.lock();
    try {
      var taken = new ArrayList<Pending>();
      long bytes = 0;
      for (Pending write : queue) {
        if (!taken.isEmpty()
            && (bytes + write.bytes() > REQUEST_BYTES
                || write.deadlineNanos() - taken.getFirst().deadlineNanos() > spanNanos
                || taken.size() == Submission.MAX_PARTS)) {
          break;
        }
        taken.add(write);
        bytes += write.bytes();
      }
      var flight = new Flight(taken);
      inFlight.add(flight);
      for (int i = 0; i < taken.size(); i++) {
        queue.remove();
      }
      queuedBytes -= bytes;
      takenNanos = paceClock.getAsLong();
      pace.suit(askedMillis);
      pace.onSent(takenNanos);
      pacedRequests = Math.max(0, pacedRequests - 1);
      return flight;
    } finally {
      lock.unlock();
    }
  }

  /** In the order of their sending. */
  List<Flight> inFlight() {
    return inFlight;
  }

  /** Waits until only expired requests are in flight, and puts their writes back at the front. */
  void takeBackExpired() {
    lock.lock();
    try {
      while (!inFlight.stream().allMatch(Flight::expired)) {
        hasRoom.awaitUninterruptibly();
      }
      var all = new LinkedList<Pending>();
      inFlight.forEach(flight -> all.addAll(flight.writes));
      all.addAll(queue);
      inFlight.clear();
      queue = all;
      queuedBytes = heldBytes;
    } finally {
      lock.unlock();
    }
  }

  /** Frees the room of a request that has its answer, unless that has been done. */
  void release(Flight flight) {
    change(() -> {
      if (inFlight.remove(flight)) {
        heldBytes -= flight.bytes;
      }
    });
  }

  /**
   * Waits, even if interrupted, until no write with this deadline or an earlier one is left.
   *
   * @return false if some are left long after it
   */
  boolean awaitAnswers(long deadlineNanos) {
    boolean interrupted = false;
    lock.lock();
    try {
      // Late waits are counted, so that a pause of the process is not taken for a loss.
      int lateWaits = 0;
      while (Stream.concat(queue.stream(), inFlight.stream().flatMap(each -> each.writes.stream()))
          .anyMatch(write -> write.deadlineNanos() - deadlineNanos <= 0)) {
        try {
          if (!hasRoom.await(1, TimeUnit.SECONDS)
              && clock.getAsLong() - deadlineNanos > 0
              && ++lateWaits == MAX_LATE_WAITS) {
            return false;
          }
        } catch (InterruptedException e) {
          interrupted = true;
        }
      }
      return true;
    } finally {
      lock.unlock();
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  /** Whether it is closed, and every write has left it with an answer. */
  boolean isFinished() {
    lock.lock();
    try {
      return closed && heldBytes == 0;
    } finally {
      lock.unlock();
    }
  }

  /** Has those who wait look again, as a request has expired. */
  void wake() {
    change(hasWrites::signal);
  }

  void close() {
    change(() -> closed = true);
  }

  private void change(Runnable change) {
    lock.lock();
    try {
      change.run();
      hasRoom.signalAll();
      if (closed || !queue.isEmpty()) {
        hasWrites.signal();
      }
    } finally {
      lock.unlock();
    }
  }
}
