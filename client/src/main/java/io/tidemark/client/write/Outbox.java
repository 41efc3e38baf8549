package io.tidemark.client.write;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;

/** The writes that wait to be sent, in order, with a bound on all that are not yet answered. */
final class Outbox {
  private static final int REQUEST_BYTES = 256 << 10;

  private final long capacityBytes;
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition hasRoom = lock.newCondition();
  private final Condition hasWrites = lock.newCondition();
  private final ArrayDeque<Pending> queue = new ArrayDeque<>();
  private long heldBytes;
  private boolean woken;
  private boolean closed;

  Outbox(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Waits for room until the write's deadline, and says whether it was taken. */
  boolean put(Pending write) throws InterruptedException {
    lock.lock();
    try {
      while (!closed && heldBytes > 0 && heldBytes + write.bytes() > capacityBytes) {
        if (hasRoom.awaitNanos(write.deadlineNanos() - System.nanoTime()) <= 0) {
          return false;
        }
      }
      if (closed) {
        throw new IllegalStateException("the writer is closed");
      }
      heldBytes += write.bytes();
      queue.add(write);
      hasWrites.signal();
      return true;
    } finally {
      lock.unlock();
    }
  }

  /** Waits for writes or a {@link #wake}. Returns false once closed with every write answered. */
  boolean awaitWork() {
    lock.lock();
    try {
      while (queue.isEmpty() && !woken) {
        if (closed && heldBytes == 0) {
          return false;
        }
        hasWrites.awaitUninterruptibly();
      }
      woken = false;
      return true;
    } finally {
      lock.unlock();
    }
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
                  && taken.size() < Submission.MAX_PARTS))) {
        taken.add(queue.remove());
        bytes += taken.getLast().bytes();
      }
      return taken;
    } finally {
      lock.unlock();
    }
  }

  /** Puts writes that were taken back at the front. */
  void putBack(List<Pending> writes) {
    change(() -> writes.reversed().forEach(queue::addFirst));
  }

  /** Frees the room of writes that have their answer. */
  void release(List<Pending> writes) {
    long bytes = writes.stream().mapToLong(Pending::bytes).sum();
    change(() -> heldBytes -= bytes);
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
      hasWrites.signal();
    } finally {
      lock.unlock();
    }
  }
}
