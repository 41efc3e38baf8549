package io.tidemark.stream;

import static io.tidemark.stream.Tree.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.simkit.Seed;
import io.tidemark.simkit.SimHost;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

/** What the tree adds to a change's way, and what that costs, when the origins beat every 4 ms. */
class FreshnessTest {
  private static final StreamSettings EVERY_SECOND_BEAT =
      Tree.SMALL.withFrames(Duration.ofMillis(8), Duration.ZERO);

  @Test
  void framesLeaveWithABeatAndStandbysSendNothing() {
    var tree = beating(3, 12, EVERY_SECOND_BEAT);
    int asks = tree.asks;
    double messages = messagesPerChildSecond(tree);

    assertThat(tree.worstLag()).isLessThan(Duration.ofMillis(5));
    assertThat(messages).isBetween(120.0, 131.0);
    assertThat(tree.asks).isEqualTo(asks);
  }

  @Test
  void originsSendARelayNoMoreFramesThanItPassesOnAndAChangeWaitsOnlyOnce() {
    var tree = beating(1, 3, Tree.SMALL);
    tree.origins.messagesSent = 0;
    tree.sim.runFor(seconds(2));

    assertThat(tree.origins.messagesSent / 2.0 / tree.origins.feeds.size()).isBetween(49.0, 53.0);
    assertThat(tree.worstLag()).isLessThan(Duration.ofMillis(18));
  }

  @Test
  void writesAtRandomTimesNeitherRaiseTheFrameRateNorWaitForTwoFrames() {
    var tree = new Tree(1, 3);
    tree.origins.changesPerStep = 0;
    tree.sim.every(
        Duration.ofMillis(1),
        () -> {
          if (tree.sim.random().nextInt(10) == 0) {
            tree.origins.save(1, 8);
          }
        });

    assertThat(messagesPerChildSecond(tree)).isLessThan(56.0);
    assertThat(tree.worstLag()).isLessThan(Duration.ofMillis(30));
  }

  @Test
  void aBatchWhoseCommitWasSlowIsNotHeldForASlotAsWell() {
    var tree = new Tree(1, 3);
    tree.origins.changesPerStep = 0;
    for (int batch = 0; batch < 200; batch++) {
      long proposedNanos = tree.sim.nanos();
      int commitMillis = batch % 11 == 0 ? 9 : 0;
      tree.sim.runFor(Duration.ofMillis(commitMillis));
      tree.origins.logMillis = _ -> proposedNanos / 1_000_000;
      tree.origins.save(20, 8);
      tree.origins.savedNanos.set(tree.origins.log.size() - 1, proposedNanos);
      tree.sim.runFor(Duration.ofMillis(10 - commitMillis));
      if (batch == 20) {
        tree.forgetLag();
      }
    }

    assertThat(tree.worstLag()).isLessThan(Duration.ofMillis(15));
  }

  @Test
  void neitherIsOneWhoseWriterWasHeldUpNowAndThen() {
    var tree = new Tree(1, 3);
    tree.origins.changesPerStep = 0;
    long slotNanos = Tree.SMALL.frameInterval().toNanos();
    tree.sim.runFor(Duration.ofNanos(slotNanos - tree.sim.nanos() % slotNanos));
    for (int batch = 1; batch <= 400; batch++) {
      int lateMillis = batch % 40 == 1 ? 5 : 0;
      tree.sim.runFor(Duration.ofMillis(lateMillis));
      tree.origins.save(20, 8);
      tree.sim.runFor(Duration.ofMillis(10 - lateMillis));
      if (batch == 100) {
        tree.forgetLag();
      }
    }

    assertThat(tree.worstLag()).isLessThan(Duration.ofMillis(15));
  }

  @Test
  void batchesWhoseStampsWaverAtTheEdgeOfASlotWaitNoLongerThanOthers() {
    var tree = new Tree(1, 3);
    saveEvery10Millis(tree, 20, _ -> 0);
    saveEvery10Millis(tree, 100, _ -> tree.sim.random().nextInt(2));
    tree.forgetLag();
    saveEvery10Millis(tree, 300, _ -> tree.sim.random().nextInt(2));

    assertThat(tree.worstLag()).isLessThan(Duration.ofMillis(12));
  }

  @Test
  void framesThatTheTimerHasTakenOverSoonLeaveWithABatchAgain() {
    var tree = new Tree(1, 3);
    saveEvery10Millis(tree, 40, batch -> batch % 4 < 2 ? 0 : 4);
    saveEvery10Millis(tree, 10, _ -> 4);
    tree.forgetLag();
    saveEvery10Millis(tree, 100, _ -> 4);

    assertThat(tree.worstLag()).isLessThan(Duration.ofMillis(12));
  }

  /** From the edge of a slot on, each batch so many ms early. It ends just before another edge. */
  private static void saveEvery10Millis(Tree tree, int batches, IntUnaryOperator earlyMillis) {
    tree.origins.changesPerStep = 0;
    long slotNanos = Tree.SMALL.frameInterval().toNanos();
    long edgeNanos = Math.ceilDiv(tree.sim.nanos() + 1, slotNanos) * slotNanos;
    for (int batch = 0; batch < batches; batch++) {
      int early = earlyMillis.applyAsInt(batch);
      long dueNanos = edgeNanos + Duration.ofMillis(10L * batch).toNanos();
      tree.sim.runFor(Duration.ofNanos(dueNanos - tree.sim.nanos() - early * 1_000_000L));
      tree.origins.save(20, 8);
    }
  }

  @Test
  void whereFramesHaveBeenPunctualAFrozenRelayCostsLittleMoreThanTheLanesSlack() {
    var tree = new Tree(3, 12);
    tree.sim.runFor(seconds(6));
    tree.forgetLag();
    tree.sim.host("relay-0").pause();
    tree.sim.runFor(seconds(1));

    assertThat(tree.worstLag()).isLessThan(Duration.ofMillis(10 + 8));
  }

  @Test
  void whereFramesOftenComeLateChildrenLearnToWait() {
    var tree = new Tree(3, 12);
    tree.sim.network().delay((_, _) -> Duration.ZERO, Duration.ofMillis(6));
    tree.sim.runFor(seconds(2));
    int asks = tree.asks;
    tree.sim.runFor(seconds(10));

    // Two standbys, for one frame in fifty.
    assertThat((tree.asks - asks) / 10.0 / 12).isLessThan(3);
  }

  @Test
  void framesKeepTheirPaceWhileTheLogsClockStandsStill() {
    var tree = beating(1, 3, Tree.SMALL);
    tree.origins.logMillis = _ -> 0;

    assertThat(messagesPerChildSecond(tree)).isBetween(45.0, 56.0);
    assertThat(tree.worstLag()).isLessThan(Duration.ofMillis(50));
  }

  @Test
  void onlyTheFirstFrameThatAFrozenRelayOwesIsLate() {
    var tree = beating(3, 12, Tree.SMALL);
    tree.sim.host("relay-0").pause();
    tree.sim.runFor(Duration.ofMillis(60));
    tree.forgetLag();
    tree.sim.runFor(seconds(1));

    assertThat(tree.worstLag()).isLessThan(Duration.ofMillis(22));
  }

  @Test
  void aRelayWithManyChildrenSkipsBeats() {
    var tree = beating(1, 30, Tree.SMALL.withFrames(Duration.ZERO, Duration.ofMillis(1)));

    assertThat(messagesPerChildSecond(tree)).isBetween(30.0, 36.0);
    assertThat(tree.worstLag()).isLessThan(Duration.ofMillis(33));
  }

  @Test
  void twoFrozenOriginsOfThreeDelayNothing() {
    var tree = beating(3, 6, EVERY_SECOND_BEAT);
    tree.sim.host("origin-0").pause();
    tree.sim.host("origin-1").pause();
    tree.sim.runFor(seconds(1));

    assertThat(tree.worstLag()).isLessThan(Duration.ofMillis(5));
  }

  @Test
  void twoFrozenRelaysOfThreeCostUnderTwoFrames() {
    var tree = beating(3, 12, Tree.SMALL);
    tree.sim.host("relay-0").pause();
    tree.sim.host("relay-1").pause();
    tree.sim.runFor(seconds(1));

    assertThat(tree.worstLag()).isLessThan(Duration.ofMillis(40));
  }

  @Test
  void writesThatComeInBurstsAreNotFetchedTwice() {
    var tree = new Tree(3, 6);
    tree.origins.changesPerStep = 0;
    tree.sim.every(Duration.ofMillis(40), () -> tree.origins.save(80, 8));
    tree.sim.runFor(seconds(2));
    int asks = tree.asks;
    tree.sim.runFor(seconds(2));

    assertThat(tree.asks).isEqualTo(asks);
  }

  @Test
  void withEveryOneOfManyRelaysFrozenSubscribersReachTheOriginsAndLaterLeaveThem() {
    var tree = new Tree(27, 12);
    tree.origins.changesPerStep = 1;
    tree.hosts("relay").forEach(SimHost::pause);
    tree.sim.runFor(seconds(6));
    assertThat(tree.running()).allMatch(reader -> follows(reader, "origin"));
    assertThat(tree.worstLag()).isLessThan(seconds(5));

    tree.origins.changesPerStep = 0;
    tree.hosts("relay").forEach(SimHost::resume);
    tree.await(() -> tree.running().stream().allMatch(it -> follows(it, "relay")), seconds(20));
  }

  private static boolean follows(Reader reader, String role) {
    return String.valueOf(reader.feed.upstream()).startsWith(role);
  }

  private static Tree beating(int relays, int subscribers, StreamSettings settings) {
    var tree = new Tree(Seed.fresh(), relays, subscribers, settings);
    tree.origins.changesPerStep = 0;
    tree.sim.every(Duration.ofMillis(4), () -> tree.origins.save(2, 8));
    tree.sim.runFor(seconds(1));
    tree.forgetLag();
    return tree;
  }

  private static double messagesPerChildSecond(Tree tree) {
    var messages = new AtomicInteger();
    tree.onMessageDown = _ -> messages.incrementAndGet();
    tree.sim.runFor(seconds(2));
    return messages.get() / 2.0 / tree.readers.size();
  }
}
