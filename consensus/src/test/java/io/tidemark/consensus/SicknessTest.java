package io.tidemark.consensus;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.consensus.Fleet.Origin;
import io.tidemark.core.io.Link;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a dead or sick member costs a writer, in simulated time, at 2,000 changes a second. */
class SicknessTest {

  private static final long HEALTHY_MILLIS = 15;

  private long seed = Long.getLong("seed", 1);

  @SuppressWarnings("ImmutableEnumChecker") // The lambdas hold nothing.
  enum FailureDetector {
    FULL_DISK("disk refuses writes", origin -> origin.host.disk().full(true)),
    FAILING_DISK("disk refuses writes", origin -> origin.host.disk().broken(true)),
    SLOW_DISK("disk is slow", origin -> origin.syncTime = ofMillis(450)),
    STALLING_DISK("disk is slow", origin -> origin.stalls = true),
    HUNG_DISK("disk does not answer", origin -> origin.syncTime = Duration.ofDays(1)),
    LOSSY_LINK("link", origin -> origin.loss = 0.05),
    // Too little for a leader, and enough for a follower.
    CHOKED_LINK("", origin -> origin.host.linkRate(2_000_000)),
    BADLY_CHOKED_LINK("link", origin -> origin.host.linkRate(1_000_000));

    final String words;
    final Consumer<Origin> strike;

    FailureDetector(String words, Consumer<Origin> strike) {
      this.words = words;
      this.strike = strike;
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void aKilledOrFrozenLeaderCostsOneShortElection(int size) {
    for (Consumer<Origin> fault :
        List.<Consumer<Origin>>of(origin -> origin.host.kill(), origin -> origin.host.pause())) {
      var fleet = new Fleet(seed, size).settle();
      long term = fleet.term();
      fault.accept(fleet.leader());
      long worst = fleet.worstMillisOver(ofSeconds(1));
      System.out.println(size + " members, leader lost: " + worst + " ms");
      assertThat(worst).isLessThan(135);
      assertThat(fleet.term()).isEqualTo(term + 1);
    }
  }

  @ParameterizedTest
  @EnumSource
  void aSickLeaderIsReplacedAndNamed(FailureDetector sickness) {
    for (int size : new int[] {3, 5}) {
      var fleet = new Fleet(seed, size).settle();
      Origin sick = fleet.leader();
      long term = fleet.term();
      endure(fleet, sick, sickness);
      assertThat(fleet.leader()).isNotSameAs(sick);
      assertThat(fleet.term()).isEqualTo(term + 1);
    }
  }

  @Test
  void aLossyLeaderOfFiveIsReplacedThoughItsLossesComeSlowly() {
    var fleet = new Fleet(47, 5).settle();
    endure(fleet, fleet.leader(), FailureDetector.LOSSY_LINK);
  }

  @ParameterizedTest
  @EnumSource
  void aSickFollowerIsNamedAndDeposesNobody(FailureDetector sickness) {
    var fleet = new Fleet(seed, 3).settle();
    long term = fleet.term();
    endure(fleet, fleet.follower(), sickness);
    assertThat(fleet.term()).isEqualTo(term);
  }

  private static void endure(Fleet fleet, Origin sick, FailureDetector sickness) {
    String who = (sick == fleet.leader() ? "leader of " : "follower of ") + fleet.names.size();
    sickness.strike.accept(sick);
    long first = fleet.worstMillisOver(ofSeconds(2));
    long later = fleet.worstMillisOver(ofSeconds(4));
    System.out.println(who + " with " + sickness + ": " + first + " ms, then " + later + " ms");
    assertThat(first).isLessThan(250);
    assertThat(later).isLessThan(2 * HEALTHY_MILLIS);
    Map<String, String> named = fleet.leader().status().sick();
    assertThat(named.keySet()).isSubsetOf(sick.name);
    assertThat(named.getOrDefault(sick.name, "")).contains(sickness.words);
  }

  @ParameterizedTest
  @EnumSource
  void whenAllAreSickTheLeadDoesNotGoBackAndForth(FailureDetector sickness) {
    var fleet = new Fleet(seed, 3).settle();
    long term = fleet.term();
    IntSupplier leaders = fleet.countLeaders();
    fleet.origins.forEach(sickness.strike);
    fleet.sim.runFor(ofSeconds(10));
    long tries = fleet.term() - term;
    fleet.sim.runFor(ofSeconds(40));
    long later = fleet.term() - term - tries;
    System.out.println("all with " + sickness + ": " + tries + " terms, then " + later);
    assertThat(tries).isLessThanOrEqualTo(5);
    assertThat(later).isLessThanOrEqualTo(1);
    assertThat(leaders.getAsInt()).as("at most one turn each").isLessThanOrEqualTo(3);
  }

  @Test
  void eachLeaderInTurnIsChokedAsTheLastRecovers() {
    var fleet = new Fleet(seed, 3).settle();
    for (int turn = 0; turn < 3; turn++) {
      Origin sick = fleet.leader();
      sick.host.linkRate(1_000_000);
      long worst = fleet.worstMillisOver(ofSeconds(10));
      sick.host.linkRate(0);
      System.out.println("choked in turn: " + worst + " ms");
      assertThat(worst).isLessThan(250);
      fleet.sim.runFor(ofSeconds(1));
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"FAILING_DISK", "STALLING_DISK", "LOSSY_LINK"})
  void aSickLeaderIsReplacedEvenAfterChangesThatDidNotHelp(FailureDetector sickness) {
    strikeTheThirdLeader(seed, sickness);
  }

  @Test
  @ExpectedToFail("a third leader in a row whose link is choked keeps the lead for a minute")
  void soIsAChokedOne() {
    strikeTheThirdLeader(1, FailureDetector.BADLY_CHOKED_LINK);
  }

  private static void strikeTheThirdLeader(long seed, FailureDetector sickness) {
    var fleet = new Fleet(seed, 3).settle();
    for (int turn = 0; turn < 2; turn++) {
      Origin choked = fleet.leader();
      choked.host.linkRate(1_000_000);
      fleet.sim.runUntil(() -> fleet.leader() != null && fleet.leader() != choked, ofSeconds(5));
      fleet.sim.runFor(ofSeconds(2));
      choked.host.linkRate(0);
    }
    Origin sick = fleet.leader();
    sickness.strike.accept(sick);
    fleet.sim.runFor(ofSeconds(20));
    assertThat(fleet.leader()).isNotNull().isNotSameAs(sick);
  }

  /** To a leader behind a deep queue, both its hand-over and the next leader seem in vain. */
  @Test
  void theLastVictimHelpsToReplaceTheNextChokedLeader() {
    var fleet = new Fleet(seed, 3).settle();
    fleet.sim.runFor(ofSeconds(10));
    Origin first = fleet.leader();
    first.loss = 0.05;
    fleet.sim.runUntil(() -> first.status().sick().containsKey(first.name), ofSeconds(5));
    fleet.sim.network().isolate(first.host);
    fleet.sim.runFor(ofMillis(450));
    fleet.sim.network().heal();
    first.loss = 0;
    first.host.linkRate(500_000);
    fleet.sim.runFor(ofSeconds(6));
    first.host.linkRate(0);
    fleet.sim.runFor(ofSeconds(3));

    fleet.leader().overload(3);
    long worst = fleet.worstMillisOver(ofSeconds(3));
    System.out.println("choked in turn: " + worst + " ms");
    assertThat(worst).isLessThan(250);
  }

  /** A refresh shares the link's one queue, so pulses trickle through ever later. */
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void aLeaderBehindAGrowingQueueCostsLittleMoreThanADeadOne(int size) {
    for (double overload : new double[] {1.5, 3, 4.5, 10}) {
      var fleet = new Fleet(seed, size).settle();
      long term = fleet.term();
      fleet.leader().overload(overload);
      long worst = fleet.worstMillisOver(ofSeconds(2));
      System.out.println("overloaded " + overload + " times: " + worst + " ms");
      assertThat(worst).isLessThan(180);
      assertThat(fleet.term()).isEqualTo(term + 1);
    }
  }

  @Test
  void aMemberHearsOfAQueueOrOfLossOnItsOwnLinkBeforeItIsCalledSick() {
    for (Consumer<Origin> crowd :
        List.<Consumer<Origin>>of(origin -> origin.overload(1.2), origin -> origin.loss = 0.05)) {
      var fleet = new Fleet(seed, 3).settle();
      var warned = new HashSet<Origin>();
      for (Origin origin : fleet.origins) {
        origin.driver.onLinkDelay(delay -> {
          if (delay.toMillis() > 30) {
            warned.add(origin);
          }
        });
      }
      fleet.sim.runFor(ofSeconds(2));
      assertThat(warned).isEmpty();

      Origin crowded = fleet.leader();
      crowd.accept(crowded);
      fleet.sim.runUntil(() -> !warned.isEmpty(), ofSeconds(3));
      assertThat(warned).containsExactly(crowded);
      assertThat(crowded.status().sick()).isEmpty();
    }
  }

  @Test
  void aFollowerThatTheLeaderCannotReachIsNamedByAll() {
    var fleet = new Fleet(seed, 3).settle();
    Origin leader = fleet.leader();
    Origin leftOut = fleet.follower();
    fleet.sim.network().block(List.of(leader.host), List.of(leftOut.host));
    fleet.sim.runFor(ofSeconds(5));
    assertThat(fleet.origins).allMatch(origin -> origin.status().sick().containsKey(leftOut.name));

    fleet.sim.network().heal();
    fleet.sim.runUntil(() -> leader.status().sick().isEmpty(), ofSeconds(15));
  }

  @Test
  @ExpectedToFail("when few packets happen to be lost at first, a lossy leader stays for over 2 s")
  void aLossyLeaderIsReplacedInTimeHoweverTheLossesFall() {
    for (long unlucky : new long[] {174, 14, 15, 302}) {
      for (int size : new int[] {3, 5}) {
        var fleet = new Fleet(unlucky, size).settle();
        endure(fleet, fleet.leader(), FailureDetector.LOSSY_LINK);
      }
    }
  }

  @Test
  @ExpectedToFail("a link is judged by its late pulses, whether or not writes wait")
  void aSlightlyLossyLeaderStaysWhileWritesArePrompt() {
    var fleet = new Fleet(1, 3).settle();
    long term = fleet.term();
    fleet.leader().loss = 0.02;
    for (int tenth = 0; tenth < 300; tenth++) {
      if (fleet.worstMillisOver(ofMillis(100)) >= 2 * HEALTHY_MILLIS) {
        return;
      }
      assertThat(fleet.term()).as("the term, with no slow write yet").isEqualTo(term);
    }
  }

  @Test
  void aLeaderThatHearsNobodyMakesWay() {
    var fleet = new Fleet(seed, 3).settle();
    Origin deaf = fleet.leader();
    fleet.sim.network().block(fleet.sim.hosts(), List.of(deaf.host));
    assertThat(fleet.worstMillisOver(ofSeconds(2))).isLessThan(700);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void aKilledLeaderIsReplacedOnceItFailsToAnswer(int size) {
    var fleet = new Fleet(seed, size).settle();
    long term = fleet.term();
    fleet.leader().host.kill();
    assertThat(fleet.worstMillisOver(ofSeconds(1))).isLessThan(35);
    assertThat(fleet.term()).isEqualTo(term + 1);
  }

  @Test
  void aFalseNoticeOfDeathToAllFollowersDeposesNobodyThenOrLater() {
    var fleet = new Fleet(seed, 3).settle();
    long term = fleet.term();
    Origin leader = fleet.leader();
    assertThat(leader.tripwires).hasSizeGreaterThan(1);
    leader.host.env().loop().execute(() -> leader.tripwires.forEach(Link::close));
    fleet.sim.runFor(ofMillis(100));
    leader.stallAtNextPulse = ofMillis(60);
    fleet.sim.runFor(ofSeconds(1));
    assertThat(fleet.term()).isEqualTo(term);
  }

  @Test
  void anIdleLeaderDisprovesFalseNoticesWheneverTheyCome() {
    for (int millis = 0; millis < 20; millis++) {
      var fleet = new Fleet(seed + millis, 3).settle();
      long term = fleet.term();
      Origin leader = fleet.leader();
      fleet.sim.runFor(ofMillis(millis));
      leader.host.env().loop().execute(() -> leader.tripwires.forEach(Link::close));
      fleet.sim.runFor(ofMillis(200));
      assertThat(fleet.term()).isEqualTo(term);
    }
  }

  @Test
  void stallsShortOfThePatienceAndSlowSyncsCauseNoElection() {
    var fleet = new Fleet(seed, 3).settle();
    long term = fleet.term();
    var random = fleet.sim.random();
    for (Origin origin : fleet.origins) {
      fleet.sim.every(
          ofMillis(200 + random.nextInt(200)),
          () -> {
            origin.syncTime = ofMillis(random.nextInt(10) == 0 ? 800 : 1);
            origin.host.pause();
            fleet.sim.schedule(ofMillis(random.nextInt(70)), origin.host::resume);
          });
    }
    fleet.sim.runFor(Boolean.getBoolean("soak") ? Duration.ofHours(1) : ofSeconds(60));
    assertThat(fleet.term()).isEqualTo(term);
  }

  @Test
  void aLeaderThatLosesItsCoreBetweenStampingAndSendingIsNotBlamedForItsLink() {
    var fleet = new Fleet(seed, 3).settle();
    long term = fleet.term();
    Origin starved = fleet.leader();
    fleet.sim.every(
        ofMillis(130),
        () -> starved.stallAtNextPulse = ofMillis(20 + fleet.sim.random().nextInt(55)));
    fleet.sim.runFor(ofSeconds(20));
    assertThat(fleet.term()).isEqualTo(term);
    assertThat(starved.status().sick()).isEmpty();
  }

  @Test
  void aLeaderThatLosesItsCoreBeforeAndAfterSendingIsNotTakenForLate() {
    var fleet = new Fleet(seed, 3).settle();
    long term = fleet.term();
    Origin starved = fleet.leader();
    starved.host.pause();
    fleet.sim.schedule(ofMillis(20), starved.host::resume);
    fleet.sim.runFor(ofMillis(100));
    starved.stallAtNextPulse = ofMillis(70);
    fleet.sim.runUntil(starved.host::isPaused, ofSeconds(1));
    long sent = starved.host.bytesSent();
    // Until that pulse, and the heartbeat with it, has left for both peers.
    fleet.sim.runUntil(() -> starved.host.bytesSent() > sent + 150, ofSeconds(1));
    starved.host.pause();
    fleet.sim.schedule(ofMillis(85), starved.host::resume);
    fleet.sim.runFor(ofSeconds(1));
    assertThat(fleet.term()).isEqualTo(term);
  }

  @Test
  void aLeaderThatIsBusyCopyingTheLargestEntryIsNotTakenForDead() {
    var fleet = new Fleet(seed, 3).settle();
    long term = fleet.term();
    Origin busy = fleet.leader();
    busy.driver.propose(new byte[16 << 20]);
    busy.host.pause();
    fleet.sim.schedule(ofMillis(300), busy.host::resume);
    fleet.sim.runFor(ofSeconds(2));
    assertThat(fleet.term()).isEqualTo(term);
  }

  /** Its writer sends it again after each election, but only when the new leader has been calm. */
  @Test
  void anEntryThatIsLateUnderEveryLeaderIsAtLastLeftToArrive() {
    var fleet = new Fleet(seed, 3);
    fleet.snapshotBytes = 64 << 20;
    fleet.settle();
    fleet.origins.forEach(origin -> origin.host.linkRate(25_000_000));
    for (int attempt = 0; attempt < 3; attempt++) {
      long term = fleet.term();
      fleet.leader().driver.propose(new byte[15 << 20]);
      fleet.sim.runFor(ofSeconds(15));
      if (fleet.term() == term) {
        assertThat(fleet.worstMillisOver(ofSeconds(1))).isLessThan(100);
        return;
      }
    }
    throw new AssertionError("every leader was replaced");
  }

  @Test
  void theLargestEntriesDelayNoHeartbeatAndLookLikeNoSickness() {
    var fleet = new Fleet(seed, 3);
    fleet.snapshotBytes = 64 << 20;
    fleet.settle();
    fleet.origins.forEach(origin -> origin.host.linkRate(400_000_000));
    long term = fleet.term();
    fleet.leader().driver.propose(new byte[24 << 20]);
    assertThat(fleet.worstMillisOver(ofSeconds(3))).isBetween(400L, 1500L);
    assertThat(fleet.term()).isEqualTo(term);
  }
}
