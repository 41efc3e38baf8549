package io.tidemark.server.routes;

import io.tidemark.publish.upload.Received;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The rows of the last upload that was cut short, kept for a retry. Only one is kept, and only
 * until the next publish starts, so it takes no room from that. Safe on any thread.
 */
final class Interrupted {
  private static final Logger LOG = LoggerFactory.getLogger(Interrupted.class);

  private record Kept(List<String> files, Received received) {}

  private final Duration lifetime;
  private final AtomicReference<@Nullable Kept> kept = new AtomicReference<>();
  private volatile boolean closed;

  Interrupted(Duration lifetime) {
    this.lifetime = lifetime;
  }

  void keep(List<String> files, Received received) {
    var next = new Kept(files, received);
    delete(kept.getAndSet(next));
    if (closed) {
      close();
    }
    CompletableFuture.delayedExecutor(
            lifetime.toMillis(), TimeUnit.MILLISECONDS, Thread::startVirtualThread)
        .execute(() -> delete(kept.compareAndSet(next, null) ? next : null));
  }

  /** Hands the rows over if they came from files of these names, and otherwise deletes them. */
  @Nullable Received take(List<String> files) {
    Kept last = kept.getAndSet(null);
    if (last != null && last.files().equals(files)) {
      return last.received();
    }
    Thread.startVirtualThread(() -> delete(last));
    return null;
  }

  /** Keeps nothing from now on. */
  void close() {
    closed = true;
    delete(kept.getAndSet(null));
  }

  private static void delete(@Nullable Kept rows) {
    try {
      if (rows != null) {
        rows.received().close();
      }
    } catch (IOException e) {
      LOG.warn("the rows of an interrupted publish stay until a restart: {}", e.toString());
    }
  }
}
