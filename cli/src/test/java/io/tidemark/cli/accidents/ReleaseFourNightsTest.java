package io.tidemark.cli.accidents;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens the folders and backups of a killed fleet of release 0.4.0. */
@EnabledIfSystemProperty(named = "long", matches = "true")
class ReleaseFourNightsTest extends ReleaseThreeSite {
  /** Of the one tag that has any. */
  private static final Instant DEADLINE = Instant.ofEpochSecond(2_058_678_616);

  ReleaseFourNightsTest() {
    super("5b987f0d");
  }

  @Test
  void everyNodeOpensWholeAndGoesOn() throws Exception {
    try (var cluster = originsBackThen().start()) {
      requireWhole(cluster, "primary");
      requireNamedTable(cluster, 2);
      cluster.relay("relay").start().awaitReady();
      // The canary comes last.
      for (String name :
          BIDDERS.stream()
              .sorted(Comparator.comparingLong(each -> facts.at("/" + each + "/version").asLong()))
              .toList()) {
        NodeProcess bidder = cluster.subscriber(name, name).start();
        requireWhole(bidder.awaitReady(), name);
        assertThat(bidder.get("/v1/status").required("snapshot_loads").asInt()).isZero();
      }
      assertThat(cluster.run("export", "--stamp", dir.resolve("input")).out().lines())
          .containsExactlyInAnyOrderElementsOf(fact("backed_up"));
      requireWriter(cluster, 4);
      requireBookmark(cluster);
      requireFinishedRuns(cluster);
      requireUnfinishedRuns(cluster);
    }
  }

  @Test
  void aStandbyAndARestoredClusterOpenWhole() throws Exception {
    for (String name : List.of("standby", "restored")) {
      try (var cluster = origins(dir.resolve(name), 1).start()) {
        requireWhole(cluster, name);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBackupOfAllTablesIsRestoredWhole(boolean today) throws Exception {
    ProcessCluster empty = origins(dir.resolve("new"), 1);
    try (var cluster = (today ? empty : backThen(empty)).start()) {
      cluster.run("restore", "--from", dir.resolve("all-tables"));
      assertThat(rows(cluster)).containsExactlyInAnyOrderElementsOf(fact("backed_up"));
      // An export goes by the time of its position.
      Path change =
          Files.writeString(dir.resolve("now.jsonl"), "{\"op\": \"delete\", \"key\": \"none\"}\n");
      cluster.run("write", change, "--table=spend");
      boolean expired = today && Instant.now().isAfter(DEADLINE);
      requireNamedTable(cluster, expired ? 1 : 2);
      requireWriter(cluster, 3);
      requireBookmark(cluster);
      requireErasure(cluster);
    }
  }

  /** Its second row is the one that expires. */
  private void requireNamedTable(ProcessCluster cluster, int rows) {
    String head = cluster.run("cut", "--quiet", "--table=spend").out().strip();
    assertThat(cluster.run("export", "--table=spend", "--at", head).out().lines())
        .containsExactlyInAnyOrderElementsOf(fact("spend").subList(0, rows));
    assertThat(
            cluster.run("table", "list", "--json").json().path("tables").findValuesAsString("name"))
        .containsExactlyInAnyOrder("default", "spend");
  }
}
