package io.tidemark.client.write;

import io.tidemark.api.write.Submission;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;

/**
 * The writes that wait to be sent, in order, with a bound on all that are not yet answered. They
 * leave at once if nothing is in flight. Otherwise small requests are spaced out.
 */
final class Outbox {
  private static final int REQUEST_BYTES = 256 << 10;

  /**
   * Half of the leader's beat. More requests would each wake the leader, only to wait there: see
   * journal/writer-lines.md.
   */
  private static final long GAP_NANOS = 2_500_000;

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
  private final ArrayDeque<Pending> queue = new ArrayDeque<>();
  private final ArrayDeque<Thread> blocked = new ArrayDeque<>();
  private final Set<List<Pending>> inFlight = Collections.newSetFromMap(new IdentityHashMap<>());
  private long heldBytes;
  private long queuedBytes;
  private long takenNanos;
  private boolean woken;
  private boolean closed;

  /**
   * @param spanNanos how far apart the deadlines in one request may be, which is tried until the
   *     last of them
   */
  Outbox(long capacityBytes, long spanNanos) {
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
      heldBytes += write.bytes();
      queuedBytes += write.bytes();
      queue.add(write);
      if (queue.size() == 1 || queuedBytes >= REQUEST_BYTES) {
        hasWrites.signal();
      }
      return true;
    } finally {
      lock.unlock();
    }
  }

  private boolean fits(Pending write) {
    return heldBytes == 0 || heldBytes + write.bytes() <= capacityBytes;
  }

  private boolean awaitTurn(Pending write) throws InterruptedException {
    Thread caller = Thread.currentThread();
    blocked.add(caller);
    try {
      while (!closed && !(caller.equals(blocked.peek()) && fits(write))) {
        if (hasRoom.awaitNanos(write.deadlineNanos() - System.nanoTime()) <= 0) {
          return false;
        }
      }
      return true;
    } finally {
      blocked.remove(caller);
      hasRoom.signalAll();
    }
  }

  /** Waits for a request to be due, or a {@link #wake}. Returns false once closed and drained. */
  boolean awaitWork() {
    lock.lock();
    try {
      for (long nanos; !woken && (nanos = nanosUntilDue()) > 0; ) {
        if (closed && heldBytes == 0) {
          return false;
        }
        try {
          hasWrites.awaitNanos(nanos);
        } catch (InterruptedException e) {
          // The writer's own thread ends only once it is closed and drained.
        }
      }
      woken = false;
      return true;
    } finally {
      lock.unlock();
    }
  }

  private long nanosUntilDue() {
    if (queue.isEmpty()) {
      return Long.MAX_VALUE;
    }
    if (inFlight.isEmpty() || queuedBytes >= REQUEST_BYTES) {
      return 0;
    }
    int extra = inFlight.size() - USUAL_IN_FLIGHT;
    return takenNanos + (extra > 0 ? GAP_NANOS << (extra + 1) : GAP_NANOS) - System.nanoTime();
  }

  /** As many writes as fit in one request. */
  List<Pending> take() {
    lock.lock();
    try {
      var taken = new ArrayList<Pending>();
      long bytes = 0;
      while (!queue.isEmpty()
          && (taken.isEmpty()
              || (bytes + queue.getFirst().bytes() <= REQUEST_BYTES
                  && queue.getFirst().deadlineNanos() - taken.getFirst().deadlineNanos()
                      <= spanNanos
                  && taken.size() < Submission.MAX_PARTS))) {
        taken.add(queue.remove());
        bytes += taken.getLast().bytes();
      }
      queuedBytes -= bytes;
      if (!taken.isEmpty()) {
        inFlight.add(taken);
        takenNanos = System.nanoTime();
      }
      return taken;
    } finally {
      lock.unlock();
    }
  }

  /** Puts the writes of one {@link #take} back at the front. */
  void putBack(List<Pending> writes) {
    change(() -> {
      writes.reversed().forEach(queue::addFirst);
      queuedBytes += bytes(writes);
      inFlight.remove(writes);
    });
  }

  /** Frees the room of a request that has its answer. */
  void release(List<Pending> writes) {
    long bytes = bytes(writes);
    change(() -> {
      heldBytes -= bytes;
      inFlight.remove(writes);
    });
  }

  private static long bytes(List<Pending> writes) {
    return writes.stream().mapToLong(Pending::bytes).sum();
  }

  /** Waits, even if interrupted, until no write with this deadline or an earlier one is left. */
  void awaitAnswers(long deadlineNanos) {
    lock.lock();
    try {
      while (Stream.concat(queue.stream(), inFlight.stream().flatMap(List::stream))
          .anyMatch(write -> write.deadlineNanos() - deadlineNanos <= 0)) {
        hasRoom.awaitUninterruptibly();
      }
    } finally {
      lock.unlock();
    }
  }

  void wake() {
    change(() -> woken = true);
  }

  void close() {
    change(() -> closed = true);
  }

  private void change(Runnable change) {
    lock.lock();
    try {
      change.run();
      hasRoom.signalAll();
      if (woken || closed || !queue.isEmpty()) {
        hasWrites.signal();
      }
    } finally {
      lock.unlock();
    }
  }
}
