package io.tidemark.server.routes;

import io.tidemark.node.Metrics;
import io.tidemark.node.Timings;
import io.tidemark.node.http.ApiException;
import io.tidemark.node.http.Response;
import io.tidemark.origin.ledger.Outcome;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** How long the writes that come to this origin take, and why some are not saved. */
final class WriteMetrics {
  /** The codes with which a write is refused before it is proposed. */
  private static final List<String> OF_THE_DOOR =
      List.of(
          "ambiguous_name",
          "bad_change",
          "bad_request",
          "forbidden",
          "internal",
          "seeding",
          "too_large",
          "unavailable",
          "wrong_log");

  private final Timings saved = new Timings();
  private final Map<String, Long> refusals = new ConcurrentHashMap<>();

  void register(Metrics metrics) {
    // Prometheus sees no rise in a series' first sample.
    Stream.concat(
            Stream.of(Outcome.Reason.values()).map(Outcome.Reason::code), OF_THE_DOOR.stream())
        .forEach(code -> refusals.putIfAbsent(code, 0L));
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
