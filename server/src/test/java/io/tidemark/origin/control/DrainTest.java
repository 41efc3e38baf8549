package io.tidemark.origin.control;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.status.FleetStatus;
import io.tidemark.core.Features;
import io.tidemark.core.Health.State;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.Slice;
import io.tidemark.origin.control.Story.Actor;
import io.tidemark.server.status.StatusAssembler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DrainTest {
  private Story story = new Story(0);

  @ParameterizedTest(name = "--max-unready {0}, {1} s each: {2} of 100")
  @CsvSource({"0, 20, 2", "0, 200, 5", "0, 500, 10", "25, 20, 25", "0.1, 5, 1"})
  void soManyAreAwayAtOnceAndTheVersionGoesLiveOnlyAfterTheLast(
      double percent, int seconds, int most) {
    story = new Story(100, Story.SETTINGS.withMaxUnready(percent));
    long version = start(ofSeconds(seconds));
    int peak = 0;
    for (int step = 0; step < 10_000 && story.catalog().live() != version; step++) {
      story.run(ofSeconds(1));
      peak = Math.max(peak, away().size());
      if (step % 97 == 96) {
        story.newLeader();
      }
    }
    assertThat(peak).isEqualTo(most);
    assertThat(story.catalog().live()).isEqualTo(version);
    assertThat(story.everServed(version)).hasSize(100);
  }

  @Test
  void eachSliceInEachZoneHasAPlaceOfItsOwn() {
    for (int i = 0; i < 12; i++) {
      var node = new Node("sub-" + i, Role.SUBSCRIBER, "z" + i % 2, "", "");
      story.actors.put(node.name(), new Actor(node.holding(new Slice(i % 4 / 2, 2))));
    }
    prepare(ofSeconds(30));
    story.publish(new Terms("", 0, false, true));
    story.run(ofSeconds(10));

    assertThat(away()).hasSize(4);
    assertThat(away().stream().map(host -> host.node.zone() + host.node.slice()))
        .doesNotHaveDuplicates();
  }

  @Test
  void twoTablesOfTheSameHostsShareTheirPlaces() {
    List<Story> tables = List.of(new Story(4), new Story(4));
    tables.getLast().drained.join(tables.getFirst().drained);
    for (Story table : tables) {
      story = table;
      // Each table has other hosts that lack room.
      prepare(ofSeconds(20));
      int first = 2 * tables.indexOf(table);
      List.of(first, first + 1).forEach(i -> table.actors.get("sub-" + i).drains = null);
    }
    List<Long> versions =
        tables.stream().map(table -> table.publish(new Terms("", 0, false, true))).toList();

    for (int second = 0; second < 200; second++) {
      tables.forEach(table -> table.run(ofSeconds(1)));
      assertThat(
              tables.stream().flatMap(table -> table.control().roster().permits().held().stream()))
          .hasSizeLessThanOrEqualTo(1);
    }
    for (int i = 0; i < 2; i++) {
      assertThat(tables.get(i).everServed(versions.get(i))).hasSize(4);
    }
  }

  @Test
  void aPermitThatIsOnlyProposedTakesItsPlaceToo() {
    var other = new Drained(new ControlState());
    other.join(story.drained);
    other.grant(0, 0, _ -> List.of(new Permit("sub-1", 1, 1, 1, 0, 0, 0)));

    var elsewhere = new ArrayList<Set<String>>();
    for (long nanos : List.of(0L, ofMinutes(1).toNanos())) {
      story.drained.grant(
          0,
          nanos,
          hosts -> {
            elsewhere.add(hosts);
            return List.of();
          });
    }
    assertThat(elsewhere).containsExactly(Set.of("sub-1"), Set.of());
  }

  @Test
  void noneIsGivenBeforeEveryNodeIsUpgraded() {
    story = new Story(3);
    story.refresh();
    story.actors.values().forEach(host -> host.drains = ofSeconds(5));
    story.publish();
    story.run(ofMinutes(1));
    assertThat(story.control().roster().permits()).isEqualTo(Permits.NONE);
  }

  @Test
  void aSilentHostIsNamedAndKeepsItsPlaceForTenMinutes() {
    Actor lost = loseOneOf(10);
    story.run(ofMinutes(9));
    assertThat(away()).containsExactly(lost);
    assertThat(problems()).anyMatch(text -> text.matches(".*late back.*" + lost.node.name()));

    story.run(ofSeconds(70));
    assertThat(away()).hasSize(2);
  }

  @Test
  void forgettingItFreesItsPlaceAtOnce() {
    Actor lost = loseOneOf(10);
    story.run(ofSeconds(10));
    story.apply(new Command.Enrol(List.of(), List.of(lost.node.name()), List.of()));
    story.run(ofSeconds(3));
    assertThat(away()).hasSize(2);
  }

  @Test
  void anOrdinaryDrainIsNoProblem() {
    story = new Story(10);
    story.run(ofMinutes(11));
    long version = start(ofSeconds(20));
    story.runUntil(() -> {
      assertThat(problems()).isEmpty();
      return story.catalog().live() == version;
    });
  }

  @Test
  void aRolloutHaltsIfDrainedHostsKeepFailingToReturn() {
    story = new Story(10);
    prepare(ofSeconds(20));
    long version = story.publish(new Terms("", 0, false, true));
    story.run(ofSeconds(5));
    for (int second = 0; second < 1900 && story.control().rollingVersion() == version; second++) {
      away().forEach(host -> host.silent = true);
      story.run(ofSeconds(1));
    }
    assertThat(story.version(version).note()).contains("keep failing to return");
    assertThat(away()).hasSize(3);
  }

  @ParameterizedTest(name = "and started again: {0}")
  @ValueSource(booleans = {false, true})
  void aRolloutHaltsIfAProbeKeepsStoppingDrainedHostsCleanly(boolean restarted) {
    story = new Story(10);
    prepare(ofDays(1));
    long version = story.publish(new Terms("", 0, false, true));
    var lost = new HashSet<Actor>();
    for (int minute = 0; minute < 35 && story.control().rollingVersion() == version; minute++) {
      story.run(ofMinutes(1));
      List<Actor> probed = away();
      lost.addAll(probed);
      probed.forEach(this::stopCleanly);
      if (restarted) {
        probed.forEach(DrainTest::startAgain);
      }
    }
    assertThat(story.version(version).note()).contains("keep failing to return");
    assertThat(lost).hasSize(restarted ? 1 : 3);
  }

  @Test
  void oneHostThatKeepsRestartingHoldsItsPlaceButHaltsNoVersionThatOthersHaveLoaded() {
    story = new Story(10);
    long version = start(ofSeconds(20));
    story.runUntil(() -> story.everServed(version).size() == 2 && !away().isEmpty());
    Actor sick = away().getFirst();
    for (int minute = 0; minute < 15; minute++) {
      startAgain(sick);
      story.run(ofMinutes(1));
      assertThat(away()).containsExactly(sick);
    }
    assertThat(story.control().rollingVersion()).isEqualTo(version);
    assertThat(problems()).anyMatch(text -> text.matches(".*late back.*" + sick.node.name()));

    sick.silent = true;
    story.run(ofMinutes(10));
    story.runUntil(() -> story.everServed(version).size() == 9);
  }

  @Test
  void twoThatHoldEveryPlaceHaltIt() {
    story = new Story(20, Story.SETTINGS.withMaxUnready(10));
    prepare(ofSeconds(20));
    long version = story.publish(new Terms("", 0, false, true));
    story.runUntil(() -> story.everServed(version).size() == 2 && away().size() == 2);
    List<Actor> sick = away();
    for (int restarts = 0; restarts < 3; restarts++) {
      assertThat(story.control().rollingVersion()).isEqualTo(version);
      sick.forEach(DrainTest::startAgain);
      story.run(ofMinutes(1));
      assertThat(away()).isEqualTo(sick);
    }
    assertThat(story.version(version).note()).contains("keep failing to return");
  }

  @Test
  void aDeployThatReplacesEveryDrainedHostHaltsNothing() {
    story = new Story(20, Story.SETTINGS.withMaxUnready(25));
    prepare(ofMinutes(1));
    long version = story.publish(new Terms("", 0, false, true));
    story.runUntil(() -> away().size() == 5);
    List<Actor> replaced = away();
    for (Actor host : replaced) {
      stopCleanly(host);
      story.run(ofSeconds(3));
    }
    story.run(ofMinutes(9));
    assertThat(away()).isEqualTo(replaced);
    story.runUntil(() -> story.catalog().live() == version);
    assertThat(story.control().roster().nodes()).hasSize(15);
  }

  private void stopCleanly(Actor host) {
    host.leaving = true;
    story.run(ofSeconds(2));
    host.silent = true;
  }

  /** It is unready anyway, so it asks for nothing. */
  private static void startAgain(Actor host) {
    host.drains = null;
    host.drainRequest = 0;
    host.stuck = true;
    host.incarnation++;
    host.leaving = false;
    host.silent = false;
  }

  @Test
  void aPausedRolloutTakesNoFurtherHostAway() {
    story = new Story(10);
    prepare(ofSeconds(20));
    long version = story.publish(new Terms("", 0, false, true));
    story.runUntil(() -> !away().isEmpty());
    story.apply(new Command.Steer(version, true));
    story.run(ofMinutes(2));
    assertThat(story.everServed(version)).hasSize(1);
    assertThat(away()).isEmpty();
  }

  @Test
  void neitherAnOldReportNorAnOldDecisionFreesAPlace() {
    story = new Story(2);
    prepare(ofSeconds(20));
    var before = List.copyOf(story.watch.survey().heard(Role.SUBSCRIBER));
    story.publish(new Terms("", 0, false, true));
    story.runUntil(() -> !away().isEmpty());
    Permits given = story.control().roster().permits();

    away().getFirst().silent = true;
    story.newLeader();
    story.watch.hear(before);
    story.apply(new Command.SetPermits(new Permits(given.serial(), List.of(), 0, 0, 0, 0, false)));
    story.run(ofSeconds(10));
    assertThat(story.control().roster().permits()).isEqualTo(given);
  }

  private Actor loseOneOf(int hosts) {
    story = new Story(hosts);
    long version = start(ofSeconds(20));
    story.runUntil(() -> story.everServed(version).size() == 2 && !away().isEmpty());
    Actor lost = away().getFirst();
    lost.silent = true;
    return lost;
  }

  private long start(Duration away) {
    prepare(away);
    return story.publish();
  }

  private void prepare(Duration away) {
    story.apply(new Command.EnableFeature(Features.RELEASE_5));
    story.refresh();
    story.run(ofSeconds(2));
    story.actors.values().forEach(host -> host.drains = away);
  }

  private List<Actor> away() {
    return story.actors.values().stream().filter(host -> host.state == State.LOADING).toList();
  }

  private List<String> problems() {
    var query = new StatusAssembler.Query(10, ofDays(1), ofDays(1));
    return story.observer().status(query).orElseThrow().problems().stream()
        .map(FleetStatus.Problem::text)
        .toList();
  }
}
