package io.tidemark.replica;

import io.tidemark.store.Scan;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;

/** Opens a scan on the loop for a caller who may stop waiting, and so would never close it. */
final class ScanRequest {
  private ScanRequest() {}

  /**
   * If the caller has completed the future first, by a timeout or otherwise, the scan is closed.
   */
  static <T> CompletableFuture<T> of(Supplier<T> pin, Function<T, Scan> scanOf, Executor loop) {
    var handed = new CompletableFuture<T>();
    CompletableFuture.supplyAsync(pin, loop)
        .whenComplete((pinned, error) -> {
          if (error != null) {
            handed.completeExceptionally(error);
          } else if (!handed.complete(pinned)) {
            scanOf.apply(pinned).close();
          }
        });
    return handed;
  }
}
