package io.tidemark.node;

import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidemark.core.Health;
import io.tidemark.core.Problem;
import io.tidemark.node.http.Response;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Map;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;

/**
 * A node's Prometheus metrics. Names are given without the prefix {@code tidemark_}. Values are
 * read on a request's thread when scraped.
 */
public final class Metrics {
  private static final String PREFIX = "tidemark_";

  private final PrometheusRegistry registry = new PrometheusRegistry();

  /** NaN means unknown. */
  public void gauge(String name, String help, DoubleSupplier value) {
    GaugeWithCallback.builder()
        .name(PREFIX + name)
        .help(help)
        .callback(to -> to.call(value.getAsDouble()))
        .register(registry);
  }

  /** A count since the process started. The name ends in {@code _total}. */
  public void counter(String name, String help, DoubleSupplier value) {
    CounterWithCallback.builder()
        .name(PREFIX + name)
        .help(help)
        .callback(to -> to.call(value.getAsDouble()))
        .register(registry);
  }

  /** What a relay or a sidecar finds wrong with itself. */
  public void problems(Supplier<Health> health) {
    gauge("problems", "How many problems this node reports.", () -> health.get().problems().size());
    gauge(
        "disk_problem",
        "1 while the disk is full or broken.",
        () -> health.get().has(Problem.Kind.DISK) ? 1 : 0);
  }

  /** The chunk traffic, which every role counts. */
  public void bulkBytes(DoubleSupplier sent, DoubleSupplier received) {
    counter("bulk_sent_bytes_total", "Chunk bytes sent.", sent);
    counter("bulk_received_bytes_total", "Chunk bytes received.", received);
  }

  /** One series for each entry, whose key is the label's value and may be any text. */
  public void gauge(
      String name, String help, String label, Supplier<Map<String, ? extends Number>> values) {
    GaugeWithCallback.builder()
        .name(PREFIX + name)
        .help(help)
        .labelNames(label)
        .callback(to -> values.get().forEach((key, value) -> to.call(value.doubleValue(), key)))
        .register(registry);
  }

  /** The answer to {@code GET /metrics}. */
  public Response scrape() throws IOException {
    var text = new ByteArrayOutputStream();
    PrometheusTextFormatWriter.create().write(text, registry.scrape());
    return Response.of(PrometheusTextFormatWriter.CONTENT_TYPE, text.toByteArray());
  }
}
