package io.tidemark.cli.accidents;

import static io.tidemark.cli.accidents.NodeProcess.soon;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.Outcome;
import io.tidemark.simkit.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Origins and subscribers whose command lines a test may change before it starts them. */
final class ProcessCluster implements AutoCloseable {
  final List<NodeProcess> origins = new ArrayList<>();
  private final List<NodeProcess> children = new ArrayList<>();
  private final Path dir;

  ProcessCluster(Path dir, int members) throws IOException {
    this.dir = Files.createDirectories(dir);
    var peers = new ArrayList<String>();
    for (int i = 1; i <= members; i++) {
      String name = "origin-" + i;
      origins.add(new NodeProcess("origin", name, dir.resolve(name), Ports.three()));
      peers.add(name + "=127.0.0.1:" + origins.getLast().port);
    }
    for (NodeProcess origin : origins) {
      origin.args.addAll(List.of("--wave-interval", "0s"));
      origin.args.addAll(members == 1 ? List.of() : List.of("--peers", String.join(",", peers)));
    }
  }

  ProcessCluster start() throws IOException {
    try {
      for (NodeProcess origin : origins) {
        origin.start();
      }
      origins.forEach(NodeProcess::awaitReady);
      return this;
    } catch (IOException | RuntimeException | Error e) {
      close(); // The caller's try has not begun.
      throw e;
    }
  }

  /** Starts an origin that waits to be added. */
  NodeProcess join(String name, String... flags) throws IOException {
    var origin = new NodeProcess("origin", name, dir.resolve(name), Ports.three());
    origin.args.addAll(
        List.of(
            "--wave-interval",
            "0s",
            "--join",
            origins.stream().map(NodeProcess::url).collect(joining(","))));
    origin.args.addAll(List.of(flags));
    origins.add(origin);
    return origin.start();
  }

  /** A sidecar that has yet to be started. Its second port is for Redis. */
  NodeProcess subscriber(String name, String folder) {
    NodeProcess node = child("subscriber", name, folder);
    node.args.addAll(List.of("--resp", "127.0.0.1:" + (node.port + 1)));
    return node;
  }

  /** A relay that has yet to be started. */
  NodeProcess relay(String name) {
    return child("relay", name, name);
  }

  private NodeProcess child(String role, String name, String folder) {
    var node = new NodeProcess(role, name, dir.resolve(folder), Ports.three());
    node.args.addAll(
        List.of("--origin", origins.stream().map(NodeProcess::url).collect(joining(","))));
    children.add(node);
    return node;
  }

  /** Runs a command against the first origin. */
  Outcome attempt(Object... args) {
    return Outcome.at(
        origins.getFirst().url(), Stream.of(args).map(Object::toString).toArray(String[]::new));
  }

  Outcome run(Object... args) {
    Outcome outcome = attempt(args);
    assertThat(outcome.code()).as("%s%s", outcome.out(), outcome.err()).isZero();
    return outcome;
  }

  /** Publishes, at the head, rows from {@code user-0} on whose one tag {@code t} has this value. */
  Outcome publish(int rows, String value, String... flags) throws Exception {
    Path file = dir.resolve("table.jsonl");
    Files.write(
        file,
        IntStream.range(0, rows)
            .mapToObj(
                row -> "{\"key\": \"user-%d\", \"tags\": {\"t\": \"%s\"}}".formatted(row, value))
            .toList());
    var args =
        new ArrayList<Object>(List.of("publish", file, "--force", "--timeout", "60s", "--at"));
    args.add(origins.getFirst().get("/v1/status").get("head").asLong());
    args.addAll(List.of(flags));
    return run(args.toArray());
  }

  /** Sets a row's tag {@code t} through the first origin, and returns the HTTP status. */
  int write(String writer, int seq, String key, String value) throws Exception {
    String body =
        """
        {"writer": "%s", "seq": %d, "changes": [{"op": "put", "key": "%s", "tags": {"t": "%s"}}]}\
        """
            .formatted(writer, seq, key, value);
    return origins.getFirst().post("/v1/changes", body).statusCode();
  }

  static NodeProcess leaderAmong(List<NodeProcess> candidates) {
    return soon()
        .until(
            () -> {
              for (NodeProcess origin : candidates) {
                if (origin.get("/v1/status").path("leader").asBoolean(false)) {
                  return origin;
                }
              }
              return null;
            },
            Objects::nonNull);
  }

  @Override
  public void close() {
    children.forEach(NodeProcess::close);
    origins.forEach(NodeProcess::close);
  }
}
