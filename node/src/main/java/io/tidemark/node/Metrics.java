package io.tidemark.node;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.tidemark.core.Health;
import io.tidemark.core.Problem;
import io.tidemark.core.TableName;
import io.tidemark.node.http.Request;
import io.tidemark.node.http.Response;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.DoubleSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A node's Prometheus metrics. Names are given without the prefix {@code tidemark_}. Values are
 * read on a request's thread when scraped. The series of a named table have the label {@code
 * table}, and those of the default one have none, like the node's own.
 */
public final class Metrics {
  private static final String PREFIX = "tidemark_";

  private enum Kind {
    GAUGE,
    COUNTER,
    HISTOGRAM
  }

  private record Family(String name, String help, Kind kind) {}

  /** Its table is null if it is the whole node's. A value is a number, or a histogram's timings. */
  private record Source(
      Family family, @Nullable TableName table, Supplier<Map<Labels, ?>> values) {}

  private final List<Source> sources;
  private final @Nullable TableName table;

  public Metrics() {
    this(new CopyOnWriteArrayList<>(), null);
  }

  private Metrics(List<Source> sources, @Nullable TableName table) {
    this.sources = sources;
    this.table = table;
  }

  /** Where a table's metrics are added, in the place of any that its name had. */
  public Metrics table(TableName name) {
    remove(name);
    return new Metrics(sources, name);
  }

  public void remove(TableName name) {
    sources.removeIf(source -> name.equals(source.table));
  }

  /** NaN means unknown. */
  public void gauge(String name, String help, DoubleSupplier value) {
    add(new Family(name, help, Kind.GAUGE), () -> Map.of(Labels.EMPTY, value.getAsDouble()));
  }

  /** A count since the process started. The name ends in {@code _total}. */
  public void counter(String name, String help, DoubleSupplier value) {
    add(new Family(name, help, Kind.COUNTER), () -> Map.of(Labels.EMPTY, value.getAsDouble()));
  }

  private void add(Family family, Supplier<Map<Labels, ?>> values) {
    sources.add(new Source(family, table, values));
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
    add(new Family(name, help, Kind.GAUGE), () -> labelled(label, values.get()));
  }

  /** The same for counts. */
  public void counter(
      String name, String help, String label, Supplier<Map<String, ? extends Number>> values) {
    add(new Family(name, help, Kind.COUNTER), () -> labelled(label, values.get()));
  }

  public void histogram(String name, String help, Timings timings) {
    add(new Family(name, help, Kind.HISTOGRAM), () -> Map.of(Labels.EMPTY, timings));
  }

  private static Map<Labels, ?> labelled(String label, Map<String, ? extends Number> values) {
    return values.entrySet().stream()
        .collect(Collectors.toMap(each -> Labels.of(label, each.getKey()), Map.Entry::getValue));
  }

  public Response scrape() throws IOException {
    return scrape(_ -> true);
  }

  /** The answer to {@code GET /metrics}, with the tables that its caller may see. */
  public Response scrape(Request request) throws IOException {
    return scrape(request::mayUse);
  }

  private Response scrape(Predicate<TableName> visible) throws IOException {
    var families = new HashMap<Family, Map<Labels, Object>>();
    for (Source source : sources) {
      TableName of = source.table;
      if (of == null || visible.test(of)) {
        Map<Labels, Object> series = families.computeIfAbsent(source.family, _ -> new HashMap<>());
        source
            .values
            .get()
            .forEach((labels, value) ->
                series.put(
                    of == null || of.isDefault() ? labels : labels.add("table", of.value()),
                    value));
      }
    }
    var snapshots = MetricSnapshots.builder();
    families.forEach((family, series) -> snapshots.metricSnapshot(snapshot(family, series)));
    var text = new ByteArrayOutputStream();
    PrometheusTextFormatWriter.create().write(text, snapshots.build());
    return Response.of(PrometheusTextFormatWriter.CONTENT_TYPE, text.toByteArray());
  }

  private static MetricSnapshot snapshot(Family family, Map<Labels, Object> series) {
    String name = PREFIX + family.name;
    return switch (family.kind) {
      case GAUGE -> {
        var gauge = GaugeSnapshot.builder().name(name).help(family.help);
        series.forEach((labels, value) ->
            gauge.dataPoint(
                GaugeDataPointSnapshot.builder()
                    .labels(labels)
                    .value(((Number) value).doubleValue())
                    .build()));
        yield gauge.build();
      }
      case COUNTER -> {
        var counter =
            CounterSnapshot.builder().name(name.replaceFirst("_total$", "")).help(family.help);
        series.forEach((labels, value) ->
            counter.dataPoint(
                CounterDataPointSnapshot.builder()
                    .labels(labels)
                    .value(((Number) value).doubleValue())
                    .build()));
        yield counter.build();
      }
      case HISTOGRAM -> {
        var histogram = HistogramSnapshot.builder().name(name).help(family.help);
        series.forEach((labels, value) -> histogram.dataPoint(((Timings) value).snapshot(labels)));
        yield histogram.build();
      }
    };
  }
}
