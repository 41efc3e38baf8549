package io.tidemark.cli.accidents;

import static io.tidemark.cli.accidents.NodeProcess.JSON;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.net.FileTrees;
import io.tidemark.origin.upgrade.Released;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Starts today's origins on the folders that each released build left. */
@EnabledIfSystemProperty(named = "long", matches = "true")
class ReleasedNightsTest {
  private static final Duration FIRST_SWEEP = Duration.ofSeconds(8);

  /** In a cluster that was killed, the first origin's last entry is torn as well. */
  @ParameterizedTest
  @MethodSource("io.tidemark.origin.upgrade.Released#all")
  void theyOpenWhole(String name, @TempDir Path dir) throws Exception {
    List<Path> folders = Released.unpack(name, dir);
    JsonNode facts = JSON.readTree(dir.resolve("facts.json"));
    if (name.endsWith("killed")) {
      Path open = Released.file(folders.getFirst(), "log_inprogress.*");
      byte[] bytes = Files.readAllBytes(open);
      Files.write(open, Arrays.copyOf(bytes, Released.usedBytes(bytes) - 5));
    }
    try (var cluster = ReleasedSite.origins(dir, folders.size()).start()) {
      requireFacts(cluster, facts);
      assertThat(cluster.write("later", 1, "b", "new")).isEqualTo(200);

      for (NodeProcess origin : cluster.origins) {
        origin.close();
        assertThat(origin.dir.resolve("raft")).isNotEmptyDirectory();
      }
      // Finalised on one origin alone, so that the others must not import again.
      FileTrees.delete(folders.getLast().resolve("raft"));
      requireFacts(cluster.start(), facts);
      assertThat(cluster.run("get", "b").out()).contains("new");
    }
  }

  /** The log and the cut may then be dropped, but no row. */
  @ParameterizedTest
  @ValueSource(strings = {"a24d765-killed", "a24d765-snapshot"})
  void theirRowsOutliveTheDefaultRetention(String name, @TempDir Path dir) throws Exception {
    int members = Released.unpack(name, dir).size();
    try (var cluster = new ProcessCluster(dir, members).start()) {
      Thread.sleep(FIRST_SWEEP);
      cluster.origins.forEach(NodeProcess::close);
      List<String> rows = ReleasedSite.rows(cluster.start());
      assertThat(cluster.write("w", 1, "b", "doubled")).as("a used number").isEqualTo(409);

      Path copy = Files.createDirectory(dir.resolve("copy"));
      Released.unpack(name, copy);
      try (var keeping = ReleasedSite.origins(copy, members).start()) {
        assertThat(rows)
            .isNotEmpty()
            .containsExactlyInAnyOrderElementsOf(ReleasedSite.rows(keeping));
      }
    }
  }

  private static void requireFacts(ProcessCluster cluster, JsonNode facts) throws Exception {
    for (NodeProcess origin : cluster.origins) {
      JsonNode status = origin.get("/v1/status");
      assertThat(status.get("log_id")).isEqualTo(facts.get("log_id"));
      assertThat(status.get("head").asLong()).isGreaterThanOrEqualTo(facts.get("head").asLong());
      assertThat(status.get("term").asLong()).as("the old build reached 2").isGreaterThan(2);
      assertThat(origin.get("/v1/sources").at("/sources/0/offset").asLong()).isEqualTo(199);
    }
    assertThat(cluster.run("export", "--at", facts.get("cut")).out().lines())
        .containsExactlyInAnyOrderElementsOf(
            facts.get("rows").valueStream().map(JsonNode::asString).toList());
    assertThat(cluster.write("w", 1, "b", "doubled")).as("a used number").isEqualTo(409);
  }
}
