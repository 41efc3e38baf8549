package io.tidemark.origin.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.Features;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.codec.MissingFeatureException;
import io.tidemark.core.fleet.NodeInfo;
import io.tidemark.origin.control.FeatureGate.TableServer;
import io.tidemark.origin.fleet.OriginHealth;
import io.tidemark.origin.ledger.ReplicatedState.Context;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FeatureGateTest {
  private static final NodeInfo OLD = new NodeInfo("0.4.0", null);
  private static final NodeInfo NEW = new NodeInfo("0.5.0", null, List.of("later"));
  private static final Command ENABLE = new Command.EnableFeature("later");

  private final Story story = new Story(7);
  private final Map<String, NodeInfo> voters = new HashMap<>(Map.of("a", NEW, "b", NEW, "c", NEW));
  private final FeatureGate gate =
      new FeatureGate(
          story.state, () -> story.watch.survey(), () -> List.of("a", "b", "c"), this::standing);

  private OriginHealth standing(String name) {
    return voters.containsKey(name)
        ? new OriginHealth(
            voters.get(name), false, true, 0, 0, "", Map.of(), Set.of(), Map.of(), 0, 0)
        : null;
  }

  @BeforeEach
  void upgradeAllButOne() {
    story.actors.values().forEach(actor -> actor.nodeInfo = NEW);
    story.actors.get("sub-3").nodeInfo = OLD;
    story.run(Duration.ofSeconds(10));
  }

  private void assertWaitsFor(String nodes) {
    assertThat(gate.due()).isEmpty();
    assertThatThrownBy(() -> gate.require("later"))
        .hasMessage("the feature later is not enabled: it waits for an upgrade of " + nodes);
  }

  @Test
  void itIsDueOnceTheLastNodeHasIt() {
    assertWaitsFor("sub-3");
    story.actors.get("sub-3").nodeInfo = NEW;
    story.run(Duration.ofSeconds(2));
    assertThat(gate.due()).containsExactly(ENABLE);
  }

  @Test
  void theFeaturesOfTheLastReleaseWaitForNoNode() {
    voters.put("a", new NodeInfo("0.5.0", null, Features.supported()));
    voters.remove("c");
    gate.standsByWhile(() -> true);
    story.newLeader();
    assertThat(gate.imminent()).contains(Features.TABLES);
    assertThat(gate.due())
        .containsExactlyElementsOf(
            Features.BASELINE.stream().map(Command.EnableFeature::new).toList());
  }

  @Test
  void aNewClusterIsNotReadyWithoutEveryFeatureUnlessItStandsBy() {
    var own = new NodeInfo("0.5.0", null, Features.supported());
    voters.replaceAll((_, _) -> own);
    var empty = new Story(0);
    for (String feature : Features.BASELINE) {
      empty.state.apply(
          new Command.EnableFeature(feature).toBytes(), new Context(Story.LOG, 0, 0, 0));
    }
    empty.newLeader();
    var its =
        new FeatureGate(empty.state, () -> empty.watch.survey(), voters::keySet, this::standing);
    assertThat(its.imminent()).isEmpty();
    assertThat(its.due()).isEmpty();

    its.isUnusedWhile(() -> true);
    assertThat(its.imminent()).contains(Features.RELEASE_5);
    assertThat(its.due())
        .containsExactly(
            new Command.EnableFeature(Features.RELEASE_5),
            new Command.EnableFeature(Features.RELEASE_5_1));

    its.standsByWhile(() -> true);
    assertThat(its.imminent()).isEmpty();
    assertThat(its.due()).isEmpty();
  }

  @Test
  void onlyNodesThatHaveReportedWithoutItAreSaidToLackIt() {
    voters.put("b", OLD);
    voters.remove("c");
    assertThat(gate.lackedBy("later")).containsExactly("b", "sub-3");
  }

  @Test
  void aVoterThatIsOldOrSilentHoldsItBackForEver() {
    story.actors.get("sub-3").nodeInfo = NEW;
    voters.put("b", OLD);
    voters.remove("c");
    story.run(Duration.ofMinutes(11));
    assertWaitsFor("b, c");
  }

  @Test
  void aSilentNodeHoldsItBackForTenMinutesAlsoUnderALeaderThatNeverHeardIt() {
    story.actors.get("sub-3").silent = true;
    story.run(Duration.ofMinutes(1));
    assertWaitsFor("sub-3");
    story.newLeader();
    story.run(Duration.ofMinutes(9));
    assertWaitsFor("sub-3");
    story.run(Duration.ofMinutes(2));
    assertThat(gate.due()).containsExactly(ENABLE);
  }

  @Test
  void soDoesOneThatLeftAndMayBeRestarting() {
    story.actors.get("sub-3").leaving = true;
    story.run(Duration.ofSeconds(2));
    story.actors.remove("sub-3");
    story.run(Duration.ofMinutes(9));
    assertWaitsFor("sub-3");
    story.run(Duration.ofMinutes(2));
    assertThat(gate.due()).containsExactly(ENABLE);
  }

  @Test
  void aRefusalNamesOnlyTheFirstFew() {
    story.actors.values().forEach(actor -> actor.nodeInfo = OLD);
    story.run(Duration.ofSeconds(2));
    assertWaitsFor("sub-0, sub-1, sub-2, sub-3, sub-4 and 2 more");
  }

  @Test
  void anOriginPassesOverNeitherAFeatureNorACommandThatItLacks() {
    ControlState.Applied before = story.state.applied();
    byte[] unknown = FieldWriter.toBytes(Command.FORMAT, out -> out.message(900, _ -> {}));
    for (byte[] command : List.of(ENABLE.toBytes(), unknown)) {
      assertThatThrownBy(() -> story.state.apply(command, new Context(Story.LOG, 0, 0, 0)))
          .isInstanceOf(MissingFeatureException.class)
          .hasMessageEndingWith("upgrade this node");
    }
    assertThat(story.state.applied()).isSameAs(before);
  }

  @Test
  void soDoesOneThatLeftBeforeThisLeaderStarted() {
    story.actors.get("sub-3").leaving = true;
    story.run(Duration.ofSeconds(2));
    story.actors.remove("sub-3");
    story.newLeader();
    story.run(Duration.ofMinutes(9));
    assertThat(gate.due()).isEmpty();
    story.run(Duration.ofMinutes(2));
    assertThat(gate.due()).containsExactly(ENABLE);
  }

  @Test
  void aLeaderThatStartedFromASnapshotListensForTenMinutes() {
    story.actors.get("sub-3").nodeInfo = NEW;
    story.state.restore(story.state.snapshot());
    story.run(Duration.ofMinutes(9));
    assertThat(gate.due()).isEmpty();
    story.run(Duration.ofMinutes(2));
    assertThat(gate.due()).containsExactly(ENABLE);
  }

  @Test
  void aNodeOfAnotherTableHoldsItBack() {
    var other = new Story(2);
    other.actors.values().forEach(actor -> actor.nodeInfo = NEW);
    other.run(Duration.ofSeconds(10));
    var its =
        new FeatureGate(other.state, () -> other.watch.survey(), voters::keySet, this::standing);
    its.decideWith(() -> Stream.of(gate));
    assertThat(its.due()).isEmpty();
    story.actors.get("sub-3").nodeInfo = NEW;
    story.run(Duration.ofSeconds(2));
    assertThat(its.due()).contains(ENABLE);
  }

  private void assertInheritanceWaitsFor(String nodes) {
    assertThatThrownBy(() -> gate.inherit(List.of("later")))
        .hasMessage("the feature later is not enabled: it waits for an upgrade of " + nodes);
  }

  @Test
  void aSilentVoterDoesNotHoldUpARestoreOrATakeoverButAnOlderOneDoes() {
    story.actors.get("sub-3").nodeInfo = NEW;
    story.run(Duration.ofSeconds(2));
    voters.remove("c");
    assertThat(gate.inherit(List.of("later"))).containsExactly(ENABLE);
    assertThat(gate.suitsVoters("later")).isTrue();

    voters.put("c", OLD);
    assertInheritanceWaitsFor("c");
    assertThat(gate.suitsVoters("later")).isFalse();
  }

  @Test
  void anOriginThatHearsNoMajorityCannotTell() {
    story.actors.get("sub-3").nodeInfo = NEW;
    story.run(Duration.ofSeconds(2));
    voters.keySet().retainAll(Set.of("a"));
    assertThatThrownBy(() -> gate.inherit(List.of("later"))).hasMessageContaining("yet to hear");
    assertThat(gate.suitsVoters("later")).isFalse();
  }

  @Test
  void anOlderHostHoldsUpARestoreOnlyIfThisClusterServesIt() {
    story.publish();
    assertInheritanceWaitsFor("sub-3");

    var empty = new Story(2);
    empty.actors.values().forEach(actor -> actor.nodeInfo = OLD);
    empty.run(Duration.ofSeconds(10));
    var its =
        new FeatureGate(empty.state, () -> empty.watch.survey(), voters::keySet, this::standing);
    assertThat(its.lackedBy("later")).hasSize(2);
    assertThat(its.inherit(List.of("later"))).containsExactly(ENABLE);
  }

  @Test
  void aTableServerCountsLikeAnyOtherNode() {
    story.actors.get("sub-3").nodeInfo = NEW;
    story.run(Duration.ofSeconds(2));
    gate.countAlso(() -> List.of(new TableServer("ts", OLD, Duration.ofMinutes(9))));
    assertWaitsFor("ts");
    assertInheritanceWaitsFor("ts");
    gate.countAlso(() -> List.of(new TableServer("ts", null, Duration.ofMinutes(9))));
    assertWaitsFor("ts");
    gate.countAlso(() ->
        List.of(
            new TableServer("ts", NEW, Duration.ZERO),
            new TableServer("gone", OLD, Duration.ofMinutes(11))));
    assertThat(gate.due()).containsExactly(ENABLE);
  }

  @Test
  void aNewClusterHasItsFoundersFeaturesThoughOneHasFallenSilent() {
    voters.replaceAll((_, _) -> NodeInfo.own(null));
    voters.remove("c");
    var empty = new Story(0);
    empty.run(Duration.ofSeconds(10));
    var its =
        new FeatureGate(
            empty.state, () -> empty.watch.survey(), () -> List.of("a", "b", "c"), this::standing);
    its.isUnusedWhile(() -> true);
    for (String feature : Features.supported()) {
      assertThat(its.imminent()).contains(feature);
      Command next = its.due().getFirst();
      assertThat(next).isEqualTo(new Command.EnableFeature(feature));
      empty.apply(next);
    }
    assertThat(its.imminent()).isEmpty();
  }

  @Test
  void anOriginThatRestartsAfterARestoreStillWaitsForTheFormerFleet() {
    story.actors.get("sub-3").nodeInfo = NEW;
    story.run(Duration.ofSeconds(2));
    gate.asksOfRecovery(span -> span.toMinutes() > 9);
    assertThat(gate.due()).isEmpty();
    gate.asksOfRecovery(span -> span.toMinutes() > 11);
    assertThat(gate.due()).containsExactly(ENABLE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHostOfADroppedTableHoldsItBackForTenMinutesOrUntilItIsUpgraded(boolean upgraded) {
    var other = new Story(0);
    other.run(Duration.ofSeconds(10));
    var its =
        new FeatureGate(other.state, () -> other.watch.survey(), voters::keySet, this::standing);
    gate.decideWith(() -> Stream.of(its));
    its.asksOfDrops(() -> List.of(Story.LOG));
    gate.leaveNodesToOthers(Story.LOG);
    other.run(Duration.ofMinutes(9));
    assertThat(its.due()).isEmpty();
    if (upgraded) {
      its.decideWith(() -> Stream.of(gate));
      story.actors.get("sub-3").nodeInfo = NEW;
      story.run(Duration.ofSeconds(2));
    } else {
      other.run(Duration.ofMinutes(2));
    }
    assertThat(its.due()).containsExactly(ENABLE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"before this process", "in the replay of the log", "just now"})
  void aDropHoldsItBackForTenMinutesUnlessTheTablesHostsAreKnown(String when) {
    var other = new Story(0);
    var its =
        new FeatureGate(other.state, () -> other.watch.survey(), voters::keySet, this::standing);
    its.asksOfDrops(() -> List.of(Story.LOG));
    story.actors.get("sub-3").nodeInfo = NEW;
    story.run(Duration.ofSeconds(2));
    var unheard = new Story(0);
    FeatureGate dropped =
        when.equals("just now")
            ? gate
            : new FeatureGate(
                unheard.state, () -> unheard.watch.survey(), voters::keySet, this::standing);
    if (!when.equals("before this process")) {
      dropped.decideWith(() -> Stream.of(its));
      dropped.leaveNodesToOthers(Story.LOG);
    }

    other.run(Duration.ofMinutes(9));
    assertThat(its.due()).hasSize(when.equals("just now") ? 1 : 0);
    other.run(Duration.ofMinutes(2));
    assertThat(its.due()).containsExactly(ENABLE);
  }

  @Test
  void heldTimeShowsAsTheEndOfDowngrades() {
    voters.put("a", NodeInfo.own(null));
    assertThat(gate.waiting().get(Features.RELEASE_5)).doesNotContain("downgrade");
    gate.mayHoldTimeWhile(() -> true);
    assertThat(gate.waiting().get(Features.RELEASE_5)).contains("downgraded to 0.4.1");
  }

  @Test
  void aStandbyWaitsForItsPrimaryOrForTenMinutesAfterATakeover() {
    story.actors.get("sub-3").nodeInfo = NEW;
    gate.standsByWhile(() -> true);
    story.run(Duration.ofMinutes(11));
    assertThat(gate.due()).isEmpty();
    assertThat(gate.inherit(List.of("later"))).containsExactly(ENABLE);

    gate.standsByWhile(() -> false);
    story.run(Duration.ofMinutes(9));
    assertThat(gate.due()).isEmpty();
    story.run(Duration.ofMinutes(2));
    assertThat(gate.due()).containsExactly(ENABLE);
  }
}
