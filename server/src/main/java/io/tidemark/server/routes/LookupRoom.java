package io.tidemark.server.routes;

import io.tidemark.core.Failures;
import io.tidemark.core.HeapShare;
import io.tidemark.node.http.ApiException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Runs the lookups of keys' pasts, of all tables together. Each has a thread of its own, as its
 * length depends on the data, and a virtual thread that computes holds up every request.
 */
final class LookupRoom {
  /** The key's part of the log, and the entries that it gives. */
  private static final long HEAP_BYTES_A_LOOKUP = 56 << 20;

  static final LookupRoom OF_THIS_PROCESS =
      new LookupRoom(
          Math.clamp(
              HeapShare.BUILDS.bytes() / 2 / HEAP_BYTES_A_LOOKUP,
              1,
              Math.max(2, Runtime.getRuntime().availableProcessors() / 2)),
          Duration.ofSeconds(10));

  private final Semaphore places;
  private final Duration patience;

  LookupRoom(int places, Duration patience) {
    this.places = new Semaphore(places, /* fair= */ true);
    this.patience = patience;
  }

  /** Blocks until the lookup has ended. Throws a 429 if its turn does not come soon. */
  void run(Runnable lookup) {
    try {
      if (!places.tryAcquire(patience.toNanos(), TimeUnit.NANOSECONDS)) {
        throw ApiException.busy("this origin is looking up as many keys' pasts as it has room for");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw ApiException.unavailable("this origin is stopping");
    }
    try {
      Failures.join(
          CompletableFuture.runAsync(lookup, Thread.ofPlatform().name("lookup").daemon()::start));
    } finally {
      places.release();
    }
  }
}
