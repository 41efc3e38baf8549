package io.tidemark.client.watch;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one state of a table, and then each row that changes, before and after: by a write, a
 * build, a rollback, a repair, an erasure or a deadline.
 *
 * {@snippet :
 * try (Watch watch = campaigns.watch("campaign:")) {
 *   while (true) {
 *     switch (watch.take()) {
 *       case WatchEvent.Reset _ -> index.clear();
 *       case WatchEvent.Changed row -> index.update(row.keyText(), row.before(), row.after());
 *       case WatchEvent.Synced state -> index.publish(state);
 *       case WatchEvent.Paused _ -> {}
 *     }
 *   }
 * }
 * }
 *
 * <p>It has no thread: its work is done by whoever asks for events, one thread at a time. Its first
 * state is pinned when the first is asked for. Any thread may close it.
 *
 * <p>A watcher that is slow holds up nobody. Once the changes that wait for it have used up
 * {@linkplain WatchOptions#memoryBytes(long) their memory}, or it has taken no event for a minute
 * while some wait, they are dropped and it gets a {@link WatchEvent.Reset}.
 */
public final class Watch implements AutoCloseable {
  /** Nothing signals a deadline or a reloaded table, so a wait looks again this often. */
  private static final long LOOK_NANOS = Duration.ofMillis(100).toNanos();

  private static final long YIELD_NANOS = Duration.ofMillis(1).toNanos();

  private final TapReader reader;
  private volatile @Nullable Thread waiter;
  private volatile boolean closed;

  /** See {@code Subscriber.watch}. */
  public Watch(WatchSource source, WatchOptions options) {
    reader = new TapReader(source, options, () -> LockSupport.unpark(waiter));
  }

  /**
   * Waits for the next event.
   *
   * @throws io.tidemark.store.NotHeldException if the table has been dropped: forget its rows
   * @throws IllegalStateException if the watch or its subscriber is closed
   */
  public WatchEvent take() throws InterruptedException {
    while (true) {
      WatchEvent event = poll(Duration.ofDays(1));
      if (event != null) {
        return event;
      }
    }
  }

  /** As {@link #take}, but gives null once the time has passed. */
  @SuppressWarnings("ThreadPriorityCheck") // A virtual thread would keep others off its carrier.
  public @Nullable WatchEvent poll(Duration timeout) throws InterruptedException {
    requireOpen();
    if (!reader.events.isEmpty()) {
      return reader.events.remove();
    }
    long startNanos = System.nanoTime();
    long yieldedNanos = startNanos;
    waiter = Thread.currentThread();
    try {
      while (!Thread.interrupted()) {
        boolean busy = advance();
        long now = System.nanoTime();
        long leftNanos = Math.max(0, TimeUnit.NANOSECONDS.convert(timeout)) - (now - startNanos);
        if (!reader.events.isEmpty() || leftNanos <= 0) {
          return reader.events.poll();
        } else if (!busy) {
          LockSupport.parkNanos(this, Math.min(leftNanos, LOOK_NANOS));
        } else if (now - yieldedNanos > YIELD_NANOS && Thread.currentThread().isVirtual()) {
          yieldedNanos = now;
          Thread.yield();
        }
      }
      throw new InterruptedException();
    } finally {
      waiter = null;
    }
  }

  /**
   * As {@link #take}, but gives null rather than wait for the table. It may first have to read much
   * of it.
   */
  public @Nullable WatchEvent poll() {
    requireOpen();
    while (reader.events.isEmpty() && advance()) {}
    return reader.events.poll();
  }

  private boolean advance() {
    boolean busy = reader.advance();
    requireOpen();
    return busy;
  }

  private void requireOpen() {
    if (closed) {
      reader.closeTap();
      throw new IllegalStateException("the watch is closed");
    }
  }

  @Override
  public void close() {
    closed = true;
    reader.closeTap();
    LockSupport.unpark(waiter);
  }
}
