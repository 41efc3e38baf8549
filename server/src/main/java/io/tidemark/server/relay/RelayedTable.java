package io.tidemark.server.relay;

import static io.tidemark.node.Figures.known;

import io.tidemark.bulk.Bulk;
import io.tidemark.bulk.BulkSettings;
import io.tidemark.client.http.HttpDirectory;
import io.tidemark.core.Catalog;
import io.tidemark.core.Health;
import io.tidemark.core.TableName;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.io.Disk;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.TableScope;
import io.tidemark.formats.Json;
import io.tidemark.net.Transport;
import io.tidemark.net.tls.Permission;
import io.tidemark.node.Figures;
import io.tidemark.node.Metrics;
import io.tidemark.node.NodeHost;
import io.tidemark.node.http.ApiException;
import io.tidemark.node.http.HttpServer;
import io.tidemark.node.http.Response;
import io.tidemark.stream.Relay;
import io.tidemark.stream.StreamSettings;
import java.io.IOException;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One table at a relay. It starts when it is made. */
final class RelayedTable {
  private static final int LEAVE_SECONDS = 10;

  private final TableScope scope;
  private final HttpDirectory directory;
  private final Disk chunks;
  private final Env bulkEnv;
  private final Bulk bulk;
  private final Relay relay;
  private final HttpServer routes;

  RelayedTable(
      NodeHost host,
      TableName name,
      HttpDirectory directory,
      BulkSettings bulkSettings,
      StreamSettings streamSettings) {
    Transport transport = host.transport();
    scope = transport.tables().open(name);
    Disk disk = scope.folderIn(host.disk());
    bulkEnv = scope.env(transport.bulkEnv());
    this.directory = directory;
    chunks = disk.folder("chunks");
    bulk = new Bulk(bulkEnv, chunks, host.self(), bulkSettings);
    relay =
        new Relay(
            scope.env(transport.streamEnv()),
            bulk,
            disk.folder("stream"),
            host.self(),
            directory,
            streamSettings);
    HttpServer port = host.http().server();
    routes = name.isDefault() ? port : port.newView();
    if (!name.isDefault()) {
      routes.get("/v1/catalog", Permission.OBSERVE, _ -> catalog());
      routes.serveAs(name);
    }
  }

  /** Null until an origin has answered. */
  @Nullable UUID logId() {
    Catalog catalog = relay.catalog();
    return catalog == null ? null : catalog.logId();
  }

  boolean hasVersion() {
    Catalog catalog = relay.catalog();
    return catalog != null && catalog.live() > 0;
  }

  /** Until then it has no log id, whatever it holds. */
  boolean hasReadItsDisk() {
    return directory.lastAnswer() != null || logId() != null;
  }

  /**
   * The logs of which it has anything. An earlier one's chunks stay until the first publish.
   * Blocks.
   */
  Set<UUID> logsHeld() {
    Catalog catalog = relay.catalog();
    var logs = new HashSet<UUID>();
    if (catalog != null) {
      logs.add(catalog.logId());
    }
    try {
      if (catalog == null || catalog.versions().isEmpty()) {
        logs.addAll(Bulk.logsIn(chunks));
      }
    } catch (IOException | MalformedException _) {
      // Chunks that cannot be read are of use to no child.
    }
    return logs;
  }

  Relay relay() {
    return relay;
  }

  Bulk bulk() {
    return bulk;
  }

  Response catalog() {
    Catalog catalog = relay.catalogForNewcomers();
    if (catalog == null) {
      throw ApiException.unavailable("this relay has not heard from an origin yet");
    }
    return Response.of(Response.BINARY, catalog.toBytes());
  }

  Map<String, @Nullable Object> status() {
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

  void addMetrics(Metrics metrics) {
    metrics.gauge("position", "The last change that this node holds.", relay::position);
    metrics.gauge(
        "children", "The nodes for which this one is the primary parent.", relay::children);
    metrics.gauge(
        "staleness_seconds",
        "An upper bound on how far behind this node is; infinite if unknown.",
        () -> Figures.stalenessSeconds(relay.health().stalenessMillis()));
    metrics.problems(relay::health);
  }

  /** Leaves the tree, and completes once it has stopped. */
  CompletableFuture<?> close() {
    if (!scope.name().isDefault()) {
      routes.close();
    }
    return relay
        .leave()
        .completeOnTimeout(null, LEAVE_SECONDS, TimeUnit.SECONDS)
        .whenComplete((_, _) -> bulk.close())
        .handleAsync((_, _) -> scope, bulkEnv.loop())
        .thenCompose(TableScope::close)
        .completeOnTimeout(null, LEAVE_SECONDS + 2, TimeUnit.SECONDS);
  }
}
