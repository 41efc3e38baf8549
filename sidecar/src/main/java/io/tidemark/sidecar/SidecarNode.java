package io.tidemark.sidecar;

import static io.tidemark.node.Figures.known;

import io.tidemark.client.Status;
import io.tidemark.client.Subscriber;
import io.tidemark.client.SubscriberBuilder;
import io.tidemark.core.Failures;
import io.tidemark.core.Health;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.TableName;
import io.tidemark.formats.Json;
import io.tidemark.node.NodeHttp;
import io.tidemark.node.NodeOptions;
import io.tidemark.node.RunningNode;
import io.tidemark.sidecar.redis.RedisServer;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Starts a subscriber and puts its HTTP interface in front of it. */
public final class SidecarNode implements RunningNode {
  private final Deque<AutoCloseable> opened = new ArrayDeque<>();
  private final WatchPlaces watches = new WatchPlaces();
  private final Subscriber subscriber;
  private @Nullable String respAddress;

  private SidecarNode(NodeOptions options, SubscriberBuilder tuned, @Nullable String resp)
      throws IOException {
    try {
      var http = new NodeHttp(Role.SUBSCRIBER, options);
      opened.push(http);
      opened.push(watches);
      var readers = new ReaderCertificates();
      http.server().onClient(readers::uses);
      if (options.credentials() != null) {
        options.credentials().watchClients(readers::problem);
      }
      subscriber =
          tuned
              .origins(options.origins())
              .directory(options.dir())
              .name(options.name())
              .region(options.region())
              .zone(options.zone())
              .listen(options.listen().toString())
              .advertise(options.advertise())
              .statusUrl(http.url())
              .sharedCredentials(options.credentials())
              .insecure(options.insecure())
              .start();
      opened.addLast(subscriber);
      if (resp != null) {
        var redis = new RedisServer(subscriber, resp, options.credentials(), options.insecure());
        opened.push(redis);
        redis.onClient(readers::uses);
        respAddress = redis.address();
      }
      subscriber.tables().forEach(name -> serve(http, new TableName(name)));
      http.server().onUnknownTable(this::held);
      if (!subscriber.tables().contains(TableName.DEFAULT.value())) {
        new HttpReads(subscriber).addTo(http.server());
        new HttpWatch(subscriber, watches).addTo(http.server());
      }
      http.metrics()
          .bulkBytes(() -> sum(Status::bulkBytesSent), () -> sum(Status::bulkBytesReceived));
      http.start(
          this::whyNotReady,
          table -> whyNotReady(held(table)),
          this::status,
          Json.object("resp", respAddress));
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  public static SidecarNode start(NodeOptions options) throws IOException {
    return start(options, Subscriber.builder(), null);
  }

  /**
   * Starts with the builder's budgets and listeners; the options give the rest.
   *
   * @param resp where to answer Redis clients, if anywhere
   */
  public static SidecarNode start(
      NodeOptions options, SubscriberBuilder tuned, @Nullable String resp) throws IOException {
    return new SidecarNode(options, tuned, resp);
  }

  private void serve(NodeHttp http, TableName name) {
    Subscriber table = held(name);
    new HttpReads(table).addTo(http.server().table(name));
    new HttpWatch(table, watches).addTo(http.server().table(name));
    SidecarMetrics.register(http.metrics().table(name), table);
  }

  private Subscriber held(TableName name) {
    return HttpReads.served(() -> subscriber.table(name.value()));
  }

  private @Nullable String whyNotReady() {
    if (subscriber.isReady()) {
      return null;
    }
    var reasons = new StringJoiner("; ");
    for (String name : subscriber.tables()) {
      String reason = whyNotReady(subscriber.table(name));
      if (reason != null) {
        reasons.add(new TableName(name).isDefault() ? reason : name + ": " + reason);
      }
    }
    return reasons.toString();
  }

  private static @Nullable String whyNotReady(Subscriber table) {
    return table.isReady() ? null : table.status().health().reason();
  }

  private long sum(ToLongFunction<Status> count) {
    return subscriber.tables().stream()
        .map(name -> subscriber.table(name).status())
        .mapToLong(count)
        .sum();
  }

  private Map<TableName, Map<String, @Nullable Object>> status() {
    var each = new HashMap<TableName, Map<String, @Nullable Object>>();
    subscriber
        .tables()
        .forEach(name -> each.put(new TableName(name), statusOf(subscriber.table(name))));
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

  public Subscriber subscriber() {
    return subscriber;
  }

  @Override
  public Node node() {
    return subscriber.table(subscriber.tables().getFirst()).status().node();
  }

  @Override
  public synchronized void close() {
    Failures.closeAll(opened);
  }
}
