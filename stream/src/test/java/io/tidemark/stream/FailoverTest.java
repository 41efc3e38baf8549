package io.tidemark.stream;

import static io.tidemark.stream.Tree.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Health;
import io.tidemark.core.Role;
import io.tidemark.simkit.SimHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class FailoverTest {
  @Test
  void aHealthyTreeDeliversWithinAFrameAndStaysPut() {
    var tree = new Tree(6, 30);
    int moves = tree.moves();
    tree.sim.runFor(seconds(8));

    assertThat(tree.worstLag()).isLessThan(Duration.ofMillis(30));
    assertThat(tree.moves()).isEqualTo(moves);
    tree.readers.forEach((name, reader) -> {
      Report own = tree.origins.reports.get(name);
      assertThat(tree.origins.reports.get(own.upstream()).node().zone())
          .isEqualTo(own.node().zone());
    });
    assertThat(tree.relays.values().stream().mapToInt(Relay::children).sum()).isEqualTo(30);
  }

  @Test
  void aKilledRelaysChildrenScatterOverTheirStandbysAtOnce() {
    var tree = new Tree(6, 60);
    List<Reader> orphans = tree.childrenOf("relay-0");
    tree.sim.host("relay-0").kill();
    tree.sim.runFor(seconds(0.5));

    assertThat(tree.worstLag()).isLessThan(Duration.ofMillis(50));
    assertThat(orphans.stream().map(reader -> reader.feed.upstream()).distinct())
        .hasSizeGreaterThan(2)
        .doesNotContain("relay-0");
  }

  @Test
  void aFrozenRelaysChildrenMoveToTheirStandbyAndComeBackOneByOne() {
    var tree = new Tree(6, 40);
    List<Reader> children = tree.childrenOf("relay-1");
    tree.sim.host("relay-1").pause();
    tree.sim.runFor(seconds(4));
    assertThat(tree.childrenOf("relay-1")).isEmpty();

    tree.sim.host("relay-1").resume();
    tree.await(() -> !tree.childrenOf("relay-1").isEmpty(), seconds(30));
    assertThat(tree.childrenOf("relay-1").size()).isLessThan(children.size());
    tree.await(() -> tree.childrenOf("relay-1").equals(children), seconds(30));
    assertThat(tree.worstLag()).isLessThan(Duration.ofMillis(200));
  }

  @Test
  void oneRelayKilledAndAnotherFrozenHurtsEvenThoseWhoHadBothOnlyBriefly() {
    var tree = new Tree(3, 30);
    tree.sim.host("relay-0").kill();
    tree.sim.host("relay-1").pause();
    tree.sim.runFor(seconds(4));

    assertThat(tree.worstLag()).isLessThan(Duration.ofMillis(250));
    assertThat(tree.childrenOf("relay-2")).hasSize(30);
  }

  @Test
  void aChildLeftWithNoStandbyDialsARelayThatItHadGivenUpOn() {
    var tree = new Tree(3, 12);
    tree.origins.changesPerStep = 1;
    tree.sim.host("relay-0").kill();
    tree.sim.runFor(seconds(14));
    tree.startRelay("relay-0");
    tree.sim.runFor(seconds(2));
    tree.sim.host("relay-1").kill();
    tree.sim.host("relay-2").pause();
    tree.sim.runFor(seconds(2));

    assertThat(tree.worstLag()).isLessThan(Duration.ofMillis(250));
  }

  @Test
  void whenPrimaryAndStandbyBothFreezeAChildFindsAThird() {
    var tree = new Tree(3, 20);
    tree.sim.host("relay-0").pause();
    tree.sim.host("relay-1").powerLoss();
    tree.sim.runFor(seconds(4));

    assertThat(tree.worstLag()).isLessThan(seconds(1));
  }

  @Test
  void aStandbyCoversARelaysShortPauseAndNobodyMoves() {
    var tree = new Tree(3, 30);
    tree.sim.runFor(seconds(1));
    int moves = tree.moves();
    tree.sim.host("relay-0").pause();
    tree.sim.runFor(seconds(0.07));
    tree.sim.host("relay-0").resume();
    tree.sim.runFor(seconds(1));

    assertThat(tree.worstLag()).isLessThan(Duration.ofMillis(60));
    assertThat(tree.moves()).isEqualTo(moves);
  }

  @Test
  void losingAPrimaryAndAStandbyTogetherCostsAFewFrames() {
    var tree = new Tree(6, 60);
    tree.sim.runFor(seconds(1));
    tree.sim.host("relay-0").pause();
    tree.sim.host("relay-1").pause();
    tree.sim.runFor(seconds(3));

    assertThat(tree.worstLag()).isLessThan(Duration.ofMillis(100));
  }

  @Test
  void halfTheRelaysLosePowerAtOnce() {
    var tree = new Tree(12, 60);
    tree.hosts("relay").subList(0, 6).forEach(SimHost::powerLoss);
    tree.sim.runFor(seconds(4));
    assertThat(tree.worstLag()).isLessThan(seconds(1));
  }

  @Test
  void childrenDoNotGoBackToARelayThatIsStillBehind() {
    var tree = new Tree(3, 9);
    SimHost slow = tree.sim.host("relay-0");
    tree.sim
        .network()
        .delay((_, to) -> Duration.ofMillis(to.equals(slow) ? 150 : 1), Duration.ZERO);
    tree.sim.runFor(seconds(1));
    int moves = tree.moves();
    tree.sim.runFor(seconds(15));

    assertThat(tree.childrenOf("relay-0")).isEmpty();
    assertThat(tree.moves()).isEqualTo(moves);
  }

  @Test
  void aFrozenRelayIsLeftEvenWhileNothingIsWritten() {
    var tree = new Tree(3, 12);
    tree.origins.changesPerStep = 0;
    tree.sim.runFor(seconds(1));
    tree.sim.host("relay-0").pause();
    tree.sim.runFor(seconds(0.8));

    assertThat(tree.childrenOf("relay-0")).isEmpty();
    tree.running()
        .forEach(reader -> assertThat(reader.staleness()).isLessThan(Duration.ofMillis(250)));
  }

  @Test
  void relaysFailOverBetweenOriginsTheSameWay() {
    var tree = new Tree(6, 18);
    tree.sim.host("origin-0").pause();
    tree.sim.runFor(seconds(3));
    tree.sim.host("origin-1").kill();
    tree.sim.runFor(seconds(3));

    assertThat(tree.worstLag()).isLessThan(Duration.ofMillis(250));
    assertThat(tree.relays.values()).allMatch(relay -> "origin-2".equals(relay.upstream()));
  }

  @Test
  void aRelayThatIsAliveButCutOffIsLeft() {
    var tree = new Tree(3, 12);
    var others = new ArrayList<>(tree.hosts("origin"));
    others.addAll(List.of(tree.sim.host("relay-1"), tree.sim.host("relay-2")));
    tree.sim.network().partition(List.of(tree.sim.host("relay-0")), others);
    tree.sim.runFor(seconds(12));

    assertThat(tree.worstLag()).isLessThan(Duration.ofMillis(200));
    assertThat(tree.relays.get("relay-0").children()).isZero();
    assertThat(tree.relays.get("relay-0").health().state()).isEqualTo(Health.State.CUT_OFF);
  }

  @Test
  void whenTheOriginsPauseNobodyMoves() {
    var tree = new Tree(6, 30);
    int moves = tree.moves();
    int lookups = tree.origins.lookups;
    tree.origins.paused = true;
    tree.sim.runFor(seconds(2));
    tree.origins.paused = false;
    tree.sim.runFor(seconds(2));

    assertThat(tree.moves()).isEqualTo(moves);
    assertThat(tree.origins.lookups).isEqualTo(lookups);
    assertThat(tree.worstLag()).isLessThan(Duration.ofMillis(30));
  }

  @Test
  void aDrainingRelayHandsItsChildrenOverUnnoticed() {
    var tree = new Tree(6, 30);
    tree.sim.await(tree.relays.get("relay-0").leave(), seconds(4));
    assertThat(tree.childrenOf("relay-0")).isEmpty();
    tree.sim.runFor(seconds(1));

    assertThat(tree.worstLag()).isLessThan(Duration.ofMillis(50));
    assertThat(tree.origins.catalog().nodes(Role.RELAY)).hasSize(5);
  }

  @Test
  void subscribersFollowTheOriginsOnlyUntilThereIsARelay() {
    var tree = new Tree(0, 40);
    assertThat(tree.running()).allMatch(reader -> reader.feed.upstream().startsWith("origin"));

    tree.startRelay("relay-0");
    tree.await(() -> tree.childrenOf("relay-0").size() == 40, seconds(10));
    assertThat(tree.worstLag()).isLessThan(Duration.ofMillis(50));
  }

  @Test
  void manyRelaysFormTwoLevelsThatSurviveTheLossOfAZonesFeeders() {
    var tree = new Tree(30, 15);
    tree.origins.changesPerStep = 1;
    Supplier<List<String>> onOrigins =
        () ->
            tree.relays.keySet().stream()
                .filter(
                    name -> String.valueOf(tree.relays.get(name).upstream()).startsWith("origin"))
                .toList();
    tree.await(() -> onOrigins.get().size() == 6, seconds(20));

    List<String> feeders =
        onOrigins.get().stream()
            .filter(name -> tree.node(name, Role.RELAY).zone().equals("z0"))
            .toList();
    feeders.forEach(name -> tree.sim.host(name).kill());
    tree.sim.runFor(seconds(2));
    assertThat(feeders).hasSize(2);
    assertThat(tree.worstLag()).isLessThan(Duration.ofMillis(250));
  }

  @Test
  void aSlowOrFrozenChildCostsItsSiblingsNothing() {
    var tree = new Tree(1, 8);
    tree.origins.changesPerStep = 100;
    Reader slow = tree.readers.remove("sub-0");
    Reader frozen = tree.readers.remove("sub-1");
    slow.host.linkRate(200_000);
    frozen.host.pause();
    tree.sim.runFor(seconds(8));
    assertThat(tree.worstLag()).isLessThan(Duration.ofMillis(30));

    slow.host.linkRate(0);
    frozen.host.resume();
    tree.readers.putAll(Map.of("sub-0", slow, "sub-1", frozen));
    tree.awaitLive();
  }

  @Test
  void aBatchThatTakesSecondsToArriveIsNotMistakenForADeadParent() {
    var tree = new Tree(2, 2);
    tree.hosts("sub").forEach(host -> host.linkRate(10_000_000));
    int moves = tree.moves();
    tree.origins.save(4, 1 << 20);
    long head = tree.origins.head();

    tree.await(
        () -> tree.running().stream().allMatch(reader -> reader.position >= head), seconds(8));
    assertThat(tree.moves() - moves).isLessThanOrEqualTo(4);
  }

  @Test
  void aLargeBatchThatKeepsComingIsNotStartedAfresh() {
    var tree = new Tree(6, 2);
    tree.hosts("sub").forEach(host -> host.linkRate(10_000_000));
    tree.origins.changesPerStep = 0;
    tree.origins.save(4, 1 << 20);
    long head = tree.origins.head();

    tree.await(
        () -> tree.running().stream().allMatch(reader -> reader.position >= head), seconds(4));
  }
}
