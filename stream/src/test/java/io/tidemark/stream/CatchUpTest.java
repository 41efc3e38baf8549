package io.tidemark.stream;

import static io.tidemark.stream.Tree.seconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.Batch;
import io.tidemark.core.Problem;
import io.tidemark.core.Role;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.digest.StateDigest;
import io.tidemark.simkit.Seed;
import io.tidemark.simkit.SimHost;
import io.tidemark.stream.log.Batches;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CatchUpTest {
  @Test
  void relaysRestartedInTurnWithEmptyDisksServeChildrenThatWereLeftBehind() {
    var tree = new Tree(3, 9);
    Reader sleeper = tree.readers.get("sub-0");
    sleeper.host.pause();
    for (String name : List.copyOf(tree.relays.keySet())) {
      tree.sim.host(name).kill();
      tree.sim.host(name).disk().wipe();
      tree.sim.runFor(seconds(1));
      tree.startRelay(name);
      tree.sim.runFor(seconds(2));
    }
    assertThat(tree.worstLag()).isLessThan(Duration.ofMillis(250));

    sleeper.host.resume();
    tree.awaitLive();
  }

  @Test
  void aRelayWhoseDiskHangsSaysSoAndServesAChildThatIsFarBehind() {
    var tree = new Tree(1, 0);
    tree.origins.changesPerStep = 200;
    tree.sim.runFor(seconds(10));
    tree.origins.changesPerStep = 1;
    tree.relayDisksHang = true;
    tree.startReader("sub-0");
    tree.awaitLive();

    tree.sim.runFor(seconds(11));
    assertThat(tree.relays.get("relay-0").health().reason()).contains("disk does not answer");
  }

  @Test
  void aBurstPastTheRelaysLinksIsDrainedWithLittleWaste() {
    var tree = new Tree(Seed.fresh(), 2, 20, Tree.SMALL.withSizes(4 << 20, 256 << 10, 1 << 30));
    tree.hosts("relay").forEach(host -> host.linkRate(20_000_000));
    int first = tree.origins.log.size();
    long before = tree.hosts("sub").stream().mapToLong(SimHost::bytesReceived).sum();
    var onOrigins = new AtomicInteger();
    tree.sim.afterEachEvent(() ->
        tree.origins
            .feeds
            .values()
            .forEach(feed -> onOrigins.accumulateAndGet(feed.children() - 2, Math::max)));
    tree.origins.changesPerStep = 400;
    tree.sim.runFor(seconds(5));
    tree.origins.changesPerStep = 1;
    assertThat(tree.worstLag()).isGreaterThan(seconds(1));

    tree.awaitLive();

    long needed = 20 * Batches.weight(tree.origins.log.subList(first, tree.origins.log.size()));
    long received = tree.hosts("sub").stream().mapToLong(SimHost::bytesReceived).sum() - before;
    assertThat(received).isLessThan(needed * 3 / 2);
    assertThat(onOrigins).as("subscribers that went to an origin").hasValue(0);
  }

  @Test
  void aZoneCutOffForTenMinutesCatchesUpUnaidedWhileTheRestStayFresh() {
    var tree = new Tree(3, 6);
    tree.origins.changesPerStep = 0;
    Map<Boolean, List<SimHost>> sides =
        tree.sim.hosts().stream()
            .collect(
                Collectors.partitioningBy(
                    host -> tree.node(host.name(), Role.RELAY).zone().equals("z0")));
    OriginFeed cutOff = tree.origins.feeds.remove("origin-0");
    int missedFrom = tree.origins.log.size();
    tree.sim.network().partition(sides.get(true), sides.get(false));
    for (int second = 0; second < 600; second++) {
      tree.origins.save(200, 8);
      tree.sim.runFor(seconds(1));
    }

    tree.sim.network().heal();
    tree.origins.log.subList(missedFrom, tree.origins.log.size()).forEach(cutOff::append);
    tree.origins.feeds.put("origin-0", cutOff);
    long healed = tree.sim.nanos();
    tree.awaitLive();
    assertThat(Duration.ofNanos(tree.sim.nanos() - healed)).isLessThan(seconds(3));
    assertThat(tree.running())
        .filteredOn(reader -> sides.get(false).contains(reader.host))
        .allMatch(reader -> reader.worstLagNanos < 300_000_000);
  }

  @Test
  void aCrowdCatchingUpCostsTheOriginsOneCopy() {
    var tree = new Tree(0, 0);
    tree.sim.runFor(seconds(10));
    tree.origins.changesPerStep = 0;
    tree.startRelay("relay-0");
    tree.sim.runFor(seconds(1));
    long before = tree.hosts("origin").stream().mapToLong(SimHost::bytesSent).sum();
    IntStream.range(0, 30)
        .forEach(i -> tree.startReader("sub-" + i).from(tree.origins.log.get(i * 7 % 30)));
    tree.awaitLive();

    long sent = tree.hosts("origin").stream().mapToLong(SimHost::bytesSent).sum() - before;
    assertThat(sent).isLessThan(Batches.weight(tree.origins.log));
  }

  @Test
  void subscribersFarBehindTakeSealedLogThroughTheBulkPlane() {
    var tree = new Tree(Seed.fresh(), 1, 2, Tree.SMALL.withSizes(128 << 10, 256 << 10, 40_000));
    tree.origins.changesPerStep = 200;
    tree.sim.runFor(seconds(6.1));
    tree.origins.changesPerStep = 1;
    long before = tree.sim.host("relay-0").bytesSent();
    List<Reader> live = tree.running();
    IntStream.range(2, 14).forEach(i -> tree.startReader("sub-" + i));
    tree.awaitLive();

    assertThat(tree.relayBulks.get("relay-0").bytesSent()).isPositive();
    assertThat(tree.sim.host("relay-0").bytesSent() - before)
        .as("the children trade chunks")
        .isLessThan(8 * Batches.weight(tree.origins.log));
    assertThat(live).allMatch(reader -> reader.worstLagNanos < 50_000_000);
  }

  @Test
  void sealedLogLeavesARelaysDiskWithTheLogThatItHolds() throws IOException {
    var tree = new Tree(Seed.fresh(), 1, 0, Tree.SMALL.withSizes(128 << 10, 256 << 10, 20_000));
    IntStream.range(0, 110).forEach(_ -> tree.origins.save(200, 8));
    tree.sim.runFor(seconds(1));
    tree.startReader("sub-0");
    tree.awaitLive();
    assertThat(tree.sim.host("relay-0").disk().folder("chunks").list()).isNotEmpty();

    tree.origins.dropThrough(tree.origins.log.getFirst().through());
    tree.sim.runFor(seconds(30));
    assertThat(tree.sim.host("relay-0").disk().folder("chunks").list()).isEmpty();
  }

  @Test
  void aCrowdThatLacksLessThanAWholeStretchStillTradesIt() {
    var tree = new Tree(Seed.fresh(), 1, 0, StreamSettings.defaults());
    IntStream.range(0, 200).forEach(_ -> tree.origins.save(200, 85));
    tree.sim.runFor(seconds(1));
    long before = tree.sim.host("relay-0").bytesSent();
    IntStream.range(0, 30).forEach(i -> tree.startReader("sub-" + 3 * i));
    tree.awaitLive();

    assertThat(tree.sim.host("relay-0").bytesSent() - before)
        .isLessThan(15 * Batches.weight(tree.origins.log));
  }

  @Test
  void theNextStretchIsFetchedWhileOneIsReadButNoMoreThanThat() {
    var tree = new Tree(Seed.fresh(), 1, 0, Tree.SMALL.withSizes(128 << 10, 256 << 10, 20_000));
    IntStream.range(0, 400).forEach(_ -> tree.origins.save(200, 8));
    tree.sim.runFor(seconds(1));
    Reader reader = tree.startReader("sub-0");
    reader.stopped = true;
    tree.sim.runFor(seconds(1));
    assertThat(reader.feed.heldThrough(0)).isZero();

    tree.sim.await(reader.feed.read(0), seconds(5));
    tree.sim.runFor(seconds(2));

    assertThat(reader.feed.heldThrough(0)).isBetween(40_000L, 40_200L);
  }

  @Test
  void withEveryOriginDownANewcomerReadsFromTheSnapshotAtARestartedRelay() {
    var tree = new Tree(0, 0);
    tree.origins.snapshotAtHead();
    Batch snapshot = tree.origins.log.getLast();
    tree.sim.runFor(seconds(5));
    tree.startRelay("relay-0");
    tree.sim.runFor(seconds(2));
    tree.origins.paused = true;
    tree.sim.runFor(seconds(1));
    tree.hosts("origin").forEach(SimHost::kill);
    tree.sim.host("relay-0").kill();
    tree.startRelay("relay-0");

    Reader newcomer = tree.startReader("sub-0").from(snapshot);
    tree.await(() -> newcomer.position == tree.origins.head(), seconds(10));
    assertThat(newcomer.staleness()).isNull();
  }

  @Test
  void aRestartedSubscriberReplaysItsOwnDiskWithNobodyToAsk() {
    var tree = new Tree(1, 1);
    tree.origins.paused = true;
    tree.sim.runFor(seconds(1));
    tree.sim.hosts().forEach(SimHost::kill);
    tree.origins.answering = false;

    Reader reader = tree.startReader("sub-0");
    tree.await(() -> reader.position == tree.origins.head(), seconds(2));
    assertThat(reader.feed.catalog().logId()).isEqualTo(tree.origins.logId);
    assertThat(reader.feed.upstream()).isNull();
    assertThat(reader.feed.problems().toString()).contains("no origin");
  }

  @Test
  void atTheRetentionEdgeAReadGivesTheNextBatchOrFailsButNeverSkips() {
    var tree = new Tree(0, 0);
    tree.sim.runFor(seconds(10));
    tree.origins.dropThrough(tree.origins.log.get(500).through());
    tree.sim.runFor(seconds(1));
    tree.startRelay("relay-0");
    tree.sim.runFor(seconds(1));

    Reader before = tree.startReader("sub-0").from(tree.origins.log.get(100));
    tree.startReader("sub-1").from(tree.origins.log.get(500));
    tree.startReader("sub-2").from(tree.origins.log.get(501));
    tree.sim.runFor(seconds(2));
    assertThat(before.position).isEqualTo(tree.origins.log.get(100).through());
    assertThat(before.failedReads).isPositive();
    before.stopped = true;
    tree.awaitLive();
  }

  @Test
  void aChildWhoseNewParentIsBehindItWaitsAndGetsNothingTwice() {
    var tree = new Tree(2, 6);
    SimHost lagging = tree.sim.host("relay-1");
    tree.sim
        .network()
        .delay((_, to) -> Duration.ofMillis(to.equals(lagging) ? 300 : 1), Duration.ZERO);
    tree.sim.runFor(seconds(1.5));
    tree.sim.host("relay-0").kill();
    tree.sim.runFor(seconds(2));

    assertThat(tree.running()).allMatch(reader -> reader.trueStaleness().toMillis() < 400);
  }

  @Test
  void fullAndBrokenDisksAreReportedAndTheStreamGoesOnAndIsRefilled() {
    var tree = new Tree(1, 2);
    tree.origins.snapshotAtHead();
    Batch snapshot = tree.origins.log.getLast();
    tree.sim.host("relay-0").disk().full(true);
    tree.sim.host("sub-0").disk().broken(true);
    tree.sim.runFor(seconds(5));
    assertThat(tree.relays.get("relay-0").health().reason()).contains("disk");
    assertThat(tree.relays.get("relay-0").health().has(Problem.Kind.DISK)).isTrue();
    assertThat(tree.readers.get("sub-0").feed.problems().toString()).contains("disk");
    assertThat(tree.worstLag()).isLessThan(Duration.ofMillis(30));

    tree.sim.hosts().forEach(host -> host.disk().full(false));
    tree.sim.host("sub-0").disk().broken(false);
    tree.sim.runFor(seconds(5));
    assertThat(tree.readers.get("sub-0").feed.problems()).isEmpty();
    tree.origins.paused = true;
    tree.sim.runFor(seconds(1));
    tree.hosts("origin").forEach(SimHost::kill);
    Reader newcomer = tree.startReader("sub-2").from(snapshot);
    tree.await(() -> newcomer.position == tree.origins.head(), seconds(10));
  }

  @Test
  void aCrowdsRequestsForShardDigestsReachTheOriginsAsAFew() {
    var tree = new Tree(1, 20);
    var answers = tree.running().stream().map(reader -> reader.feed.shardDigests(1)).toList();
    answers.forEach(
        answer -> assertThat(tree.sim.await(answer, seconds(5)).version()).isEqualTo(1));
    assertThat(tree.origins.shardDigestCalls).isLessThanOrEqualTo(2);

    assertThatThrownBy(
            () -> tree.sim.await(tree.running().getFirst().feed.shardDigests(7), seconds(5)))
        .hasMessageContaining("version 7");
  }

  @Test
  void agreedDigestsReachEverySubscriberOnce() {
    var tree = new Tree(2, 4);
    var digest = new StateDigest(1, tree.origins.head(), new Digest(1, 2));
    tree.origins.feeds.values().forEach(feed -> feed.agreed(digest));
    tree.sim.runFor(seconds(1));
    tree.startReader("sub-4");
    tree.awaitLive();

    assertThat(tree.running())
        .allMatch(reader -> reader.feed.agreedDigests().equals(List.of(digest)));
  }
}
