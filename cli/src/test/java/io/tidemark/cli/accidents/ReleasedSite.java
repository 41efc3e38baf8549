package io.tidemark.cli.accidents;

import static io.tidemark.cli.accidents.NodeProcess.JSON;
import static io.tidemark.cli.accidents.NodeProcess.soon;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.Main;
import io.tidemark.cli.local.Jvm;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Each story begins with all that a release left on disk: see the scripts in {@code released/}. */
abstract class ReleasedSite {
  private final String commit;

  @TempDir Path dir;
  JsonNode facts;

  ReleasedSite(String commit) {
    this.commit = commit;
  }

  @BeforeEach
  void unpack() throws Exception {
    unpack("site-" + commit, dir);
    facts = JSON.readTree(dir.resolve("facts.json"));
  }

  static void unpack(String name, Path dir) throws Exception {
    Path archive = Path.of(ReleasedSite.class.getResource("/released/" + name + ".tgz").toURI());
    var tar = new ProcessBuilder("tar", "xzf", archive.toString(), "-C", dir.toString());
    assertThat(tar.start().waitFor()).isZero();
  }

  /** The files only grow older, and their log must still be there. */
  static ProcessCluster origins(Path folder, int members) throws IOException {
    var cluster = new ProcessCluster(folder, members);
    cluster.origins.forEach(origin ->
        origin.args.addAll(List.of("--log-retention", "36500d", "--max-downtime", "36500d")));
    return cluster;
  }

  /** The site's origins, with their wall clocks set back to when its cut was still held. */
  ProcessCluster originsBackThen() throws IOException {
    return backThen(origins(dir, 3));
  }

  ProcessCluster backThen(ProcessCluster cluster) throws IOException {
    Instant made = Files.getLastModifiedTime(dir.resolve("facts.json")).toInstant();
    Path library;
    try (var folders = Files.list(Path.of("/usr/lib"))) {
      library =
          folders
              .map(folder -> folder.resolve("faketime/libfaketimeMT.so.1"))
              .filter(Files::exists)
              .findAny()
              .orElseGet(() -> Assumptions.abort("libfaketime is not installed"));
    }
    long ahead = Long.parseLong(System.getenv().getOrDefault("FAKETIME", "0"));
    var clock =
        Map.of(
            "LD_PRELOAD", library.toString(),
            "FAKETIME", "%+d".formatted(ahead + Duration.between(Instant.now(), made).toSeconds()),
            "FAKETIME_DONT_FAKE_MONOTONIC", "1",
            "FAKETIME_FORCE_MONOTONIC_FIX", "0",
            "NO_FAKE_STAT", "1");
    cluster.origins.forEach(origin -> origin.environment.putAll(clock));
    return cluster;
  }

  /** The list of lines at this path in the facts. */
  List<String> fact(String path) {
    return facts.requiredAt("/" + path).valueStream().map(JsonNode::asString).toList();
  }

  static List<String> rows(ProcessCluster cluster) {
    String head = cluster.run("cut", "--quiet").out().strip();
    return cluster.run("export", "--at", head).out().lines().toList();
  }

  static String read(NodeProcess node, String key) throws Exception {
    return node.post("/v1/read", "{\"keys\": [\"" + key + "\"]}").body();
  }

  /** The erased key stays so through a build that has it. */
  static void requireErasure(ProcessCluster cluster) throws Exception {
    cluster.publish(3, "later", "--wait");
    soon().until(() -> read(cluster.origins.getFirst(), "user-2").contains("later"));
    assertThat(read(cluster.origins.getFirst(), "user-1")).contains("[null]");
  }

  /** {@code write --follow} goes on after the three lines that its bookmark counts. */
  void requireBookmark(ProcessCluster cluster) throws Exception {
    // Two runs on one machine take turns at the one path that the bookmark is for.
    try (var turn = FileChannel.open(Path.of("/tmp/tidemark-" + commit + ".lock"), CREATE, WRITE);
        var _ = turn.lock()) {
      Path file = Path.of("/tmp/tidemark-" + commit + "-lines.jsonl");
      try {
        follow(Files.copy(dir.resolve("lines.jsonl"), file, REPLACE_EXISTING), cluster);
      } finally {
        Files.deleteIfExists(file);
      }
    }
  }

  private void follow(Path file, ProcessCluster cluster) throws Exception {
    String line = "{\"op\": \"put\", \"key\": \"fourth\", \"tags\": {\"t\": \"line\"}}\n";
    Files.writeString(file, line, APPEND);
    NodeProcess origin = cluster.origins.getFirst();
    // The file is a copy, with another inode. A first start after an upgrade obeys no flag.
    assertThat(exitOf(file, origin)).contains("--resume");
    assertThat(exitOf(file, origin, "--resume")).isNull();
    assertThat(read(origin, "lines")).contains("{\"n\":\"3\"}");
  }

  /** What a follower said as it exited; null if it saved the new line and went on. */
  private String exitOf(Path file, NodeProcess origin, String... flags) throws Exception {
    var command = new ArrayList<>(Jvm.command(List.of("brief"), List.of("-Xmx256m"), Main.class));
    command.addAll(List.of("write", "--follow", file.toString(), "--name", "lines"));
    command.addAll(List.of(flags));
    command.addAll(List.of("--origin", origin.url()));
    Path said = dir.resolve("write.log");
    Process writer =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(said.toFile()).start();
    try {
      soon().until(() -> !writer.isAlive() || read(origin, "fourth").contains("line"));
      return writer.isAlive() ? null : Files.readString(said);
    } finally {
      writer.destroyForcibly().onExit().join();
    }
  }
}
