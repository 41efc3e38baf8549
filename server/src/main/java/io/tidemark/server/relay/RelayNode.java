package io.tidemark.server.relay;

import static io.tidemark.node.Figures.known;

import io.tidemark.bulk.Bulk;
import io.tidemark.bulk.BulkSettings;
import io.tidemark.client.http.HttpDirectory;
import io.tidemark.core.Catalog;
import io.tidemark.core.Health;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.formats.Json;
import io.tidemark.net.tls.Permission;
import io.tidemark.node.Figures;
import io.tidemark.node.Metrics;
import io.tidemark.node.NodeHost;
import io.tidemark.node.NodeOptions;
import io.tidemark.node.RunningNode;
import io.tidemark.node.http.ApiException;
import io.tidemark.node.http.Response;
import io.tidemark.stream.Relay;
import io.tidemark.stream.StreamSettings;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A running relay. Nothing in its folder is needed: it is all fetched again if lost. */
public final class RelayNode implements RunningNode {
  private static final int LEAVE_SECONDS = 10;

  private final NodeHost host;
  private final Bulk bulk;
  private final Relay relay;

  private RelayNode(
      NodeHost host,
      HttpDirectory directory,
      BulkSettings bulkSettings,
      StreamSettings streamSettings) {
    this.host = host;
    var transport = host.transport();
    this.bulk =
        new Bulk(transport.bulkEnv(), host.disk().folder("chunks"), host.self(), bulkSettings);
    this.relay =
        new Relay(
            transport.streamEnv(),
            bulk,
            host.disk().folder("stream"),
            host.self(),
            directory,
            streamSettings);
  }

  public static RelayNode start(NodeOptions options, BulkSettings bulk, StreamSettings stream)
      throws IOException {
    return start(options, List.of(), bulk, stream);
  }

  /** {@code otherRelays} are the URLs to ask for the catalog when no origin answers. */
  public static RelayNode start(
      NodeOptions options, List<String> otherRelays, BulkSettings bulk, StreamSettings stream)
      throws IOException {
    var directory = new HttpDirectory(options.origins(), otherRelays, options.credentials());
    var node = new RelayNode(new NodeHost(Role.RELAY, options), directory, bulk, stream);
    var http = node.host.http();
    node.addMetrics(http.metrics());
    http.server().get("/v1/catalog", Permission.OBSERVE, _ -> node.catalog());
    http.start(
        () -> node.relay.catalog() == null ? "no origin has answered yet" : null, node::status);
    return node;
  }

  private Response catalog() {
    Catalog catalog = relay.catalog();
    if (catalog == null) {
      throw ApiException.unavailable("this relay has not heard from an origin yet");
    }
    return Response.of(Response.BINARY, catalog.toBytes());
  }

  private Map<String, @Nullable Object> status() {
    Health health = relay.health();
    return Json.object(
        "state", health.state().word(),
        "position", Math.max(0, relay.position()),
        "staleness_ms", known(health.stalenessMillis()),
        "children", relay.children(),
        "upstream", relay.upstream(),
        "reason", health.reason().isEmpty() ? null : health.reason(),
        "bulk_bytes_sent", bulk.bytesSent(),
        "bulk_bytes_received", bulk.bytesReceived());
  }

  private void addMetrics(Metrics metrics) {
    metrics.gauge("position", "The last change that this node holds.", relay::position);
    metrics.gauge(
        "children", "The nodes for which this one is the primary parent.", relay::children);
    metrics.gauge(
        "staleness_seconds",
        "An upper bound on how far behind this node is; infinite if unknown.",
        () -> Figures.stalenessSeconds(relay.health().stalenessMillis()));
    metrics.problems(relay::health);
    metrics.bulkBytes(bulk::bytesSent, bulk::bytesReceived);
  }

  @Override
  public Node node() {
    return host.self();
  }

  @Override
  public void close() {
    try (host;
        bulk) {
      relay.leave().completeOnTimeout(null, LEAVE_SECONDS, TimeUnit.SECONDS).join();
    }
  }
}
