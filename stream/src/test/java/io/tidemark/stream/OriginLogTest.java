package io.tidemark.stream;

import static io.tidemark.stream.Tree.seconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.Batch;
import io.tidemark.simkit.SimHost;
import io.tidemark.stream.log.BatchLog;
import io.tidemark.stream.log.BlockingReader;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OriginLogTest {
  private final Tree tree = new Tree(0, 0);
  private final SimHost host = tree.sim.host("origin-0");
  private final List<Batch> log = tree.origins.log;

  @Test
  void whatWasSyncedSurvivesAPowerLossAndReplayFillsInTheRest() {
    tree.sim.runFor(seconds(3));
    int synced = log.size();
    tree.sim.await(feed().sync(), seconds(1));
    tree.sim.runFor(seconds(2));
    tree.origins.paused = true;
    tree.hosts("origin").forEach(SimHost::powerLoss);

    log.subList(synced, log.size()).forEach(tree.startOrigin("origin-0")::append);
    tree.sim.await(feed().sync(), seconds(1));
    assertHoldsTheWholeLog();
  }

  @Test
  void anEmptyDiskIsFilledFromAPeerEvenIfTheFirstIsFrozen() {
    tree.sim.runFor(seconds(3));
    tree.origins.paused = true;
    host.kill();
    host.disk().wipe();
    tree.sim.host("origin-1").pause();

    tree.sim.await(
        tree.startOrigin("origin-0")
            .fill(0, tree.origins.head(), tree.origins.chain(), tree.origins.members()),
        seconds(10));
    assertThat(feed().head()).isEqualTo(tree.origins.head());
    host.powerLoss();
    tree.startOrigin("origin-0");
    assertHoldsTheWholeLog();
  }

  private CompletableFuture<Void> fillAnEmptyDisk() {
    host.kill();
    host.disk().wipe();
    return tree.startOrigin("origin-0")
        .fill(0, tree.origins.head(), tree.origins.chain(), tree.origins.members());
  }

  @Test
  void aSilentPeerCostsACopyOneWait() {
    tree.origins.paused = true;
    for (int i = 0; i < 20; i++) {
      tree.origins.save(1, 200_000);
    }
    tree.sim.runFor(seconds(1));
    tree.sim.host("origin-1").pause();
    tree.sim.await(fillAnEmptyDisk(), seconds(4));
    assertHoldsTheWholeLog();
  }

  @Test
  void aCopyOverAVerySlowLinkIsNotTimedOut() {
    tree.origins.paused = true;
    tree.origins.save(1, 900_000);
    tree.sim.runFor(seconds(1));
    host.linkRate(80_000);
    tree.sim.await(fillAnEmptyDisk(), seconds(400));
    assertHoldsTheWholeLog();
  }

  @Test
  void aCopyGoesOnFromWhereThePeersHaveDroppedTheLog() {
    tree.sim.runFor(seconds(5));
    tree.origins.paused = true;
    host.kill();
    host.disk().wipe();
    OriginFeed behind = tree.startOrigin("origin-0");
    tree.origins.cutOff("origin-0");
    long dropped = log.get(300).after();
    tree.origins.dropThrough(dropped);
    tree.sim.runFor(seconds(1));

    tree.sim.await(
        behind.fill(0, tree.origins.head(), tree.origins.chain(), tree.origins.members()),
        seconds(5));
    assertThat(behind.after()).isBetween(1L, dropped);
    assertThat(behind.through()).isEqualTo(tree.origins.head());
  }

  @Test
  void aGapCountsAsLostOnlyOnceEveryPeerHasSaidThatItHasItToo() {
    tree.sim.runFor(seconds(5));
    tree.origins.changesPerStep = 0;
    tree.sim.host("origin-2").kill();
    for (String name : List.of("origin-0", "origin-1")) {
      spoilTheOldestFile(name);
    }
    tree.sim.runFor(seconds(30));
    assertThat(feed().after()).isPositive();
    assertThat(feed().lost()).isNull();

    spoilTheOldestFile("origin-2");
    tree.startOrigin("origin-2");
    tree.sim.runFor(seconds(30));
    assertThat(feed().lost().after()).isZero();
    assertThat(feed().lost().through()).isBetween(1L, feed().after());
    assertThat(feed().lost().peers()).isEqualTo(2);
  }

  private void spoilTheOldestFile(String origin) {
    var disk = tree.sim.host(origin).disk();
    disk.corrupt(
        disk.paths().stream().filter(path -> path.endsWith(".log")).findFirst().orElseThrow(), 20);
  }

  @Test
  void aFillThatNoPeerCanServeFails() {
    assertThatThrownBy(
            () -> tree.sim.await(feed().fill(0, 1_000_000, 0, tree.origins.members()), seconds(15)))
        .hasMessageContaining("lacks the log");
  }

  @Test
  void damageThatNobodyReadsIsFoundAndFetchedAgain() {
    tree.sim.runFor(seconds(3));
    tree.origins.changesPerStep = 0;
    tree.sim.await(feed().sync(), seconds(1));
    int files = host.disk().corrupt(path -> path.endsWith(".log"));
    assertThat(files).isGreaterThan(2);

    tree.sim.runFor(seconds(25 * files));
    assertHoldsTheWholeLog();
  }

  @Test
  void aFullDiskFailsTheSyncAndLosesNothingOnceThereIsRoom() {
    tree.sim.host("origin-1").kill();
    tree.sim.host("origin-2").kill();
    host.disk().full(true);
    tree.sim.runFor(seconds(5));
    assertThatThrownBy(() -> tree.sim.await(feed().sync(), seconds(1)))
        .hasCauseInstanceOf(IOException.class);
    assertThat(feed().problem()).isNotNull();

    host.disk().full(false);
    tree.origins.paused = true;
    tree.sim.await(feed().sync(), seconds(1));
    assertThat(feed().problem()).isNull();
    assertHoldsTheWholeLog();
  }

  @Test
  void aLogThatRanPastARestoredRaftLogGivesWayToWhatIsSavedAfterwards() {
    tree.sim.runFor(seconds(2));
    tree.sim.await(feed().sync(), seconds(1));
    tree.hosts("origin").forEach(SimHost::kill);
    tree.origins.goBack(50, tree.origins.logId);
    tree.origins.changesPerStep = 7;
    log.subList(30, 50).forEach(tree.startOrigin("origin-0")::append);
    tree.sim.runFor(seconds(1));
    tree.origins.paused = true;

    tree.sim.await(feed().sync(), seconds(1));
    assertHoldsTheWholeLog();
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 500})
  void aLogOfAnotherHistoryIsReplacedWhenRaftSkipsOverIt(int batchesSavedSince) {
    tree.sim.runFor(seconds(3));
    tree.origins.paused = true;
    tree.sim.await(feed().sync(), seconds(1));
    tree.hosts("origin").forEach(SimHost::kill);
    tree.origins.goBack(30, tree.origins.logId);
    tree.sim.host("origin-1").disk().wipe();
    log.forEach(tree.startOrigin("origin-1")::append);
    for (int i = 0; i < batchesSavedSince; i++) {
      tree.origins.save(20, 8);
    }

    tree.sim.await(
        tree.startOrigin("origin-0")
            .fill(0, tree.origins.head(), tree.origins.chain(), tree.origins.members()),
        seconds(10));
    assertHoldsTheWholeLog();
  }

  @Test
  void retentionFindsAPositionByTimeAndDropsOnlyWhatIsBeforeIt() {
    tree.sim.runFor(seconds(5));
    Batch edge = log.get(400);
    assertThat(feed().positionAt(edge.savedAtMillis())).isEqualTo(edge.after());
    assertThat(feed().positionAt(Long.MAX_VALUE)).isEqualTo(tree.origins.head());
    long bytes = feed().bytes();

    feed().dropThrough(edge.after());
    tree.sim.runFor(Duration.ofMillis(5));
    assertThat(feed().after()).isBetween(1L, edge.after());
    assertThat(feed().bytes()).isLessThan(bytes);
    assertThat(feed().batches(edge.after() + 1, edge.through()).next().chain())
        .isEqualTo(edge.chain());
  }

  private OriginFeed feed() {
    return tree.origins.feeds.get("origin-0");
  }

  /** Reads the files as a new process would, so neither memory nor peers can help. */
  private void assertHoldsTheWholeLog() {
    var onDisk =
        new BatchLog(host.env(), host.disk().folder("log"), StreamSettings.defaults(), true);
    onDisk.become("saved", true);
    var chains = new ArrayList<Long>();
    new BlockingReader(
            onDisk,
            _ -> CompletableFuture.failedFuture(new IOException("gap")),
            0,
            tree.origins.head())
        .forEachRemaining(batch -> chains.add(batch.chain()));
    assertThat(chains).isEqualTo(log.stream().map(Batch::chain).toList());
  }
}
