package io.tidemark.sidecar;

import static io.tidemark.node.Figures.known;

import io.tidemark.client.HttpPort;
import io.tidemark.client.Status;
import io.tidemark.client.Subscriber;
import io.tidemark.core.Health;
import io.tidemark.core.Role;
import io.tidemark.core.TableName;
import io.tidemark.formats.Json;
import io.tidemark.node.NodeHttp;
import io.tidemark.node.NodeOptions;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A subscriber's HTTP port, in a sidecar or in an application that embeds it. */
public final class SubscriberHttp implements HttpPort {
  /** Opens it for the subscriber's builder. */
  public static final class Embedded implements Opener {
    @Override
    public HttpPort open(Settings of) throws IOException {
      return new SubscriberHttp(
          new NodeOptions(
              of.directory(),
              of.name(),
              of.region(),
              of.zone(),
              of.listen(),
              of.http(),
              of.advertise(),
              List.of(),
              of.credentials(),
              of.insecure()));
    }
  }

  final ReaderCertificates readers = new ReaderCertificates();
  private final NodeHttp http;
  private final WatchPlaces watches = new WatchPlaces();

  SubscriberHttp(NodeOptions options) throws IOException {
    http = new NodeHttp(Role.SUBSCRIBER, options);
    http.server().onClient(readers::uses);
    if (options.credentials() != null) {
      options.credentials().watchClients(readers::problem);
    }
  }

  @Override
  public String url() {
    return http.url();
  }

  Set<String> routes() {
    return http.server().routes();
  }

  @Override
  public void serve(Subscriber host) {
    serve(host, null);
  }

  /** {@code resp} is where Redis clients are answered, if anywhere. */
  void serve(Subscriber host, @Nullable String resp) {
    host.tables().forEach(name -> addTable(host, new TableName(name)));
    http.server().onUnknownTable(name -> held(host, name));
    if (!host.tables().contains(TableName.DEFAULT.value())) {
      new HttpReads(host).addTo(http.server());
      new HttpWatch(host, watches).addTo(http.server());
    }
    http.metrics()
        .bulkBytes(
            () -> sum(host, Status::bulkBytesSent), () -> sum(host, Status::bulkBytesReceived));
    http.start(
        () -> whyHostNotReady(host),
        table -> whyNotReady(held(host, table)),
        () -> status(host),
        Json.object("resp", resp));
  }

  private void addTable(Subscriber host, TableName name) {
    Subscriber table = held(host, name);
    new HttpReads(table).addTo(http.server().table(name));
    new HttpWatch(table, watches).addTo(http.server().table(name));
    SidecarMetrics.register(http.metrics().table(name), table);
  }

  private static Subscriber held(Subscriber host, TableName name) {
    return HttpReads.served(() -> host.table(name.value()));
  }

  private static @Nullable String whyHostNotReady(Subscriber host) {
    if (host.isReady()) {
      return null;
    }
    var reasons = new StringJoiner("; ");
    for (String name : host.tables()) {
      String reason = whyNotReady(host.table(name));
      if (reason != null) {
        reasons.add(new TableName(name).isDefault() ? reason : name + ": " + reason);
      }
    }
    return reasons.toString();
  }

  private static @Nullable String whyNotReady(Subscriber table) {
    return table.isReady() ? null : table.status().health().reason();
  }

  private static long sum(Subscriber host, ToLongFunction<Status> count) {
    return host.tables().stream().map(name -> host.table(name).status()).mapToLong(count).sum();
  }

  private static Map<TableName, Map<String, @Nullable Object>> status(Subscriber host) {
    var each = new HashMap<TableName, Map<String, @Nullable Object>>();
    host.tables().forEach(name -> each.put(new TableName(name), statusOf(host.table(name))));
    return each;
  }

  private static Map<String, @Nullable Object> statusOf(Subscriber table) {
    Status status = table.status();
    Health health = status.health();
    return Json.object(
        "state",
        health.state().word(),
        "ready",
        status.ready(),
        "version",
        known(health.version()),
        "position",
        known(health.position()),
        "staleness_ms",
        known(health.stalenessMillis()),
        "log_staleness_ms",
        known(health.logStalenessMillis()),
        "upstream",
        status.upstream(),
        "snapshot_loads",
        status.snapshotLoads(),
        "outdated",
        health.outdated(),
        "left_behind",
        health.leftBehind(),
        "verified_position",
        known(health.verifiedPosition()),
        "reason",
        health.reason().isEmpty() ? null : health.reason(),
        "log_id",
        health.logId(),
        "policy",
        status.policy(),
        "features",
        status.features(),
        "dropped",
        table.isDropped(),
        "slice",
        status.node().slice().isWhole() ? null : status.node().slice().toString(),
        "repairs",
        status.repairs(),
        "rows",
        status.rows(),
        "row_bytes",
        status.rowBytes(),
        "memory_bytes",
        status.memoryBytes(),
        "bulk_bytes_sent",
        status.bulkBytesSent(),
        "bulk_bytes_received",
        status.bulkBytesReceived(),
        "bulk_bytes_from_peers",
        status.bulkBytesFromPeers());
  }

  @Override
  public void close() {
    try (http) {
      watches.close();
    }
  }
}
