package io.tidemark.sidecar;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Counts the open watches of all a sidecar's tables, and ends them before its port closes. */
final class WatchPlaces implements AutoCloseable {
  /** How long a client that has stopped reading may hold up a stop. */
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private final Semaphore free = new Semaphore(HttpWatch.LIMIT);
  private volatile boolean closed;

  /** False if all are taken. */
  boolean take() {
    return free.tryAcquire();
  }

  void giveBack() {
    free.release();
  }

  void requireOpen() {
    if (closed) {
      throw new IllegalStateException("the subscriber is stopping");
    }
  }

  /** Waits until each watch has sent its last line. */
  @Override
  public void close() {
    closed = true;
    try {
      if (free.tryAcquire(HttpWatch.LIMIT, PATIENCE.toMillis(), TimeUnit.MILLISECONDS)) {
        free.release(HttpWatch.LIMIT);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
