package io.tidemark.cli.accidents;

import static io.tidemark.cli.accidents.NodeProcess.soon;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Slice;
import io.tidemark.formats.Json;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** Opens the folders of a killed fleet of release 0.3.0. */
@EnabledIfSystemProperty(named = "long", matches = "true")
class ReleaseThreeNightsTest extends ReleaseThreeSite {
  @Test
  void aHostThatIsUpgradedBeforeTheCanaryDoesNotTakeTheHeldBuild() throws Exception {
    try (var cluster = origins(dir, 3).start()) {
      String name = BIDDERS.getLast();
      NodeProcess bidder = cluster.subscriber(name, name).start().awaitReady();
      for (int second = 0; second < 15; second++) {
        assertThat(bidder.get("/v1/status").get("version"))
            .isEqualTo(facts.at("/" + name + "/version"));
        Thread.sleep(1000);
      }
      requireWhole(
          cluster.subscriber(BIDDERS.getFirst(), BIDDERS.getFirst()).start().awaitReady(),
          BIDDERS.getFirst());
      requireWhole(bidder, name);
    }
  }

  @Test
  void everyNodeGoesOnWithItsStampsAndBookmarks() throws Exception {
    try (var cluster = originsBackThen().start()) {
      requireWhole(cluster, "primary");
      NodeProcess relay = cluster.relay("relay").start().awaitReady();
      var bidders = new LinkedHashMap<String, NodeProcess>();
      for (String name : BIDDERS) {
        bidders.put(name, cluster.subscriber(name, name).start());
      }
      for (String name : BIDDERS) {
        requireWhole(bidders.get(name).awaitReady(), name);
        assertThat(bidders.get(name).get("/v1/status").required("snapshot_loads").asInt()).isZero();
      }
      assertThat(relay.get("/v1/status").get("position")).isEqualTo(facts.at("/primary/head"));

      Path input = dir.resolve("input");
      assertThat(cluster.run("export", "--stamp", input).out().lines())
          .containsExactlyInAnyOrderElementsOf(fact("backed_up"));
      assertThat(cluster.run("log", "--after-stamp", input).out()).hasLineCount(3);
      cluster.run("rollout", "resume");
      for (NodeProcess bidder : bidders.values()) {
        soon().until(() -> read(bidder, "user-2").contains("held"));
      }
      cluster.run("publish", input, "--wait", "--force=size,older");
      assertThat(rows(cluster)).containsExactlyInAnyOrderElementsOf(fact("primary/rows"));

      requireWriter(cluster, 4);
      requireRefusal(cluster);
      requireBookmark(cluster);
      requireFinishedRuns(cluster);
      requireUnfinishedRuns(cluster);
      List<String> before = rows(cluster);
      cluster.origins.forEach(NodeProcess::close);
      assertThat(rows(cluster.start())).containsExactlyInAnyOrderElementsOf(before);
      requireErasure(cluster);
      for (NodeProcess bidder : bidders.values()) {
        soon().until(() -> read(bidder, "user-2").contains("later"));
      }
    }
  }

  @Test
  void aHostThatIsGivenASliceKeepsThatPartOfItsFolder() throws Exception {
    try (var cluster = originsBackThen().start()) {
      cluster.relay("relay").start().awaitReady();
      String name = BIDDERS.getFirst();
      var slice = Slice.holding("user-2", 2);
      NodeProcess bidder = cluster.subscriber(name, name);
      bidder.args.addAll(List.of("--table", "default:" + slice));
      bidder.start().awaitReady();

      List<String> held =
          fact(name + "/rows").stream()
              .filter(row ->
                  Slice.holding(Json.mapper().readTree(row).get("key").asString(), 2).equals(slice))
              .toList();
      assertThat(held).hasSizeBetween(1, fact(name + "/rows").size() - 1);
      soon()
          .untilAsserted(() ->
              assertThat(bidder.lines("/v1/dump").stream().skip(1))
                  .containsExactlyInAnyOrderElementsOf(held));
      assertThat(bidder.get("/v1/status").required("snapshot_loads").asInt()).isZero();
    }
  }

  /** The row has been mended since this write was refused, and a late copy must not be saved. */
  private static void requireRefusal(ProcessCluster cluster) throws Exception {
    String late =
        """
        {"writer": "refused", "seq": 1,
         "changes": [{"op": "increment", "key": "word", "name": "n", "by": 1}]}\
        """;
    assertThat(cluster.origins.getFirst().post("/v1/changes", late).body())
        .contains("not_a_number");
  }
}
