package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.bulk.BulkSettings;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.server.NodeOptions;
import io.tidemark.server.origin.OriginNode;
import io.tidemark.server.origin.OriginOptions;
import io.tidemark.server.relay.RelayNode;
import io.tidemark.server.sidecar.SidecarNode;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * Runs each role and the common commands once, in one process on loopback, while the JVM records
 * the classes that they use. {@code bin/tidemark} keeps that record as its start-up cache.
 */
public final class Rehearsal {
  private Rehearsal() {}

  /** The argument is an empty folder to work in. */
  public static void main(String[] args) throws Exception {
    LogLines.install();
    Path dir = Path.of(args[0]);
    var alone = OriginOptions.of(Map.of()).withTimes(Duration.ofHours(1), Duration.ofMillis(1));
    var origin = OriginNode.start(NodeOptions.loopback(dir.resolve("o"), "o", List.of()), alone);
    List<String> urls = List.of(origin.node().http());
    RelayNode.start(NodeOptions.loopback(dir.resolve("r"), "r", urls), BulkSettings.defaults());
    var sidecar = SidecarNode.start(NodeOptions.loopback(dir.resolve("s"), "s", urls));

    Path table =
        Files.writeString(dir.resolve("table.jsonl"), "{\"key\":\"k\",\"tags\":{\"n\":\"1\"}}\n");
    Path changes =
        Files.writeString(
            dir.resolve("changes.jsonl"),
            "{\"op\":\"increment\",\"key\":\"k\",\"name\":\"n\",\"by\":1}\n");
    run(urls, "publish", table.toString(), "--at", "0");
    run(urls, "write", changes.toString());
    sidecar.subscriber().awaitPosition(1, Duration.ofSeconds(30));
    run(urls, "get", "k", "--subscriber", sidecar.node().http());
    run(urls, "cut", "--json");
    run(urls, "status");
    run(urls, "--help");
    try (var caller = new Origins(List.of(sidecar.node().http()), null)) {
      for (String path : List.of("/v1/status", "/v1/dump", "/metrics")) {
        caller.call(Call.get(path));
      }
    }
    System.exit(0); // The folder is thrown away, so there is nothing to leave cleanly.
  }

  private static void run(List<String> urls, String... args) {
    var out = new PrintWriter(System.out, true, UTF_8);
    if (Main.run(Map.of("TIDEMARK_ORIGIN", urls.getFirst()), out, out, args) != 0) {
      throw new IllegalStateException(args[0] + " failed");
    }
  }
}
