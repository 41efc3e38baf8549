package io.tidemark.cli.rehearsal;

import io.tidemark.bulk.BulkSettings;
import io.tidemark.cli.LogLines;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.net.tls.Credentials;
import io.tidemark.net.tls.Grant;
import io.tidemark.server.NodeOptions;
import io.tidemark.server.origin.OriginNode;
import io.tidemark.server.origin.OriginOptions;
import io.tidemark.server.relay.RelayNode;
import io.tidemark.server.sidecar.SidecarNode;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Runs a node of each role in this process, and {@link Commands} against them in another. */
public final class Nodes {
  private Nodes() {}

  /** The arguments are an empty folder to work in, and the command line of the other process. */
  public static void main(String[] args) throws Exception {
    LogLines.install();
    Path dir = Path.of(args[0]);
    Commands.run(Map.of(), "credentials", "--out", dir.resolve("pki").toString());
    var alone = OriginOptions.of(Map.of()).withTimes(Duration.ofHours(1), Duration.ofMillis(1));
    var origin = OriginNode.start(options(dir, "origin", List.of()), alone);
    List<String> urls = List.of(origin.node().http());

    var commands = new ProcessBuilder(List.of(args).subList(1, args.length));
    Path admin = dir.resolve("pki/admin");
    commands.environment().keySet().removeIf(name -> name.startsWith("TIDEMARK_"));
    commands.environment().put("TIDEMARK_ORIGIN", urls.getFirst());
    commands.environment().put("TIDEMARK_CREDENTIALS", admin.toString());
    Process other = commands.redirectError(Redirect.INHERIT).start();

    RelayNode.start(options(dir, "relay", urls), BulkSettings.defaults());
    var sidecar = SidecarNode.start(options(dir, "subscriber", urls));
    other
        .getInputStream()
        .readAllBytes(); // It ends early, so both JVMs write their caches at once.
    sidecar.subscriber().awaitPosition(1, Duration.ofSeconds(30));
    try (var caller =
        new Origins(List.of(sidecar.node().http()), Credentials.load(admin), Grant.NODES)) {
      for (String path : List.of("/v1/status", "/v1/dump", "/metrics")) {
        caller.call(Call.get(path));
      }
    }
    Commands.run(Map.of(), "--help");
    System.exit(0); // The folder is thrown away, so there is nothing to leave cleanly.
  }

  private static NodeOptions options(Path dir, String role, List<String> origins)
      throws IOException {
    return NodeOptions.loopback(dir.resolve(role), role, origins)
        .withCredentials(Credentials.load(dir.resolve("pki").resolve(role)));
  }
}
