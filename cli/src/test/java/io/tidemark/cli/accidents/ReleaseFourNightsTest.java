package io.tidemark.cli.accidents;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** Opens the folders and backups of a killed fleet of release 0.4.0. */
@EnabledIfSystemProperty(named = "long", matches = "true")
class ReleaseFourNightsTest extends ReleaseThreeSite {
  ReleaseFourNightsTest() {
    super("5b987f0d");
  }

  @Test
  void everyNodeOpensWholeAndGoesOn() throws Exception {
    try (var cluster = originsBackThen().start()) {
      requireWhole(cluster, "primary");
      requireNamedTable(cluster);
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

  @Test
  void aBackupOfAllTablesIsRestoredWhole() throws Exception {
    try (var cluster = backThen(origins(dir.resolve("new"), 1)).start()) {
      cluster.run("restore", "--from", dir.resolve("all-tables"));
      assertThat(rows(cluster)).containsExactlyInAnyOrderElementsOf(fact("backed_up"));
      requireNamedTable(cluster);
      requireWriter(cluster, 3);
      requireBookmark(cluster);
      requireErasure(cluster);
    }
  }

  private void requireNamedTable(ProcessCluster cluster) {
    String head = cluster.run("cut", "--quiet", "--table=spend").out().strip();
    assertThat(cluster.run("export", "--table=spend", "--at", head).out().lines())
        .hasSize(2)
        .containsExactlyInAnyOrderElementsOf(fact("spend"));
    assertThat(
            cluster.run("table", "list", "--json").json().path("tables").findValuesAsString("name"))
        .containsExactlyInAnyOrder("default", "spend");
  }
}
