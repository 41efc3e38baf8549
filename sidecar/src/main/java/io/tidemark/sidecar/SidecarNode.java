package io.tidemark.sidecar;

import static io.tidemark.node.Figures.known;

import io.tidemark.client.Status;
import io.tidemark.client.Subscriber;
import io.tidemark.client.SubscriberBuilder;
import io.tidemark.core.Failures;
import io.tidemark.core.Health;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.formats.Json;
import io.tidemark.net.tls.Permission;
import io.tidemark.node.NodeHttp;
import io.tidemark.node.NodeOptions;
import io.tidemark.node.RunningNode;
import io.tidemark.sidecar.redis.RedisServer;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Starts a subscriber and puts its HTTP interface in front of it. */
public final class SidecarNode implements RunningNode {
  private final Deque<AutoCloseable> opened = new ArrayDeque<>();
  private final Subscriber subscriber;
  private @Nullable String respAddress;

  private SidecarNode(NodeOptions options, SubscriberBuilder tuned, @Nullable String resp)
      throws IOException {
    try {
      var http = new NodeHttp(Role.SUBSCRIBER, options);
      opened.push(http);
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
        respAddress = redis.address();
      }
      var reads = new HttpReads(subscriber);
      http.server().post("/v1/read", Permission.READ, reads::read);
      http.server().get("/v1/dump", Permission.READ, reads::dump);
      SidecarMetrics.register(http.metrics(), subscriber);
      http.metrics().problems(() -> subscriber.status().health());
      http.start(
          () -> subscriber.isReady() ? null : subscriber.status().health().reason(), this::status);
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

  private Map<String, @Nullable Object> status() {
    Status status = subscriber.status();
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
        "resp",
        respAddress,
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
    return subscriber.status().node();
  }

  @Override
  public synchronized void close() {
    Failures.closeAll(opened);
  }
}
