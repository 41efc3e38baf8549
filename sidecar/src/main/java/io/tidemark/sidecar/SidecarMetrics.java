package io.tidemark.sidecar;

import io.tidemark.client.Status;
import io.tidemark.client.Subscriber;
import io.tidemark.core.Health;
import io.tidemark.node.Figures;
import io.tidemark.node.Metrics;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.DoubleSupplier;
import java.util.function.ToLongFunction;

/** One table's status as Prometheus metrics. */
final class SidecarMetrics {
  private final Subscriber subscriber;

  private SidecarMetrics(Subscriber subscriber) {
    this.subscriber = subscriber;
  }

  static void register(Metrics metrics, Subscriber subscriber) {
    var from = new SidecarMetrics(subscriber);
    metrics.gauge("subscriber_state", "1 for the state that it is in.", "state", from::states);
    metrics.gauge(
        "staleness_seconds",
        "As reads state it. Never below the truth; +Inf when unknown.",
        from.seconds(Health::stalenessMillis));
    metrics.gauge(
        "log_staleness_seconds",
        "The part of it that comes after the log, by which the state goes.",
        from.seconds(Health::logStalenessMillis));
    metrics.gauge(
        "version", "The version that reads return.", from.read(it -> it.health().version()));
    metrics.gauge(
        "position", "The position that reads return.", from.read(it -> it.health().position()));
    metrics.gauge(
        "verified_position",
        "The last position whose digest matched.",
        from.read(it -> it.health().verifiedPosition()));
    metrics.gauge(
        "outdated",
        "1 while it serves a version older than its wave's.",
        from.read(it -> it.health().outdated() ? 1 : 0));
    metrics.gauge("rows", "Rows served.", from.read(Status::rows));
    metrics.gauge("row_bytes", "Encoded size of the rows served.", from.read(Status::rowBytes));
    metrics.gauge(
        "table_memory_bytes",
        "Memory outside the heap that the table holds.",
        from.read(Status::memoryBytes));
    metrics.counter(
        "snapshot_loads_total",
        "Full snapshots fetched over the network.",
        from.read(Status::snapshotLoads));
    metrics.counter(
        "repairs_total", "Times that wrong shards were replaced.", from.read(Status::repairs));
    metrics.counter(
        "change_anomalies_total",
        "Changes that met a value that is no integer, overflowed, or passed the row limit.",
        from.read(Status::anomalies));
    metrics.counter(
        "reads_total",
        "Keys looked up, but for those of attached readers.",
        () -> subscriber.reads().keys());
    metrics.counter(
        "read_misses_total", "Those that had no row.", () -> subscriber.reads().misses());
    metrics.problems(() -> subscriber.status().health());
  }

  private DoubleSupplier read(ToLongFunction<Status> field) {
    return () -> {
      long value = field.applyAsLong(subscriber.status());
      return value == Health.NONE ? Double.NaN : (double) value;
    };
  }

  private DoubleSupplier seconds(ToLongFunction<Health> millis) {
    return () -> Figures.stalenessSeconds(millis.applyAsLong(subscriber.status().health()));
  }

  private Map<String, Integer> states() {
    Health.State current = subscriber.status().health().state();
    var states = new TreeMap<String, Integer>();
    for (Health.State state : Health.State.values()) {
      states.put(state.word(), state == current ? 1 : 0);
    }
    return states;
  }
}
