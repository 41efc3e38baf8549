package io.tidemark.transfer.upload;

import io.tidemark.core.Groups;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends an upload's slices with only as many under way as keep the link busy. TCP alone would fill
 * the queue in front of the origin until packets are lost, and Raft and the stream share that
 * queue. Safe on any thread.
 */
final class SliceSender implements AutoCloseable {
  private static final int FEWEST = 3;
  private static final int MAX = 32;

  /** Lets the readers go on while the link is busy, and the link while they fill their blocks. */
  private static final int WAITING_BYTES = 32 << 20;

  /** An answer later than twice the quickest and this much has waited in a queue. */
  private static final long SLACK_NANOS = Duration.ofMillis(6).toNanos();

  private final Consumer<byte[]> sender;
  private final LongSupplier clock;
  private final long mostWaitingBytes;
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition changed = lock.newCondition();
  private final ArrayDeque<byte[]> waiting = new ArrayDeque<>();
  private long waitingBytes;
  private int underWay;
  private double window = FEWEST;
  private long quickestNanos = Long.MAX_VALUE;
  private @Nullable RuntimeException failure;

  /** {@code sender} returns once the origin has the slice. */
  SliceSender(Consumer<byte[]> sender, LongSupplier clock) {
    this(sender, clock, Groups.ALL);
  }

  /** For one of several, which takes these groups. */
  SliceSender(Consumer<byte[]> sender, LongSupplier clock, Groups groups) {
    mostWaitingBytes = groups.shareOf(WAITING_BYTES);
    this.sender = sender;
    this.clock = clock;
  }

  /** Queues a slice, waiting for room. Throws what an earlier slice failed with. */
  void add(byte[] slice) {
    lock.lock();
    try {
      awaitWhile(() -> waitingBytes >= mostWaitingBytes);
      waiting.add(slice);
      waitingBytes += slice.length;
      startMore();
    } finally {
      lock.unlock();
    }
  }

  /** Waits until the origin has every slice. */
  void drain() {
    lock.lock();
    try {
      awaitWhile(() -> underWay > 0);
    } finally {
      lock.unlock();
    }
  }

  private void awaitWhile(BooleanSupplier condition) {
    while (failure == null && condition.getAsBoolean()) {
      changed.awaitUninterruptibly();
    }
    if (failure != null) {
      throw failure;
    }
  }

  private void startMore() {
    while (failure == null && underWay < (int) window && !waiting.isEmpty()) {
      byte[] slice = waiting.remove();
      waitingBytes -= slice.length;
      underWay++;
      Thread.startVirtualThread(() -> send(slice));
    }
    changed.signalAll();
  }

  private void send(byte[] slice) {
    long start = clock.getAsLong();
    try {
      sender.accept(slice);
      answered(clock.getAsLong() - start);
    } catch (RuntimeException e) {
      fail(e);
    } catch (Error e) {
      fail(new CompletionException(e));
    }
  }

  /** The window moves by one slice for each window's worth of answers. */
  private void answered(long nanos) {
    lock.lock();
    try {
      quickestNanos = Math.min(quickestNanos, nanos);
      if (nanos > 2 * quickestNanos + SLACK_NANOS) {
        window = Math.max(FEWEST, window - 1 / window);
      } else if (!waiting.isEmpty()) {
        window = Math.min(MAX, window + 1 / window);
      }
      underWay--;
      startMore();
    } finally {
      lock.unlock();
    }
  }

  private void fail(RuntimeException cause) {
    lock.lock();
    try {
      failure = failure == null ? cause : failure;
      changed.signalAll();
    } finally {
      lock.unlock();
    }
  }

  /** Sends no more, and fails whoever waits. */
  @Override
  public void close() {
    fail(new CancellationException());
  }
}
