package io.tidemark.server.routes;

import io.tidemark.node.Metrics;
import io.tidemark.node.Timings;
import io.tidemark.node.http.ApiException;
import io.tidemark.node.http.Response;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** How long the writes that come to this origin take, and why some are not saved. */
final class WriteMetrics {
  private final Timings saved = new Timings();
  private final Map<String, Long> refusals = new ConcurrentHashMap<>();

  void register(Metrics metrics) {
    metrics.histogram("write_seconds", "From a write's last byte until it is saved.", saved);
    metrics.counter(
        "write_refusals_total",
        "Writes that were answered with an error.",
        "error",
        () -> refusals);
  }

  CompletableFuture<Response> measure(Supplier<CompletableFuture<Response>> write) {
    long began = System.nanoTime();
    try {
      return write
          .get()
          .whenComplete((_, failure) -> {
            if (failure == null) {
              saved.add(System.nanoTime() - began);
            } else {
              count(failure);
            }
          });
    } catch (RuntimeException e) {
      count(e);
      throw e;
    }
  }

  private void count(Throwable failure) {
    refusals.merge(ApiException.of(failure).code(), 1L, Long::sum);
  }
}
