package io.tidemark.node;

import io.tidemark.core.Role;
import io.tidemark.core.TableName;
import io.tidemark.core.fleet.NodeInfo;
import io.tidemark.formats.Json;
import io.tidemark.net.Address;
import io.tidemark.net.tls.Credentials;
import io.tidemark.net.tls.Permission;
import io.tidemark.node.http.ApiException;
import io.tidemark.node.http.HttpLimits;
import io.tidemark.node.http.HttpServer;
import io.tidemark.node.http.Request;
import io.tidemark.node.http.Response;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A node's HTTP port, with the routes and metrics that every role has. */
public final class NodeHttp implements AutoCloseable {
  private final Role role;
  private final NodeOptions options;
  private final HttpServer server;
  private final Metrics metrics = new Metrics();
  private final String url;

  /** Checks that the node may listen where it is told to, and binds the HTTP port. */
  public NodeHttp(Role role, NodeOptions options) throws IOException {
    this.role = role;
    this.options = options;
    Credentials credentials = options.credentials();
    options.listen().requireSafeToListen(credentials != null, options.insecure());
    options.http().requireSafeToListen(credentials != null, options.insecure());
    if (credentials != null) {
      credentials.requireRole(role);
      credentials.requireName(options.name());
      metrics.gauge(
          "certificate_expiry_timestamp_seconds",
          "When this node's certificate expires.",
          () -> credentials.validity().untilSeconds());
    }
    String advertise = options.http().isLoopback() ? null : options.advertise();
    Address known = options.http().advertised(advertise);
    int threads =
        role == Role.ORIGIN ? Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4) : 1;
    this.server = new HttpServer(options.http(), credentials, threads, HttpLimits.defaults());
    this.url =
        (credentials == null ? "http://" : "https://") + known.withPort(server.address().port());
    addProcessMetrics();
  }

  private void addProcessMetrics() {
    double startedSeconds = System.currentTimeMillis() / 1000.0;
    Runtime runtime = Runtime.getRuntime();
    metrics.gauge("node_info", "Always 1, with the role.", "role", () -> Map.of(role.word(), 1));
    metrics.gauge(
        "release_info",
        "Always 1, with the release.",
        "release",
        () -> Map.of(NodeInfo.RELEASE, 1));
    metrics.gauge("start_timestamp_seconds", "When this node started.", () -> startedSeconds);
    metrics.gauge(
        "heap_used_bytes", "Java heap in use.", () -> runtime.totalMemory() - runtime.freeMemory());
    metrics.gauge("heap_max_bytes", "The limit of the Java heap.", runtime::maxMemory);
    metrics.gauge(
        "disk_free_bytes", "Free space under --dir.", options.dir().toFile()::getUsableSpace);
    metrics.gauge(
        "disk_total_bytes", "Size of the disk under --dir.", options.dir().toFile()::getTotalSpace);
  }

  /** Where a role adds its own routes. */
  public HttpServer server() {
    return server;
  }

  public Metrics metrics() {
    return metrics;
  }

  /** The URL at which others reach this port. */
  public String url() {
    return url;
  }

  /** A reason may name any table, and a stranger cannot tell an unready one from an unknown one. */
  private static @Nullable String whyNotReady(
      Request request, Function<Request, @Nullable String> readiness) {
    if (request.query("table") == null
        ? request.seesAllTables()
        : request.mayUse(request.table())) {
      return readiness.apply(request);
    }
    String untold = "it is not ready: with credentials, /v1/status says why";
    try {
      return readiness.apply(request) == null ? null : untold;
    } catch (ApiException noSuchTable) {
      return untold;
    }
  }

  /**
   * Adds {@code /healthz}, {@code /readyz}, {@code /metrics} and {@code /v1/status}, and begins to
   * answer. The arguments are called on requests' threads.
   *
   * @param whyNotReady null once the node is ready
   * @param whyTableNotReady the same for one table. It throws if the node has no such table
   * @param status each table's fields
   * @param fixed the node's own, beside those that every node has
   */
  public void start(
      Supplier<@Nullable String> whyNotReady,
      Function<TableName, @Nullable String> whyTableNotReady,
      Supplier<Map<TableName, Map<String, @Nullable Object>>> status,
      Map<String, @Nullable Object> fixed) {
    Function<Request, @Nullable String> readiness =
        request ->
            request.query("table") == null
                ? whyNotReady.get()
                : whyTableNotReady.apply(request.table());
    HttpServer routes = server.wholeNode();
    routes.get("/healthz", Permission.OPEN, _ -> Response.json(Map.of("alive", true)));
    routes.get(
        "/readyz",
        Permission.OPEN,
        request -> {
          String reason = whyNotReady(request, readiness);
          if (reason != null) {
            throw new ApiException(503, "not_ready", reason);
          }
          return Response.json(Map.of("ready", true));
        });
    metrics.gauge("ready", "1 while /readyz answers 200.", () -> whyNotReady.get() == null ? 1 : 0);
    routes.get("/metrics", Permission.OBSERVE, metrics::scrape);
    routes.get(
        "/v1/status",
        Permission.OBSERVE,
        request -> {
          Credentials credentials = options.credentials();
          var fields =
              Json.object(
                  "name",
                  options.name(),
                  "role",
                  role.word(),
                  "region",
                  options.region(),
                  "zone",
                  options.zone(),
                  "release",
                  NodeInfo.RELEASE,
                  "certificate_expiry",
                  credentials == null ? null : credentials.validity().expiry().toString());
          if (request.query("table") != null && !request.mayUse(request.table())) {
            throw ApiException.notGranted(request.table());
          }
          fields.putAll(fixed);
          // Asked first, so that a node which is ready never shows the fields of before.
          boolean ready = readiness.apply(request) == null;
          fields.putAll(byTable(status.get(), request));
          fields.put("ready", ready);
          return Response.json(fields);
        });
    server.start();
  }

  private static @Nullable Object sum(@Nullable Object one, @Nullable Object other) {
    if (one instanceof Map<?, ?> parts && other instanceof Map<?, ?> others) {
      var sums = new LinkedHashMap<Object, @Nullable Object>();
      parts.forEach((key, part) -> sums.put(key, sum(part, others.get(key))));
      return sums;
    }
    return one instanceof Long count && other instanceof Long more
        ? (Object) (count + more)
        : other;
  }

  /**
   * The field {@code tables}, and beside it the fields of the table that the request names. If it
   * names none, they are those of the default or only table, but the counts of bytes cover all.
   */
  private static Map<String, @Nullable Object> byTable(
      Map<TableName, Map<String, @Nullable Object>> each, Request request) {
    boolean named = request.query("table") != null;
    Map<String, @Nullable Object> fields = Json.object();
    Map<String, @Nullable Object> totals =
        Json.object("bulk_bytes_sent", 0L, "bulk_bytes_received", 0L);
    var tables = new TreeMap<String, Map<String, @Nullable Object>>();
    each.forEach((name, status) -> {
      if (request.mayUse(name)) {
        tables.put(name.value(), status);
        if (name.equals(request.table()) || (!named && each.size() == 1)) {
          fields.putAll(status);
        }
      }
      status.forEach((key, value) -> {
        if (key.startsWith("bulk_bytes") || key.equals("memory_bytes")) {
          totals.put(key, sum(totals.get(key), value));
        }
      });
    });
    if (!named) {
      fields.putAll(totals);
    }
    fields.put("tables", tables);
    return fields;
  }

  @Override
  public void close() {
    server.close();
  }
}
