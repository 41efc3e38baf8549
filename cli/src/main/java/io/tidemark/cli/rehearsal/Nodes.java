package io.tidemark.cli.rehearsal;

import io.tidemark.bulk.BulkSettings;
import io.tidemark.cli.LogLines;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.net.tls.Credentials;
import io.tidemark.net.tls.Grant;
import io.tidemark.node.NodeOptions;
import io.tidemark.server.relay.RelayNode;
import io.tidemark.sidecar.SidecarNode;
import io.tidemark.stream.StreamSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Runs a relay and a sidecar until they have what {@link Commands} published and wrote. */
public final class Nodes {
  private Nodes() {}

  /** The arguments are the rehearsal's folder and the origin's URL. */
  public static void main(String[] args) throws Exception {
    LogLines.install();
    Path dir = Path.of(args[0]);
    List<String> urls = List.of(args[1]);
    RelayNode.start(
        options(dir, "relay", urls), BulkSettings.defaults(), StreamSettings.defaults());
    runSidecar(dir, "subscriber", urls);
    Commands.finish();
  }

  static void runSidecar(Path dir, String name, List<String> urls) throws Exception {
    Commands.run(Map.of(), "subscriber", "--help");
    NodeOptions options = options(dir, "subscriber", name, urls);
    var sidecar = SidecarNode.start(options);
    sidecar.subscriber().awaitPosition(1, Duration.ofSeconds(30));
    try (var caller =
        new Origins(List.of(sidecar.node().http()), options.credentials(), Grant.NODES)) {
      for (String path : List.of("/v1/status", "/v1/dump", "/metrics")) {
        caller.call(Call.get(path));
      }
    }
  }

  static NodeOptions options(Path dir, String role, List<String> origins) throws IOException {
    return options(dir, role, role, origins);
  }

  private static NodeOptions options(Path dir, String role, String name, List<String> origins)
      throws IOException {
    return NodeOptions.loopback(dir.resolve(name), name, origins)
        .withCredentials(Credentials.load(dir.resolve("pki").resolve(role)));
  }
}
