package io.tidemark.origin.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.status.RolloutStatus;
import io.tidemark.core.Catalog;
import io.tidemark.core.Health;
import io.tidemark.core.Problem;
import io.tidemark.core.Role;
import io.tidemark.origin.control.Published.Status;
import io.tidemark.server.status.Rollouts;
import io.tidemark.server.status.StatusAssembler;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class RolloutTest {
  private static final Duration LONG = Duration.ofMinutes(10);

  private static Story serving(int subscribers) {
    var story = new Story(subscribers);
    story.refresh();
    return story;
  }

  private static List<String> canaries(Story story) {
    story.runUntil(() -> !story.catalog().rollout().canaries().isEmpty());
    return story.catalog().rollout().canaries();
  }

  @Test
  void onePercentGoFirstAndTheRestFollowInWaves() {
    Story story = serving(300);
    story.publish();
    assertThat(story.catalog().version(2)).as("everyone may download at once").isPresent();
    List<String> canaries = canaries(story);
    story.run(Story.INTERVAL);
    assertThat(story.everServed(2)).hasSize(3).isEqualTo(canaries);

    var sizes = new TreeSet<Integer>();
    story.runUntil(() -> {
      sizes.add(story.everServed(2).size());
      return story.catalog().live() == 2;
    });
    assertThat(sizes).hasSize(1 + Wave.LAST_STEP).endsWith(300);
    assertThat(story.version(1).status()).isEqualTo(Status.RETIRED);
  }

  @ParameterizedTest(name = "that one is vetoed: {0}")
  @ValueSource(booleans = {false, true})
  void aBuildThatKeptAnothersChangesSharesItsFate(boolean vetoed) {
    Story story = serving(300);
    story.publish();
    story.publish(new Terms("", 0, false, false, new Basis(0, null, 0, "").keeping(2, 2)));
    if (vetoed) {
      story.actors.get(canaries(story).getFirst()).vetoes = 2;
    }
    story.run(LONG);
    assertThat(story.version(3).status()).isEqualTo(vetoed ? Status.HALTED : Status.LIVE);
  }

  @Test
  void aVetoedBuildReachesOnlyTheCanariesAndTheyReturn() {
    Story story = serving(300);
    story.publish();
    List<String> canaries = canaries(story);
    story.actors.get(canaries.getFirst()).vetoes = 2;
    story.run(LONG);
    assertThat(story.version(2).status()).isEqualTo(Status.HALTED);
    assertThat(story.version(2).note()).contains(canaries.getFirst(), "vetoed");
    assertThat(story.catalog().version(2).orElseThrow().deltas()).isEmpty();
    assertThat(story.control().releases().needsRollback()).isTrue();
    assertThat(story.control().history().bases(true)).containsExactly(1L, 2L);

    story.rollback(1);
    story.run(Duration.ofSeconds(2));
    assertThat(story.everServed(2)).isEqualTo(canaries.subList(1, 3));
    assertThat(story.everServed(3)).hasSize(300);
    assertThat(story.catalog().live()).isEqualTo(3);
    assertThat(story.catalog().version(2)).isEmpty();
  }

  @Test
  void aVetoOfTheGoodTableStartsNoEndlessRoundOfRollbacks() {
    Story story = serving(5);
    story.publish();
    story.actors.get("sub-0").vetoes = 3;
    story.rollback(0);
    story.run(LONG);
    assertThat(story.catalog().live()).isEqualTo(3);
  }

  @Test
  void aSilentCanaryIsReplacedAndSilentNodesHaltNothing() {
    Story story = serving(20);
    story.actors.get("sub-7").silent = true;
    story.run(Duration.ofSeconds(6));
    story.publish();
    String first = canaries(story).getFirst();
    story.actors.get(first).silent = true;
    story.runUntil(() -> story.catalog().live() == 2);
    assertThat(story.everServed(2)).hasSize(18).doesNotContain(first, "sub-7");
  }

  @Test
  void withTheWholeFleetSilentNothingGoesOutUntried() {
    Story story = serving(20);
    story.actors.values().forEach(actor -> actor.silent = true);
    story.newLeader();
    story.publish();
    story.run(LONG);
    assertThat(story.catalog().rollout().share()).isZero();

    story.actors.values().forEach(actor -> actor.silent = false);
    story.runUntil(() -> story.catalog().live() == 2);
  }

  @Test
  void aBuildThatKillsItsHostsGetsOnlyAFew() {
    Story story = serving(200);
    story.publish();
    for (int second = 0; second < 600; second++) {
      story.run(Duration.ofSeconds(1));
      story.everServed(2).forEach(name -> story.actors.get(name).silent = true);
    }
    assertThat(story.everServed(2)).hasSizeBetween(4, 8);
  }

  @Test
  void aBuildThatSparesTheCanariesAndKillsAWaveGoesNoFurther() {
    Story story = serving(200);
    story.publish();
    List<String> canaries = canaries(story);
    for (int second = 0; second < 600; second++) {
      story.run(Duration.ofSeconds(1));
      story.everServed(2).stream()
          .filter(name -> !canaries.contains(name))
          .forEach(name -> story.actors.get(name).silent = true);
    }
    assertThat(story.everServed(2).size()).as("hosts that were given it").isLessThan(100);
    assertThat(
            Rollouts.status(
                    story.version(2),
                    story.control(),
                    Story.LOG,
                    story.watch.survey(),
                    Story.INTERVAL)
                .waitingFor())
        .isNotEmpty()
        .allMatch(host -> host.reason().contains("silent"));

    story.actors.values().forEach(actor -> actor.silent = false);
    story.runUntil(() -> story.catalog().live() == 2);
  }

  @Test
  void norDoesOneWhoseHostsRestartAndLoadForEver() {
    Story story = serving(200);
    story.publish();
    List<String> canaries = canaries(story);
    for (int second = 0; second < 600; second++) {
      story.run(Duration.ofSeconds(1));
      story.everServed(2).stream()
          .filter(name -> !canaries.contains(name))
          .forEach(name -> story.actors.get(name).state = Health.State.LOADING);
    }
    assertThat(story.catalog().rollout().share()).isEqualTo(Wave.share(1));
  }

  @ParameterizedTest
  @CsvSource({"200, false", "200, true", "30, false"})
  void aNewLeaderWaitsForAWaveWhoseHostsWereLoadingWhenItTookOver(int hosts, boolean restarted) {
    Story story = serving(hosts);
    story.publish();
    List<String> canaries = canaries(story);
    Consumer<Story.Actor> harm =
        host -> {
          if (!host.stuck) {
            host.incarnation++;
            host.version = 0;
          }
          host.stuck = true;
          host.state = Health.State.LOADING;
        };
    shareReached(story, canaries, Story.INTERVAL.multipliedBy(3), harm);
    assertThat(story.catalog().rollout().share()).isEqualTo(Wave.share(1));
    if (restarted) {
      story.newLeader();
    } else {
      story.failOver();
    }
    assertThat(shareReached(story, canaries, LONG, harm)).isEqualTo(Wave.share(1));

    for (Story.Actor host : story.actors.values()) {
      host.stuck = false;
      host.state = Health.State.LIVE;
    }
    story.runUntil(() -> story.catalog().live() == 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aChangeOfLeaderInEachWaveCostsAHealthyRolloutLittle(boolean restarted) {
    Story story = serving(200);
    story.publish();
    long start = story.wallMillis();
    for (int step = 1; step < Wave.LAST_STEP; step++) {
      double share = Wave.share(step);
      story.runUntil(() -> story.catalog().rollout().share() == share);
      story.run(Duration.ofSeconds(2));
      if (restarted) {
        story.newLeader();
      } else {
        story.failOver();
      }
    }
    story.runUntil(() -> story.catalog().live() == 2);
    assertThat(story.wallMillis() - start).isLessThan(Story.INTERVAL.multipliedBy(6).toMillis());
  }

  /** By bad luck they are all in the first waves. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void hostsThatWereLoadingBeforeThePublishDoNotStopANewLeader(boolean restarted) {
    Story story = serving(12);
    story.refresh();
    var order = new Catalog.Rollout(3, List.of(), Wave.share(2));
    List<Story.Actor> loading =
        story.actors.keySet().stream()
            .filter(order::reaches)
            .limit(2)
            .map(story.actors::get)
            .toList();
    assertThat(loading).hasSize(2);
    loading.forEach(host -> host.state = Health.State.LOADING);
    story.run(Story.INTERVAL);
    story.publish();
    story.runUntil(() -> story.catalog().rollout().share() > 0);
    if (restarted) {
      story.newLeader();
    } else {
      story.failOver();
    }
    story.runUntil(() -> story.catalog().live() == 3);
  }

  @Test
  void aZoneThatIsLostInMidRolloutHoldsNothingUp() {
    Story story = serving(900);
    story.publish();
    story.runUntil(() -> story.catalog().rollout().share() > 0);
    for (int i = 0; i < 900; i += 3) {
      story.actors.get("sub-" + i).silent = true;
    }
    story.runUntil(() -> story.catalog().live() == 2);
  }

  @Test
  void hostsThatDiedBeforeTheOriginsRestartedHoldNothingUp() {
    Story story = serving(6);
    List.of("sub-1", "sub-2").forEach(name -> story.actors.get(name).silent = true);
    story.newLeader();
    for (int night = 0; night < 10; night++) {
      story.refresh();
    }
  }

  @Test
  void aRollbackGoesOnThoughItsWavesLoseHosts() {
    Story story = serving(200);
    story.refresh();
    story.rollback(1);
    story.runUntil(() -> story.catalog().rollout().share() > 0);
    story.run(Duration.ofSeconds(1));
    story.everServed(3).forEach(name -> story.actors.get(name).silent = true);
    story.runUntil(() -> story.catalog().live() == 3);
  }

  /** Publishes a build that does this, every few seconds, to its hosts but for the canaries. */
  private static double shareReached(Story story, Duration time, Consumer<Story.Actor> harm) {
    story.publish();
    return shareReached(story, canaries(story), time, harm);
  }

  private static double shareReached(
      Story story, List<String> canaries, Duration time, Consumer<Story.Actor> harm) {
    for (long second = 0; second < time.toSeconds() && story.catalog().live() == 1; second += 4) {
      story.run(Duration.ofSeconds(4));
      story.everServed(2).stream()
          .filter(name -> !canaries.contains(name))
          .map(story.actors::get)
          .forEach(harm);
    }
    return story.catalog().live() == 1 ? story.catalog().rollout().share() : 1;
  }

  private static void die(Story.Actor actor) {
    actor.silent = true;
  }

  private static void leave(Story.Actor actor) {
    actor.silent = actor.leaving;
    actor.leaving = true;
  }

  @Test
  void aWaveWhoseHostsCloseTheirSubscribersHoldsUpTheNext() {
    assertThat(shareReached(serving(200), Story.INTERVAL.multipliedBy(20), RolloutTest::leave))
        .isEqualTo(Wave.share(1));
  }

  @Test
  void aBuildWhoseHostsCloseAndStayAwayNeverReachesEveryone() {
    assertThat(shareReached(serving(200), LONG.multipliedBy(2), RolloutTest::leave)).isLessThan(1);
  }

  @Test
  void aBuildThatKillsTheHostsOfASmallFleetNeverReachesEveryone() {
    assertThat(shareReached(serving(8), LONG.multipliedBy(2), host -> host.silent = true))
        .isLessThan(1);
  }

  @Test
  void aPauseForLostHostsNamesThemUntilItIsResumed() {
    Story story = serving(200);
    shareReached(story, LONG, RolloutTest::leave);
    story.newLeader();
    story.apply(new Command.Steer(2, true));
    story.run(LONG);
    assertThat(story.version(2).note()).contains("are gone, such as sub-");
    var query = new StatusAssembler.Query(1, Duration.ofDays(1), Duration.ofDays(1));
    assertThat(story.observer().status(query).orElseThrow().toString())
        .contains("version 2 is paused");

    story.apply(new Command.Steer(2, false));
    assertThat(story.version(2).note()).isEmpty();
  }

  @Test
  void aRolloutThatLostHostsHavePausedGoesOnOnceItIsResumed() {
    Story story = serving(200);
    assertThat(shareReached(story, LONG, RolloutTest::leave)).isEqualTo(Wave.share(1));
    story.apply(new Command.Steer(2, false));
    story.runUntil(() -> story.catalog().live() == 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  void aResumedRolloutGoesOnUnderANewLeader(int seconds) {
    Story story = serving(200);
    shareReached(story, LONG, RolloutTest::leave);
    story.apply(new Command.Steer(2, false));
    story.run(Duration.ofSeconds(seconds));
    story.failOver();
    story.runUntil(() -> story.catalog().live() == 2);
  }

  @Test
  void aNewLeaderKnowsThatTheWaitForAWaveHasRunOut() {
    Story story = serving(12);
    story.publish();
    List<String> canaries = canaries(story);
    double share = 0;
    for (int second = 0; second < 900 && story.catalog().live() == 1; second++) {
      if (story.catalog().rollout().share() > share) {
        share = story.catalog().rollout().share();
        story.failOver();
      }
      story.run(Duration.ofSeconds(1));
      story.everServed(2).stream()
          .filter(name -> !canaries.contains(name))
          .forEach(name -> story.actors.get(name).silent = true);
    }
    assertThat(share).isEqualTo(shareReached(serving(12), LONG.multipliedBy(2), RolloutTest::die));
  }

  @Test
  void aDeployDuringAPauseExcusesNoHost() {
    Story story = serving(200);
    story.publish();
    List<String> canaries = canaries(story);
    story.apply(new Command.Steer(2, true));
    for (boolean away : List.of(true, false)) {
      story.actors.values().forEach(host -> host.silent = away);
      story.run(Story.INTERVAL);
    }
    story.apply(new Command.Steer(2, false));
    assertThat(shareReached(story, canaries, LONG.multipliedBy(2), RolloutTest::leave))
        .isEqualTo(Wave.share(1));
  }

  @Test
  void aPausedRolloutListsItsLostHostsAtAnyOriginUntilTheyReturn() {
    Story story = serving(200);
    shareReached(story, LONG, RolloutTest::leave);
    story.newLeader();
    story.run(LONG);
    assertThat(waitingFor(story)).isNotEmpty().allMatch(name -> story.actors.get(name).silent);

    story.actors.values().forEach(host -> host.silent = host.leaving = false);
    story.run(Story.INTERVAL);
    assertThat(waitingFor(story)).isEmpty();
  }

  private static List<String> waitingFor(Story story) {
    return Rollouts.status(
            story.version(2), story.control(), Story.LOG, story.watch.survey(), Story.INTERVAL)
        .waitingFor()
        .stream()
        .map(host -> host.name())
        .toList();
  }

  @Test
  void aGoodBuildOutlastsAnyOneHostOfATinyFleet() {
    for (String name : List.of("sub-0", "sub-1", "sub-2")) {
      Story story = serving(3);
      Consumer<Story.Actor> fault = host -> host.silent = host.node.name().equals(name);
      assertThat(shareReached(story, Story.INTERVAL.multipliedBy(7), fault)).isOne();
    }
  }

  @Test
  @ExpectedToFail("one host that dies of the build looks like one that dies of anything else")
  void aBuildThatKillsTheHostsOfATinyFleetNeverReachesEveryone() {
    assertThat(shareReached(serving(3), LONG.multipliedBy(2), host -> host.silent = true))
        .isLessThan(1);
  }

  @Test
  void aBuildWhoseHostsKeepRestartingGoesNoFurtherUntilTheyStop() {
    Story story = serving(200);
    assertThat(shareReached(story, LONG, host -> host.incarnation++)).isEqualTo(Wave.share(1));
    story.runUntil(() -> story.catalog().live() == 2);
  }

  @Test
  void longDeadHostsDoNotMaskABadBuild() {
    Story story = serving(200);
    var order = new Catalog.Rollout(2, List.of(), 0.15);
    story.actors.forEach((name, host) -> host.silent = !order.reaches(name));
    story.newLeader();
    assertThat(shareReached(story, LONG, host -> host.silent = true)).isEqualTo(Wave.share(1));
  }

  /** By the worst of luck it takes just the hosts that have been reached. */
  @ParameterizedTest
  @ValueSource(strings = {"deploy", "scale-down", "outage"})
  void aGoodBuildOutlasts(String event) {
    Story story = serving(12);
    story.publish();
    story.runUntil(() -> story.everServed(2).size() > 2);
    List<Story.Actor> hosts = story.everServed(2).stream().map(story.actors::get).toList();
    hosts.forEach(host -> host.leaving = !event.equals("outage"));
    story.run(Duration.ofSeconds(1));
    for (Story.Actor host : hosts) {
      host.silent = !event.equals("deploy");
      host.leaving = false;
      host.incarnation++;
    }
    story.run(Story.INTERVAL.multipliedBy(event.equals("deploy") ? 7 : 24));
    assertThat(story.catalog().live()).isEqualTo(2);
  }

  @Test
  void aTenthOfALargeFleetThatKeepsRestartingHoldsNothingUp() {
    Story story = serving(200);
    for (int round = 0; round < 30; round++) {
      for (int i = 0; i < 200; i += 10) {
        story.actors.get("sub-" + i).incarnation++;
      }
      story.run(Duration.ofSeconds(4));
      if (round == 2) {
        story.publish();
      }
    }
    assertThat(story.catalog().live()).isEqualTo(2);
  }

  @Test
  void hostsThatKeptRestartingBeforeThePublishHoldNothingUp() {
    Story story = serving(12);
    var order = new Catalog.Rollout(2, List.of(), Wave.share(2));
    for (int round = 0; round < 30; round++) {
      story.actors.forEach((name, host) -> host.incarnation += order.reaches(name) ? 1 : 0);
      story.run(Duration.ofSeconds(4));
      if (round == 0) {
        story.publish();
      }
    }
    assertThat(story.catalog().live()).isEqualTo(2);
  }

  @Test
  void oneVetoOfTheAdoptedTableTakesNoCanariesFromHostsThatAreAway() {
    Story story = serving(4);
    Story.Actor vetoer = story.add("vetoer", Role.SUBSCRIBER);
    vetoer.logId = new UUID(9, 9);
    vetoer.vetoes = 1;
    story.actors.values().forEach(host -> host.silent = !host.equals(vetoer));
    story.run(Story.INTERVAL);
    story.publish();
    story.run(LONG);
    assertThat(story.catalog().live()).isOne();

    story.actors.values().forEach(host -> host.silent = false);
    story.runUntil(() -> story.catalog().live() == 2);
  }

  @Test
  void canariesThatHaveNoRoomAreReplacedUntilOneHas() {
    Story story = serving(20);
    story.publish();
    for (int round = 1; round <= 5; round++) {
      int drafted = round;
      story.runUntil(() -> story.catalog().rollout().canaries().size() == drafted);
      for (String name : story.catalog().rollout().canaries()) {
        story.actors.get(name).stuck = true;
        story.actors.get(name).problems = Problem.Kind.TABLE.of("version 2 does not fit");
      }
    }
    story.runUntil(() -> story.catalog().live() == 2);
    assertThat(story.everServed(2)).hasSize(15);
  }

  @Test
  void aFleetThatVetoedTheFirstTableTakesTheSecond() {
    var story = new Story(5);
    story.actors.values().forEach(actor -> actor.vetoes = 1);
    story.refresh();
    story.refresh();
    assertThat(story.everServed(2)).hasSize(5);
  }

  @Test
  void withNoSubscribersAVersionGoesLiveAtOnce() {
    Story story = serving(0);
    story.publish();
    story.run(Duration.ofSeconds(1 + Wave.LAST_STEP));
    assertThat(story.catalog().live()).isEqualTo(2);
  }

  @Test
  void aCanaryThatCannotSwitchGetsCompanyAndAStragglerIsLeftBehind() {
    Story story = serving(20);
    story.publish();
    String stuck = canaries(story).getFirst();
    story.actors.get(stuck).stuck = true;
    story.run(Story.SETTINGS.patience().minusSeconds(5));
    assertThat(story.everServed(2)).isEmpty();
    story.runUntil(() -> story.catalog().live() == 2);
    assertThat(story.everServed(2)).hasSize(19);
  }

  @Test
  void aHeldRolloutStopsAfterTheCanariesAcrossALeaderChange() {
    Story story = serving(50);
    story.publish(new Terms("", 0, true, false));
    story.run(LONG);
    story.newLeader();
    story.run(LONG);
    assertThat(story.everServed(2)).hasSize(1);

    story.apply(new Command.Steer(2, false));
    story.runUntil(() -> story.catalog().live() == 2);
  }

  @Test
  void aPausedRolloutStandsStillAndALaterPublishFollowsIt() {
    Story story = serving(50);
    story.publish();
    story.runUntil(() -> story.catalog().rollout().share() > 0);
    story.apply(new Command.Steer(2, true));
    story.publish();
    story.run(LONG);
    assertThat(story.catalog().rollout().share()).isEqualTo(Wave.share(1));
    assertThat(story.version(3).status()).isEqualTo(Status.QUEUED);
    assertThat(story.version(3).deltas()).singleElement().matches(delta -> delta.base() == 2);

    story.apply(new Command.Steer(2, false));
    story.runUntil(() -> story.catalog().live() == 3);
    assertThat(story.actors.values()).allMatch(actor -> actor.served.equals(Set.of(1L, 2L, 3L)));
  }

  @Test
  void afterAVetoAQueuedBuildTakesTheCanariesOffTheBadOne() {
    Story story = serving(200);
    story.publish();
    story.publish();
    List<String> canaries = canaries(story);
    story.actors.get(canaries.getFirst()).vetoes = 2;
    story.run(Duration.ofSeconds(3));
    assertThat(story.control().releases().needsRollback()).isFalse();
    assertThat(story.everServed(3)).isEqualTo(canaries);
  }

  @Test
  void oneWaveReachesEveryoneAtOnce() {
    Story story = serving(50);
    story.publish(new Terms("", 0, false, true));
    story.run(Duration.ofSeconds(1));
    assertThat(story.everServed(2)).hasSize(50);
  }

  @Test
  void aSecondRollbackMustNameItsVersion() {
    Story story = serving(3);
    assertThatThrownBy(() -> story.rollback(0)).hasMessageContaining("no earlier version");
    story.refresh();
    assertThat(story.version(story.rollback(0)).terms().rollbackOf()).isEqualTo(1);
    assertThatThrownBy(() -> story.rollback(0)).hasMessageContaining("--to");
    assertThatThrownBy(() -> story.rollback(9)).hasMessageContaining("no version 9");
    assertThat(story.rollback(2)).isEqualTo(4);
  }

  @Test
  void noChainOfDeltasLeadsThroughATableThatWasRolledBackFrom() {
    Story story = serving(3);
    story.refresh();
    story.refresh();
    story.rollback(0);
    story.runUntil(() -> story.catalog().live() == 4);
    assertThat(story.catalog().versions()).map(Catalog.Version::number).containsExactly(2L, 4L);
  }

  @Test
  void aRetryPublishesOnceAndARaceIsRefused() {
    Story story = serving(3);
    story.publish(new Terms("night-1", 0, false, false));
    story.publish(new Terms("night-1", 0, false, false));
    assertThat(story.control().history().next()).isEqualTo(3);

    var late =
        new NewVersion(2, story.replicated(0), List.of(), 1, 1, new Terms("", 0, false, false));
    assertThatThrownBy(() -> story.apply(new Command.Commit(late)))
        .hasMessageContaining("published meanwhile");
  }

  @Test
  void subscribersOfAFormerLogAreAdoptedInWavesAndTheDoorCloses() {
    var story = new Story(100);
    story.actors.values().forEach(actor -> actor.logId = new UUID(9, 9));
    story.refresh();
    story.run(LONG);
    assertThat(story.everServed(1)).isEmpty();

    story.apply(new Command.Adopt(0, 1));
    story.run(Duration.ofSeconds(5));
    assertThat(story.everServed(1)).hasSizeBetween(1, 25);
    story.runUntil(() -> story.catalog().adoptShare() == 0);
    assertThat(story.everServed(1)).hasSize(100);
  }

  @Test
  void adoptionStaysOpenForSubscribersOfAnotherHistoryWithTheSameLogId() {
    var story = new Story(100);
    story.refresh();
    story.actors.values().forEach(actor -> actor.state = Health.State.CUT_OFF);
    story.apply(new Command.Adopt(0, 1));
    story.run(Duration.ofMinutes(40));
    assertThat(story.catalog().adoptShare()).isPositive();

    story.actors.values().forEach(actor -> actor.state = Health.State.LIVE);
    story.runUntil(() -> story.catalog().adoptShare() == 0);
  }

  @Test
  void aRollbackThatFailedIsReportedAndThenBuiltAgainUnderItsId() {
    Story story = serving(3);
    story.refresh();
    var builds = new AtomicInteger();
    Rebuilder failsOnce =
        (_, terms, _) -> {
          if (builds.incrementAndGet() == 1) {
            throw new IOException("no majority");
          }
          return story.version(story.publish(terms));
        };
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      var rollbacks = new Rollbacks(story.state, failsOnce.on(threads));
      assertThatThrownBy(rollbacks.start("again", 0, false)::join)
          .hasMessageContaining("no majority");
      assertThat(rollbacks.start("again", 0, false))
          .as("for a caller that polls")
          .isCompletedExceptionally();
      assertThat(rollbacks.start("again", 0, false).join().number()).isEqualTo(3);
      assertThat(rollbacks.start("again", 0, false).join().number()).isEqualTo(3);
    }
    assertThat(builds).hasValue(2);
  }

  @Test
  void withBuildsQueuedARollbackRestoresTheLiveTable() {
    Story story = serving(3);
    story.publish(new Terms("", 0, true, false));
    for (int queued = 0; queued < 3; queued++) {
      assertThat(story.control().releases().rollbackTarget(0).number()).isOne();
      story.publish();
    }
  }

  @Test
  void justAfterAVetoARollbackGoesNoFurtherBackThanTheLiveTable() {
    Story story = serving(3);
    story.refresh();
    story.apply(new Command.Halt(story.publish(), "vetoed"));
    assertThat(story.control().releases().rollbackTarget(0).number()).isEqualTo(2);
  }

  @Test
  void aBuildQueuedBehindARollbackDoesNotMakeTheUndoneTableTheDefault() {
    Story story = serving(3);
    story.refresh();
    story.rollback(0);
    story.publish();
    assertThatThrownBy(() -> story.rollback(0)).hasMessageContaining("--to");
    story.runUntil(() -> story.catalog().live() == 4);
    assertThat(story.control().releases().rollbackTarget(0).number()).isEqualTo(3);
  }

  @Test
  void aRollbackKeepsItsTargetWhenItFailsAndWhenAPublishTakesItsNumber() {
    Story story = serving(3);
    story.refresh();
    var builds = new AtomicInteger();
    Rebuilder unlucky =
        (number, terms, _) -> {
          if (builds.incrementAndGet() <= 2) {
            story.publish();
          }
          if (builds.get() == 1) {
            throw new IOException("no majority");
          }
          story.apply(
              new Command.Commit(
                  new NewVersion(number, story.replicated(0), List.of(), 1, 1, terms)));
          return story.version(number);
        };
    var rollbacks = new Rollbacks(story.state, unlucky.on(Runnable::run));
    assertThat(rollbacks.start("undo", 0, false)).isCompletedExceptionally();
    assertThat(rollbacks.start("undo", 0, false)).isCompletedExceptionally();
    Published rollback = rollbacks.start("undo", 0, false).join();
    assertThat(rollback.number()).isEqualTo(5);
    assertThat(rollback.terms().rollbackOf()).isOne();
  }

  /** Halts a build, publishes a held one, and commits the automatic rollback after a pause. */
  private static CompletableFuture<?> rollBackBehindAHeldBuild(Story story, Runnable meanwhile) {
    story.apply(new Command.Halt(story.publish(), "vetoed"));
    story.run(Duration.ofSeconds(1));
    story.publish(new Terms("", 0, true, false));
    Rebuilder slow =
        (_, terms, _) -> {
          meanwhile.run();
          return story.version(story.publish(terms));
        };
    return new Rollbacks(story.state, slow.on(Runnable::run)).afterHalt(new Random(1));
  }

  @Test
  void theRollbackAfterAHaltGivesWayToABuildThatIsResumedMeanwhile() {
    for (boolean goesLive : List.of(false, true)) {
      Story story = serving(3);
      Runnable resume =
          () -> {
            story.apply(new Command.Steer(3, false));
            story.runUntil(() -> !goesLive || story.catalog().live() == 3);
          };
      assertThat(rollBackBehindAHeldBuild(story, resume)).isCompletedExceptionally();
      story.run(LONG);
      assertThat(story.catalog().live()).isEqualTo(3);
    }
  }

  @Test
  void theRollbackAfterAHaltOvertakesABuildThatStaysHeld() {
    Story story = serving(3);
    assertThat(rollBackBehindAHeldBuild(story, () -> {})).isCompleted();
    story.runUntil(() -> story.catalog().live() == 4);
  }

  @Test
  void theCatalogClosesAVersionFromTheMomentThatItIsUndone() {
    Story story = serving(3);
    story.refresh();
    story.refresh();
    assertThat(statesIn(story)).containsExactly("retired", "retired", "live", "unknown", "unknown");
    story.rollback(0);
    assertThat(statesIn(story))
        .containsExactly("retired", "retired", "rolled back", "rolling", "unknown");
    assertThat(story.catalog().undoesLive()).isTrue();
    story.apply(new Command.Halt(4, "vetoed"));
    assertThat(statesIn(story)).containsExactly("retired", "retired", "live", "halted", "unknown");
  }

  @Test
  void theCatalogStatesEveryVersionThatWasEverUndone() {
    Story story = serving(3);
    story.refresh();
    story.rollback(0);
    story.runUntil(() -> story.catalog().live() == 3);
    story.publish();
    story.publish();
    assertThat(statesIn(story))
        .containsExactly("retired", "rolled back", "live", "rolling", "queued");
    story.rollback(0);
    story.runUntil(() -> story.catalog().live() == 6);
    assertThat(statesIn(story))
        .containsExactly("retired", "rolled back", "retired", "withdrawn", "withdrawn");
  }

  private static List<String> statesIn(Story story) {
    return LongStream.rangeClosed(1, 5).mapToObj(v -> story.catalog().state(v).words()).toList();
  }

  @Test
  void aVetoInALateWaveIsRolledBackThoughAHeldBuildIsQueued() {
    Story story = serving(50);
    story.publish();
    story.publish(new Terms("", 0, true, false));
    story.runUntil(() -> story.control().releases().wave().step() == 2);
    story.apply(new Command.Halt(2, "vetoed"));
    assertThat(story.version(3).status()).isEqualTo(Status.WITHDRAWN);
    assertThat(story.control().releases().needsRollback()).isTrue();

    story.run(Duration.ofSeconds(1));
    story.publish(new Terms("", 0, true, false));
    assertThat(story.control().releases().needsRollback()).as("after losing its number").isTrue();
    story.rollback(1);
    assertThat(story.control().releases().needsRollback()).isFalse();
  }

  @Test
  void aVetoDuringAPauseStartsNoQueuedBuildUnlessAnEarlierReleaseLoggedIt() {
    for (boolean heedsWaits : List.of(true, false)) {
      Story story = serving(5);
      story.publish();
      story.publish();
      story.apply(new Command.Steer(2, true));
      story.apply(new Command.Halt(2, "vetoed", heedsWaits));
      assertThat(story.version(3).status())
          .isEqualTo(heedsWaits ? Status.WITHDRAWN : Status.ROLLING);
    }
  }

  private static String ticket(Story story, String name) {
    story.run(Duration.ofSeconds(1));
    story.apply(new Command.OpenTicket(name, story.wallMillis(), 15_000));
    return name;
  }

  @Test
  void aLateCopyOfAResumeLeavesALaterPauseAlone() {
    Story story = serving(5);
    story.publish(new Terms("", 0, true, false));
    var resume = new Command.Ticketed(ticket(story, "first"), new Command.Steer(2, false));
    story.apply(resume);
    story.apply(new Command.Ticketed(ticket(story, "second"), new Command.Steer(2, true)));
    assertThatThrownBy(() -> story.apply(resume)).isInstanceOf(NotAllowedException.class);
    assertThat(story.control().releases().wave().paused()).isTrue();
  }

  /** Its caller would otherwise take another ticket, and roll back a second time. */
  @Test
  void aRollbackThatWasCommittedIsNeverCalledLate() {
    Story story = serving(3);
    story.refresh();
    var terms = new Terms(Tickets.rollbackId(ticket(story, "once")), 1, false, false);
    story.publish(terms);
    story.run(Duration.ofSeconds(20));
    story.publish(terms);
    assertThat(story.control().history().all()).hasSize(3);
  }

  @Test
  void aRollbackCommitsOnlyWhileItsCallerWaits() {
    Story story = serving(3);
    story.refresh();
    var open = new Command.OpenTicket("ended", story.wallMillis(), 600_000);
    List.of(open, new Command.EndTicket("ended"), open).forEach(story::apply);
    ticket(story, "lapsed");
    story.apply(new Command.RenewTicket(ticket(story, "renewed"), 30_000));
    story.run(Duration.ofSeconds(20));

    for (String late : List.of("ended", "lapsed")) {
      assertThatThrownBy(() -> story.apply(new Command.RenewTicket(late, 600_000)))
          .hasMessageContaining("ran out of time");
      assertThatThrownBy(() -> story.publish(new Terms(Tickets.rollbackId(late), 1, false, false)))
          .hasMessageContaining("ran out of time");
    }
    assertThat(story.publish(new Terms(Tickets.rollbackId("renewed"), 1, false, false)))
        .isEqualTo(3);
  }

  @Test
  void aRollbacksIdStandsForOneTarget() {
    Story story = serving(3);
    story.refresh();
    story.refresh();
    Rebuilder rebuilder = (_, terms, _) -> story.version(story.publish(terms));
    var rollbacks = new Rollbacks(story.state, rebuilder.on(Runnable::run));
    for (long to : List.of(1L, 1L, 0L)) {
      assertThat(rollbacks.start("undo", to, false).join().number()).isEqualTo(4);
    }
    assertThatThrownBy(() -> rollbacks.start("undo", 2, false).join())
        .hasMessageContaining("used for a rollback to version 1");
  }

  @Test
  void aVersionIsNotOutWhileItIsRolledBack() {
    Story story = serving(3);
    story.refresh();
    story.rollback(1);
    story.runUntil(() -> story.catalog().live() == 3);
    story.refresh();
    assertThat(statusOf(story, 2).done()).isFalse();
    assertThat(statusOf(story, 2).note()).isEqualTo("it was rolled back by version 3");
    assertThat(statusOf(story, 1).note()).isEmpty();
    story.rollback(2);
    assertThat(statusOf(story, 2).note()).isEmpty();
  }

  private static RolloutStatus statusOf(Story story, long version) {
    return Rollouts.status(
        story.version(version), story.control(), Story.LOG, story.watch.survey(), Story.INTERVAL);
  }

  @Test
  void aForgottenCanaryOfAHeldBuildGetsOneSuccessor() {
    Story story = serving(5);
    story.publish(new Terms("", 0, true, false));
    story.run(LONG);
    List<String> dead = canaries(story);
    story.actors.get(dead.getFirst()).silent = true;
    story.run(LONG);
    var survey = story.watch.survey();
    assertThat(RolloutPilot.replacing(List.of("other"), story.control(), Story.LOG, survey))
        .isEmpty();

    story.apply(RolloutPilot.replacing(dead, story.control(), Story.LOG, survey).orElseThrow());
    assertThat(RolloutPilot.replacing(dead, story.control(), Story.LOG, survey)).isEmpty();
    story.apply(new Command.Enrol(List.of(), dead, List.of()));
    story.run(LONG);

    assertThat(story.everServed(2)).hasSize(2);
    assertThat(statusOf(story, 2).state()).isEqualTo("held");
    assertThat(statusOf(story, 2).waitingFor()).isEmpty();
  }

  @Test
  void aHeldBuildWaitsForItsCanaryUntilItIsResumed() {
    Story story = serving(5);
    story.publish(new Terms("", 0, true, false));
    story.run(LONG);
    story.actors.get(canaries(story).getFirst()).silent = true;
    story.newLeader();
    story.run(Story.SETTINGS.patience().minusSeconds(5));
    assertThat(story.everServed(2)).hasSize(1);
    story.run(LONG);
    assertThat(story.everServed(2)).hasSize(1);
    assertThat(statusOf(story, 2).toString()).contains("held for this canary");
    story.apply(new Command.Steer(2, false));
    story.run(LONG);
    assertThat(story.everServed(2)).hasSize(5);
  }
}
