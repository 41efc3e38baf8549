package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.cli.local.HeldPorts;
import io.tidemark.cli.local.Layout;
import io.tidemark.cli.local.LocalCluster;
import io.tidemark.cli.local.LocalNode;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.core.Role;
import io.tidemark.formats.Json;
import io.tidemark.net.FileTrees;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;

/** Three origins, a relay and some subscribers, each a process of its own. */
final class LiveCluster implements AutoCloseable {
  static final Duration LIMIT = Duration.ofMinutes(2);

  /** Held until the JVM ends, or a subscriber that outlives its cluster would join the next. */
  private static final List<ServerSocket> PORTS = new CopyOnWriteArrayList<>();

  private final Path dir;
  private LocalCluster nodes;
  private final Origins caller;

  LiveCluster(Path dir, int subscribers) throws IOException {
    this.dir = dir;
    nodes = LocalCluster.openOrCreate(dir.resolve("cluster"));
    nodes.up(new Layout(3, 1, subscribers, 1, null, false, true), Integer.getInteger("portBase"));
    PORTS.add(HeldPorts.of(nodes));
    caller = nodes.connect();
  }

  String origins() {
    return nodes.description().origin();
  }

  List<LocalNode> nodes(Role role) {
    return nodes.nodes(role);
  }

  /** Launches nodes that were killed. */
  void start(List<LocalNode> killed) throws IOException {
    nodes.start(killed.stream().map(LocalNode::name).toList());
  }

  /** Kills a node, and starts it on its folder again. */
  void restart(LocalNode node) throws IOException {
    node.kill();
    await().atMost(LIMIT).until(() -> !node.alive());
    nodes.start(List.of(node.name()));
  }

  /** Kills all origins at once, and starts them on empty folders to await a restore. */
  void destroyOrigins() throws IOException {
    List<LocalNode> origins = nodes(Role.ORIGIN);
    origins.forEach(LocalNode::kill);
    await().atMost(LIMIT).until(() -> origins.stream().noneMatch(LocalNode::alive));
    for (LocalNode origin : origins) {
      FileTrees.delete(Path.of(origin.dir()));
    }
    nodes.close();
    Path file = dir.resolve("cluster/cluster.json");
    JsonNode description = Json.mapper().readTree(file);
    for (JsonNode node : description.path("nodes")) {
      ArrayNode args = (ArrayNode) node.path("args");
      if (node.path("role").asString().equals("origin") && !args.toString().contains("await")) {
        args.add("--await-restore");
      }
    }
    Json.mapper().writeValue(file, description);
    nodes = LocalCluster.open(file.getParent());
    nodes.start(origins.stream().map(LocalNode::name).toList());
    caller.call(Call.get("/v1/seed").retryFor(LIMIT));
  }

  /** Runs a command that must succeed, and returns what it printed. */
  String run(String... args) {
    Outcome outcome = attempt(args);
    assertThat(outcome.code()).as("%s", outcome.err()).isZero();
    return outcome.out();
  }

  Outcome attempt(String... args) {
    Outcome outcome = Outcome.at(origins(), args);
    System.out.print(outcome.err());
    return outcome;
  }

  JsonNode get(String path) {
    return Json.mapper().readTree(caller.call(Call.get(path)));
  }

  JsonNode getAt(LocalNode node, String path) {
    return Json.mapper().readTree(caller.callAt(URI.create(node.http()), Call.get(path)));
  }

  /** Writes a table to a file, and returns its path. */
  String file(Map<String, Map<String, String>> rows) throws IOException {
    List<String> lines =
        rows.entrySet().stream()
            .map(row ->
                Json.mapper()
                    .writeValueAsString(Map.of("key", row.getKey(), "tags", row.getValue())))
            .toList();
    return Files.write(dir.resolve("build.jsonl"), lines).toString();
  }

  /** Waits for each subscriber to reach a version and position, and compares its whole table. */
  void assertAllServe(long version, long position, Map<String, Map<String, String>> model) {
    for (LocalNode node : nodes(Role.SUBSCRIBER)) {
      URI url = URI.create(node.http());
      await()
          .atMost(LIMIT)
          .untilAsserted(() -> {
            JsonNode status = Json.mapper().readTree(caller.callAt(url, Call.get("/v1/status")));
            assertThat(status.path("version").asLong(0)).isEqualTo(version);
            assertThat(status.path("position").asLong(-1)).isEqualTo(position);
          });
      var rows = new HashMap<String, Map<String, String>>();
      new String(caller.callAt(url, Call.get("/v1/dump")), UTF_8)
          .lines()
          .skip(1)
          .map(Json.mapper()::readTree)
          .forEach(row -> {
            var tags = new HashMap<String, String>();
            row.get("tags").forEachEntry((name, value) -> tags.put(name, value.asString()));
            rows.put(row.get("key").asString(), tags);
          });
      assertThat(rows.size()).isEqualTo(model.size());
      model.forEach((key, tags) ->
          assertThat(rows.get(key)).as("%s at %s", key, node.name()).isEqualTo(tags));
    }
  }

  @Override
  public void close() throws IOException {
    caller.close();
    nodes.down();
    nodes.close();
  }
}
