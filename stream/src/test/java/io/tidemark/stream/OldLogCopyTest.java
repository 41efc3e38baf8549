package io.tidemark.stream;

import static io.tidemark.stream.Tree.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Batch;
import io.tidemark.simkit.Seed;
import io.tidemark.simkit.SimHost;
import io.tidemark.stream.log.Batches;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An origin with an empty disk copies a long log. Its times are simulated. */
class OldLogCopyTest {
  private static final int BLOCK_CHANGES = 32 * 100;

  private final Tree tree =
      new Tree(Seed.fresh(), 0, 0, Tree.SMALL.withSizes(128 << 10, 4 << 20, BLOCK_CHANGES / 32));
  private final SimHost host = tree.sim.host("origin-0");
  private final List<Batch> log = tree.origins.log;

  private OriginFeed emptyAfter(int batches, int valueBytes) {
    tree.origins.paused = true;
    for (int i = 0; i < batches; i += 50) {
      IntStream.range(0, 50).forEach(_ -> tree.origins.save(20, valueBytes));
      tree.sim.runFor(seconds(0.1));
    }
    tree.sim.runFor(seconds(1));
    host.kill();
    host.disk().wipe();
    return tree.startOrigin("origin-0");
  }

  private void fill(OriginFeed feed, long neededAfter) {
    tree.sim.await(
        feed.fill(
            0, neededAfter, tree.origins.head(), tree.origins.chain(), tree.origins.members()),
        seconds(60));
  }

  /** Its peers are gone, so it has only its own disk to read. */
  private void assertHoldsTheWholeLog(OriginFeed feed) {
    List.of("origin-1", "origin-2").forEach(name -> tree.sim.host(name).kill());
    var chains = new ArrayList<Long>();
    feed.batches(0, tree.origins.head()).forEachRemaining(batch -> chains.add(batch.chain()));
    assertThat(chains).isEqualTo(log.stream().map(Batch::chain).toList());
  }

  @ParameterizedTest(name = "{0} ms away on {1} Mbit/s")
  @CsvSource({"2, 200", "70, 200", "70, 20"})
  void itFillsItsLinkAtAnyDistance(int roundTripMillis, int megabits) {
    OriginFeed feed = emptyAfter(2500, 10 * megabits);
    tree.sim.network().delay(Duration.ofMillis(roundTripMillis / 2), Duration.ZERO);
    tree.sim.network().longPaths((_, _) -> roundTripMillis > 10, 0);
    host.linkRate(megabits * 1_000_000L);
    var whenUnderWay = new long[2];
    // TCP takes a second to get going, which is nothing in the copy of a real log.
    tree.sim.schedule(
        seconds(1.5),
        () -> {
          whenUnderWay[0] = tree.sim.nanos();
          whenUnderWay[1] = host.bytesReceived();
        });
    long before = host.bytesReceived();

    fill(feed, 0);

    double bits = 8.0 * (host.bytesReceived() - whenUnderWay[1]);
    assertThat(bits * 1000 / (tree.sim.nanos() - whenUnderWay[0])).isGreaterThan(0.85 * megabits);
    assertThat(host.bytesReceived() - before).isLessThan(Batches.weight(log) * 11 / 10);
    assertHoldsTheWholeLog(feed);
  }

  /** As a build's do. Each leaves a batch on the disk, so the gap then ends earlier. */
  @Test
  void readsOfTheSameLogDoNotHoldItUp() {
    OriginFeed feed = emptyAfter(2500, 2000);
    tree.sim.network().delay(Duration.ofMillis(35), Duration.ZERO);
    tree.sim.network().longPaths((_, _) -> true, 0);
    host.linkRate(200_000_000);
    var reads = new ArrayList<CompletableFuture<List<Batch>>>();
    for (int i = 1; i <= 8; i++) {
      long position = log.get(log.size() - 10 * i).after();
      tree.sim.schedule(
          seconds(0.5 * i), () -> reads.add(feed.history().read(position, position + 1)));
    }
    long start = tree.sim.nanos();
    long before = host.bytesReceived();

    fill(feed, 0);

    assertThat(reads).hasSize(8).allSatisfy(read -> assertThat(read.resultNow()).hasSize(1));
    double wireSeconds = 8.0 * Batches.weight(log) / 200_000_000;
    assertThat(Duration.ofNanos(tree.sim.nanos() - start)).isLessThan(seconds(wireSeconds + 3));
    assertThat(host.bytesReceived() - before).isLessThan(Batches.weight(log) * 105 / 100);
    assertHoldsTheWholeLog(feed);
  }

  @Test
  void aPeerThatFreezesOnTheWayCostsOneWait() {
    OriginFeed feed = emptyAfter(1000, 2000);
    host.linkRate(200_000_000);
    tree.sim.schedule(seconds(0.5), tree.sim.host("origin-1")::pause);
    long start = tree.sim.nanos();

    fill(feed, 0);

    assertThat(Duration.ofNanos(tree.sim.nanos() - start)).isLessThan(seconds(15));
    assertHoldsTheWholeLog(feed);
  }

  @Test
  void itTakesWhatItsTablesNeedAndThenTheRestNewestFirst() {
    OriginFeed feed = emptyAfter(1000, 100);
    host.linkRate(4_000_000);
    long snapshot = log.get(log.size() - 100).after();

    fill(feed, snapshot);

    assertThat(feed.copyingThrough()).isEqualTo(snapshot);
    assertThat(feed.bytes()).isLessThan(Batches.weight(log) / 5);
    assertThat(feed.after()).as("it must not take that log for dropped").isZero();
    tree.await(() -> feed.copyingThrough() < snapshot, seconds(30));
    assertThat(feed.copyingThrough()).isEqualTo(snapshot - BLOCK_CHANGES);
    assertThat(tree.sim.await(feed.read(0), seconds(5)).getFirst().chain())
        .isEqualTo(log.getFirst().chain());
    tree.await(() -> feed.copyingThrough() == 0, seconds(30));
    assertHoldsTheWholeLog(feed);
  }

  @Test
  void afterAPowerLossItKnowsWhatItStillLacks() {
    OriginFeed first = emptyAfter(1000, 100);
    host.linkRate(4_000_000);
    long snapshot = log.get(log.size() - 100).after();
    fill(first, snapshot);
    tree.await(() -> first.copyingThrough() < snapshot, seconds(30));
    tree.sim.runFor(seconds(0.3));
    host.powerLoss();

    OriginFeed second = tree.startOrigin("origin-0");
    fill(second, snapshot);

    assertThat(second.copyingThrough()).isBetween(1L, snapshot - 1);
    tree.await(() -> second.copyingThrough() == 0, seconds(30));
    assertHoldsTheWholeLog(second);
  }

  @Test
  void itPutsNothingOffWhileItsDiskHasLogFromBeforeTheGap() {
    tree.sim.runFor(seconds(1));
    host.kill();
    tree.origins.paused = true;
    IntStream.range(0, 500).forEach(_ -> tree.origins.save(20, 8));
    tree.sim.runFor(seconds(1));
    OriginFeed feed = tree.startOrigin("origin-0");

    fill(feed, tree.origins.head());

    assertThat(feed.copyingThrough()).isZero();
    assertHoldsTheWholeLog(feed);
  }
}
