package io.tidemark.node;

import io.tidemark.core.NodeInfo;
import io.tidemark.core.Role;
import io.tidemark.formats.Json;
import io.tidemark.net.Address;
import io.tidemark.net.tls.Credentials;
import io.tidemark.net.tls.Permission;
import io.tidemark.node.http.ApiException;
import io.tidemark.node.http.HttpLimits;
import io.tidemark.node.http.HttpServer;
import io.tidemark.node.http.Response;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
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

  /**
   * Adds {@code /healthz}, {@code /readyz}, {@code /metrics} and {@code /v1/status}, and begins to
   * answer. Both arguments are called on requests' threads.
   *
   * @param whyNotReady null once the node is ready
   * @param status the fields beside those that every node has
   */
  public void start(
      Supplier<@Nullable String> whyNotReady, Callable<Map<String, @Nullable Object>> status) {
    server.get("/healthz", Permission.OPEN, _ -> Response.json(Map.of("alive", true)));
    server.get(
        "/readyz",
        Permission.OPEN,
        _ -> {
          String reason = whyNotReady.get();
          if (reason != null) {
            throw new ApiException(503, "not_ready", reason);
          }
          return Response.json(Map.of("ready", true));
        });
    metrics.gauge("ready", "1 while /readyz answers 200.", () -> whyNotReady.get() == null ? 1 : 0);
    server.get("/metrics", Permission.OBSERVE, _ -> metrics.scrape());
    server.get(
        "/v1/status",
        Permission.OBSERVE,
        _ -> {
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
          fields.putAll(status.call());
          return Response.json(fields);
        });
    server.start();
  }

  @Override
  public void close() {
    server.close();
  }
}
