package io.tidemark.stream;

import static io.tidemark.stream.Tree.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Changes wait only under load, and a table with few of them fails over like one with many. */
class QuietTableTest {
  private static final Duration TWO_HOPS = Duration.ofMillis(2);

  @Test
  void changesThatComeCloseTogetherNowAndThenNeverWait() {
    var tree = idle(3, 6);

    for (int spell = 0; spell < 10; spell++) {
      for (int change = 0; change < 5; change++) {
        tree.origins.save(1, 8);
        tree.sim.runFor(Duration.ofMillis(1 + tree.sim.random().nextInt(5)));
      }
      tree.sim.runFor(Duration.ofMillis(120));
    }

    assertThat(tree.worstLag()).isLessThan(TWO_HOPS);
  }

  @Test
  void theBatchesThatAStallHeldUpWaitNoLongerInTheTree() {
    var tree = new Tree(3, 6);
    tree.origins.changesPerStep = 0;
    tree.sim.runFor(Duration.ofMillis(120));
    tree.forgetLag();

    for (int batch = 0; batch < 3; batch++) {
      tree.origins.save(50, 8);
      tree.sim.runFor(Duration.ofMillis(1));
    }
    tree.sim.runFor(seconds(0.1));

    assertThat(tree.worstLag()).isLessThan(TWO_HOPS);
  }

  @Test
  void aLongQuietSpellBuysOnlyAFewFrames() {
    var tree = idle(1, 1);
    tree.sim.runFor(seconds(20));
    var messages = new AtomicInteger();
    tree.onMessageDown = _ -> messages.incrementAndGet();

    tree.sim.every(Duration.ofMillis(1), () -> tree.origins.save(1, 8));
    tree.sim.runFor(seconds(1));

    assertThat(messages.get()).isBetween(60, 70);
  }

  @Test
  void aSubscriberThatAsksForAShorterIntervalGetsItAndItsSiblingsDoNotPay() {
    var tree = idle(1, 4);
    tree.sim.every(Duration.ofMillis(4), () -> tree.origins.save(2, 8));
    Reader eager = tree.startReader("sub-9", Tree.SMALL.asking(Duration.ofMillis(3)));
    tree.sim.runFor(seconds(2));
    tree.forgetLag();
    var messages = new AtomicInteger();
    tree.onMessageDown = _ -> messages.incrementAndGet();

    tree.sim.runFor(seconds(1));

    assertThat(Duration.ofNanos(eager.worstLagNanos)).isLessThan(TWO_HOPS);
    assertThat(tree.worstLag()).isLessThan(Duration.ofMillis(18));
    assertThat(messages.get()).isBetween(250 + 4 * 49, 250 + 4 * 55);

    eager.host.kill();
    tree.sim.runFor(seconds(2));
    tree.origins.messagesSent = 0;
    tree.sim.runFor(seconds(1));

    assertThat(tree.origins.messagesSent / tree.origins.feeds.size()).isLessThan(54);
  }

  @Test
  void aSubscriberThatAsksForALongerIntervalGetsFewerFramesAndItsSiblingsAreNoLater() {
    var tree = idle(1, 4);
    tree.sim.every(Duration.ofMillis(4), () -> tree.origins.save(2, 8));
    Reader thrifty = tree.startReader("sub-9", Tree.SMALL.asking(Duration.ofMillis(100)));
    tree.sim.runFor(seconds(2));
    tree.forgetLag();
    var messages = new AtomicInteger();
    tree.onMessageDown = _ -> messages.incrementAndGet();

    tree.sim.runFor(seconds(1));

    assertThat(Duration.ofNanos(thrifty.worstLagNanos))
        .isBetween(Duration.ofMillis(90), Duration.ofMillis(100));
    assertThat(messages.get()).isBetween(10 + 4 * 49, 12 + 4 * 55);
    assertThat(tree.origins.feeds.values().stream().map(OriginFeed::askedMillis)).containsOnly(0);
  }

  @Test
  void theOriginsHearOfTheShortestIntervalForAsLongAsItIsAskedFor() {
    var tree = idle(1, 4);
    Reader eager = tree.startReader("sub-9", Tree.SMALL.asking(Duration.ofMillis(1)));
    tree.sim.runFor(seconds(2));
    assertThat(tree.origins.feeds.values().stream().map(OriginFeed::askedMillis)).containsOnly(1);

    eager.host.kill();
    tree.sim.runFor(seconds(2));
    assertThat(tree.origins.feeds.values().stream().map(OriginFeed::askedMillis)).containsOnly(0);
  }

  @Test
  void aChangeSoonAfterAnotherGetsPastAFrozenRelayAsQuicklyAsOnABusyTable() {
    var tree = idle(3, 12);
    for (int change = 0; change < 60; change++) {
      tree.sim.runFor(seconds(0.2));
      tree.origins.save(1, 8);
    }
    tree.sim.runFor(Duration.ofMillis(3));

    tree.sim.host("relay-0").pause();
    tree.origins.save(1, 8);
    tree.sim.runFor(seconds(1));

    assertThat(tree.worstLag()).isLessThan(Duration.ofMillis(35));
  }

  @Test
  void anIdleTableLeavesAFrozenRelayOnceATickIsAsLateAsABatchMayBe() {
    var tree = idle(3, 12);
    tree.sim.runFor(seconds(15 + tree.sim.random().nextDouble()));

    tree.sim.host("relay-0").pause();
    tree.sim.runFor(Duration.ofMillis(210));

    assertThat(tree.childrenOf("relay-0")).isEmpty();
  }

  private static Tree idle(int relays, int subscribers) {
    var tree = new Tree(relays, subscribers);
    tree.origins.changesPerStep = 0;
    tree.sim.runFor(seconds(1));
    tree.forgetLag();
    return tree;
  }
}
