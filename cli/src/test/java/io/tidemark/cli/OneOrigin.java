package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.server.NodeOptions;
import io.tidemark.server.http.Json;
import io.tidemark.server.origin.OriginNode;
import io.tidemark.server.origin.OriginOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** A one-member cluster with a published table, and the commands that talk to it. */
final class OneOrigin implements AutoCloseable {
  record Outcome(int code, String out, String err) {}

  private final OriginNode node;
  private final Origins origins;

  OneOrigin(Path dir, String table) throws IOException {
    node =
        OriginNode.start(
            NodeOptions.loopback(dir.resolve("origin"), "origin", List.of()),
            OriginOptions.of(Map.of()));
    origins = new Origins(List.of(url()), null);
    Path file = Files.writeString(dir.resolve("table.jsonl"), table);
    Outcome published = run("publish", file.toString(), "--at", "0");
    assertThat(published.code()).as(published.err()).isZero();
    await().until(() -> call(Call.get("/v1/status")).has("head"));
  }

  String url() {
    return node.node().http();
  }

  Outcome run(String... args) {
    var out = new StringWriter();
    var err = new StringWriter();
    int code =
        Main.run(
            Map.of("TIDEMARK_ORIGIN", url()), new PrintWriter(out), new PrintWriter(err), args);
    return new Outcome(code, out.toString(), err.toString());
  }

  JsonNode call(Call call) {
    return Json.mapper().readTree(origins.call(call));
  }

  long head() {
    return call(Call.get("/v1/status")).get("head").asLong();
  }

  /** Every change in the log. */
  List<JsonNode> log() {
    Outcome log = run("log", "--after", "0", "--through", "" + head());
    assertThat(log.code()).as(log.err()).isZero();
    return log.out().lines().map(Json.mapper()::readTree).toList();
  }

  @Override
  public void close() {
    origins.close();
    node.close();
  }
}
