package io.tidemark.server.tables;

import io.tidemark.bulk.BulkSettings;
import io.tidemark.client.http.HttpDirectory;
import io.tidemark.core.Catalog;
import io.tidemark.core.TableName;
import io.tidemark.core.io.Disk;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.TableScope;
import io.tidemark.formats.Json;
import io.tidemark.net.Transport;
import io.tidemark.node.Metrics;
import io.tidemark.node.NodeHost;
import io.tidemark.node.http.HttpServer;
import io.tidemark.origin.member.NamedTables;
import io.tidemark.origin.parts.Capacity;
import io.tidemark.origin.parts.TableServer;
import io.tidemark.origin.tables.TableFigures;
import io.tidemark.publish.remote.BuildService;
import io.tidemark.server.routes.BuildRoutes;
import io.tidemark.stream.Directory;
import io.tidemark.stream.StreamSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** One placed table at a table server, on real threads and files. It starts when it is made. */
final class PlacedTableHost {
  private static final int CLOSE_SECONDS = 5;

  final TableName name;
  final UUID logId;
  final TableServer server;
  private final TableScope scope;
  private final Env bulkEnv;
  private final BuildService builds;
  private final HttpServer routes;

  PlacedTableHost(
      NodeHost host,
      TableName name,
      UUID logId,
      HttpDirectory origins,
      BulkSettings bulk,
      StreamSettings stream,
      Capacity capacity) {
    this.name = name;
    this.logId = logId;
    Transport transport = host.transport();
    scope = transport.tables().open(name);
    if (name.isDefault()) {
      // Only so can its scope end before the node does, as it must if the log is replaced.
      scope.failAlone(NodeHost::exit);
    }
    bulkEnv = scope.env(transport.bulkEnv());
    var loops =
        new TableServer.Loops(
            scope.env(transport.streamEnv()), bulkEnv, scope.env(transport.streamEnv()));
    Disk disk =
        scope.own(host.disk().folder(TableName.FOLDER).folder(NamedTables.folderOf(name, logId)));
    server =
        new TableServer(
            loops, disk, host.self(), new OwnLog(origins, logId), bulk, stream, capacity);
    builds =
        new BuildService(
            server,
            host.dir()
                .resolve(TableName.FOLDER)
                .resolve(NamedTables.folderOf(name, logId))
                .resolve("scratch"));
    routes = host.http().server().newView();
    BuildRoutes.register(routes, builds);
    routes.serveAs(name);
  }

  /** The origins' catalog, unless it is of another table of this name, which has another folder. */
  private record OwnLog(HttpDirectory origins, UUID logId) implements Directory {
    @Override
    public CompletableFuture<Catalog> lookup() {
      return origins
          .lookup()
          .thenApply(found -> {
            if (!found.logId().equals(logId)) {
              throw new UncheckedIOException(
                  new IOException("the origins have another table of this name"));
            }
            return found;
          });
    }

    @Override
    public void remember(Catalog held) {
      origins.remember(held);
    }
  }

  private long sum(ToLongFunction<TableFigures> figure) {
    return server.figures().stream().mapToLong(figure).sum();
  }

  Map<String, @Nullable Object> status() {
    return Json.object(
        "log_id", logId.toString(),
        "groups", server.groups().numbers(),
        "position", Math.max(0, server.position()),
        "rows", sum(TableFigures::rows),
        "memory_bytes", sum(TableFigures::memoryBytes),
        "reason", server.problem(),
        "bulk_bytes_sent", server.bulk().bytesSent(),
        "bulk_bytes_received", server.bulk().bytesReceived());
  }

  void addMetrics(Metrics metrics) {
    metrics.gauge("position", "The last change that this node holds.", server::position);
    metrics.gauge(
        "table_server_groups",
        "How many of the table's 64 groups it holds.",
        () -> server.groups().size());
    metrics.gauge("table_server_rows", "Rows in its groups.", () -> sum(TableFigures::rows));
    metrics.gauge(
        "table_server_memory_bytes", "Memory of its groups.", () -> sum(TableFigures::memoryBytes));
    metrics.gauge(
        "table_server_problem",
        "1 while /v1/status gives a reason.",
        () -> server.problem() == null ? 0 : 1);
  }

  /** Completes once it has stopped. */
  CompletableFuture<?> close() {
    routes.close();
    builds.close();
    return server
        .close()
        .completeOnTimeout(null, CLOSE_SECONDS, TimeUnit.SECONDS)
        .handleAsync((_, _) -> scope, bulkEnv.loop())
        .thenCompose(TableScope::close)
        .completeOnTimeout(null, CLOSE_SECONDS + 2, TimeUnit.SECONDS);
  }
}
