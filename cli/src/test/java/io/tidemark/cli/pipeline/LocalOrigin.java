package io.tidemark.cli.pipeline;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.cli.Main;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.server.NodeOptions;
import io.tidemark.server.http.Json;
import io.tidemark.server.origin.OriginNode;
import io.tidemark.server.origin.OriginOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** A real one-member origin in this process, and commands run against it. */
final class LocalOrigin implements AutoCloseable {
  record Outcome(int code, String out, String err) {
    JsonNode json() {
      return Json.mapper().readTree(out);
    }
  }

  final Origins http;
  final String url;
  private final OriginNode node;

  LocalOrigin(Path folder) throws IOException {
    node =
        OriginNode.start(
            NodeOptions.loopback(folder, "origin-1", List.of()),
            OriginOptions.of(Map.of()).withTimes(Duration.ofHours(1), Duration.ZERO));
    url = node.node().http();
    http = new Origins(List.of(url), null);
    http.call(Call.get("/readyz").retryFor(Duration.ofMinutes(1)));
  }

  Outcome run(Object... arguments) {
    var out = new StringWriter();
    var err = new StringWriter();
    String[] words = Stream.of(arguments).map(Object::toString).toArray(String[]::new);
    int code =
        Main.run(Map.of("TIDEMARK_ORIGIN", url), new PrintWriter(out), new PrintWriter(err), words);
    return new Outcome(code, out.toString(), err.toString());
  }

  void write(String json) {
    http.call(Call.post("/v1/changes").json(json.getBytes(UTF_8)));
  }

  /** The live version's rows now, as JSON Lines. */
  List<String> rows() {
    return run("export", "--at", run("cut", "--quiet").out().strip()).out().lines().toList();
  }

  @Override
  public void close() {
    http.close();
    node.close();
  }
}
