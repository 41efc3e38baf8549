package io.tidemark.kafka;

import io.tidemark.core.TableName;
import io.tidemark.net.Address;
import io.tidemark.net.tls.Credentials;
import io.tidemark.net.tls.Permission;
import io.tidemark.node.Metrics;
import io.tidemark.node.http.HttpLimits;
import io.tidemark.node.http.HttpServer;
import io.tidemark.node.http.Response;
import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Serves a connector's {@link ConnectorProgress} as {@code /metrics}, beside {@code /healthz}. */
public final class MetricsPort implements AutoCloseable {
  private final HttpServer server;

  public MetricsPort(
      Address address,
      @Nullable Credentials credentials,
      boolean insecure,
      TableName table,
      ConnectorProgress tally)
      throws IOException {
    address.requireSafeToListen(credentials != null, insecure);
    var all = new Metrics();
    Metrics own = all.table(table);
    own.counter("connector_records_total", "Records saved.", tally::records);
    own.counter("connector_changes_total", "The changes that those made.", tally::changes);
    own.counter("connector_set_aside_total", "Records set aside.", tally::setAside);
    own.counter("connector_retries_total", "Failures that it went on from.", tally.retries::sum);
    own.gauge("connector_partitions", "Those that it was given.", "state", tally::partitions);
    own.histogram("connector_write_seconds", "Time to save a write, with retries.", tally.writes);
    server = new HttpServer(address, credentials, 1, HttpLimits.defaults());
    server.wholeNode().get("/healthz", Permission.OPEN, _ -> Response.json(Map.of("alive", true)));
    server.wholeNode().get("/metrics", Permission.OBSERVE, all::scrape);
    server.start();
  }

  @Override
  public void close() {
    server.close();
  }
}
