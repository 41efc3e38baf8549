package io.tidemark.stream;

import static io.tidemark.stream.Tree.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Batch;
import io.tidemark.core.io.Link;
import io.tidemark.simkit.SimHost;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class LargeWriteTest {
  private static final int MEGABYTE = 1_000_000;

  @Test
  @ExpectedToFail("the relay's link needs 7.7 s for the eight copies")
  void oneLargeWriteArrivesWithinFiveSeconds() {
    var tree = new Tree(1, 1, 8, StreamSettings.defaults());
    tree.sim.host("relay-0").linkRate(100_000_000);
    tree.sim.runFor(seconds(2));
    assertThat(tree.worstLag()).isLessThan(seconds(0.25));

    tree.origins.save(12, 1_000_000);
    tree.sim.runFor(seconds(1));
    tree.awaitLive();

    assertThat(tree.worstLag()).isLessThan(seconds(5));
  }

  @ParameterizedTest
  @CsvSource({"8, 100", "8, 1000", "4, 20"})
  void aLargeWriteTakesWhatTheLinkNeedsForOneCopyEach(int children, int megabits) {
    var tree = new Tree(1, 1, children, StreamSettings.defaults());
    tree.origins.changesPerStep = 1;
    SimHost relay = tree.sim.host("relay-0").linkRate(megabits * 1_000_000L);
    long before = relay.bytesSent();

    tree.origins.save(12, MEGABYTE);
    awaitHead(tree);

    // The relay first takes a copy from each of its three parents.
    double linkSeconds = (3 + children) * 12.0 * 8 / megabits;
    assertThat(relay.bytesSent() - before).isLessThan(children * 13L * MEGABYTE);
    assertThat(tree.worstLag()).isLessThan(seconds(linkSeconds * 1.05));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRelayHoldsNoCopyForEachChild(boolean childrenWereAway) {
    var tree = new Tree(1, 1, 20, StreamSettings.defaults());
    tree.origins.changesPerStep = 1;
    tree.sim.host("relay-0").linkRate(100_000_000, 10_000_000_000L);
    if (childrenWereAway) {
      tree.sim.network().partition(tree.hosts("sub"), parents(tree));
      tree.sim.runFor(seconds(6));
    }
    tree.origins.save(4, MEGABYTE);
    if (childrenWereAway) {
      tree.sim.runFor(seconds(2));
      tree.sim.network().heal();
    }

    long head = tree.origins.head();
    tree.await(
        () -> {
          assertThat(tree.relayLinks.stream().mapToLong(Link::queuedBytes).sum())
              .isLessThan(8 * MEGABYTE);
          return haveRead(tree, head);
        },
        seconds(30));
  }

  @Test
  void childrenAtMoreLargeWritesThanTheCacheHoldsAllCatchUp() {
    var tree = new Tree(1, 1, 0, Tree.SMALL);
    tree.origins.changesPerStep = 1;
    var starts = new ArrayList<Batch>();
    for (int i = 0; i < 6; i++) {
      starts.add(tree.origins.log.getLast());
      tree.origins.save(2, MEGABYTE);
      tree.sim.runFor(seconds(2));
    }
    for (int i = 0; i < 12; i++) {
      tree.startReader("sub-" + i).from(starts.get(i % starts.size()));
    }
    awaitHead(tree);
  }

  @ParameterizedTest(name = "its disk is broken: {0}")
  @ValueSource(booleans = {false, true})
  void aFarChildFetchesLargeWritesAtThePaceOfItsLink(boolean broken) {
    Tree tree = farChildThatMissed(5, 1);
    SimHost child = tree.sim.host("sub-0");
    child.disk().broken(broken);
    long before = child.bytesReceived();

    long head = tree.origins.head();
    tree.await(() -> child.bytesReceived() > before + MEGABYTE, seconds(30));
    // The link needs 1.6 s, and a round trip for each of 105 fragments would add 16 s.
    tree.await(() -> haveRead(tree, head), seconds(4));
    assertThat(child.bytesReceived() - before).isLessThan(22 * MEGABYTE);
  }

  @Test
  void aParentThatFreezesAmidItsFragmentsIsLeftAndSendsLittleMore() {
    Tree tree = farChildThatMissed(2, 2);
    SimHost child = tree.sim.host("sub-0");
    long before = child.bytesReceived();
    tree.await(() -> child.bytesReceived() > before + MEGABYTE, seconds(30));
    SimHost parent = tree.sim.host(tree.running().getFirst().feed.upstream());

    parent.pause();
    awaitHead(tree);
    parent.resume();
    tree.sim.runFor(seconds(5));

    assertThat(child.bytesReceived() - before).isLessThan(11 * MEGABYTE);
  }

  /** Its link carries 100 Mbit/s with a round trip of 150 ms, and each write has 4 MB. */
  private static Tree farChildThatMissed(int writes, int relays) {
    var tree = new Tree(1, relays, 1, StreamSettings.defaults());
    tree.origins.changesPerStep = 1;
    SimHost child = tree.sim.host("sub-0").linkRate(100_000_000);
    tree.sim
        .network()
        .delay(
            (from, to) -> seconds(from.equals(child) || to.equals(child) ? 0.075 : 0.001),
            seconds(0));
    tree.sim.network().longPaths((from, to) -> from.equals(child) || to.equals(child), 0);
    tree.sim.network().partition(List.of(child), parents(tree));
    tree.sim.runFor(seconds(6));
    child.cutLinks();
    for (int i = 0; i < writes; i++) {
      tree.origins.save(4, MEGABYTE);
      tree.sim.runFor(seconds(2));
    }
    tree.sim.network().heal();
    return tree;
  }

  @Test
  void aLinkThatNeverLastsForAWholeWriteStillBringsIt() {
    var tree = new Tree(1, 2, 1, StreamSettings.defaults());
    tree.origins.changesPerStep = 1;
    SimHost child = tree.sim.host("sub-0").linkRate(4_000_000);
    long before = child.bytesReceived();

    tree.origins.save(6, MEGABYTE); // 12 s on this link
    long head = tree.origins.head();
    for (int cuts = 0; cuts < 10 && !haveRead(tree, head); cuts++) {
      tree.sim.runFor(seconds(4));
      child.cutLinks();
    }

    assertThat(haveRead(tree, head)).isTrue();
    assertThat(child.bytesReceived() - before).isLessThan(8 * MEGABYTE);
  }

  @Test
  void aParentThatDamagesFragmentsIsPassedOver() {
    var tree = new Tree(1, 2, 1, StreamSettings.defaults());
    var askedFirst = new AtomicReference<String>();
    var damaged = new AtomicInteger();
    tree.onAnswer =
        (relay, answer) -> {
          askedFirst.compareAndSet(null, relay);
          if (relay.equals(askedFirst.get()) && answer.length > 100_000) {
            answer[50_000] ^= 1;
            damaged.incrementAndGet();
          }
          return answer;
        };
    tree.sim.network().partition(tree.hosts("sub"), parents(tree));
    tree.sim.runFor(seconds(6));
    tree.origins.save(3, MEGABYTE);
    tree.sim.runFor(seconds(2));
    tree.sim.network().heal();

    awaitHead(tree);
    assertThat(damaged).hasPositiveValue();
  }

  private static List<SimHost> parents(Tree tree) {
    return Stream.concat(tree.hosts("relay").stream(), tree.hosts("origin").stream()).toList();
  }

  private static void awaitHead(Tree tree) {
    long head = tree.origins.head();
    tree.await(() -> haveRead(tree, head), seconds(60));
  }

  private static boolean haveRead(Tree tree, long position) {
    return tree.running().stream().allMatch(reader -> reader.position >= position);
  }
}
