package io.tidemark.replica;

import static io.tidemark.replica.WholeLog.WENT_BACK;
import static io.tidemark.replica.WholeLog.at;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Batch;
import io.tidemark.core.Change;
import io.tidemark.core.Epoch;
import io.tidemark.core.EpochHistory;
import io.tidemark.core.Point;
import io.tidemark.core.Tick;
import io.tidemark.core.VersionId;
import io.tidemark.core.Write;
import io.tidemark.core.digest.StateDigest;
import io.tidemark.core.io.Env;
import io.tidemark.core.source.Cursors;
import io.tidemark.simkit.Simulation;
import io.tidemark.store.Table;
import io.tidemark.store.TableSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Where the table stops when many batches are at hand. Each batch here is one change. */
class ServedTest {
  private final Simulation sim = new Simulation(1);
  private final Env env = sim.host("subscriber").env();
  private final Table table =
      new Table(TableSettings.defaults().withMemoryCapBytes(200 << 10), env.clock());
  private final WholeLog feed = new WholeLog();
  private final List<Batch> log = feed.log;
  private final Served served = new Served(env, feed, table, true, () -> {});

  @BeforeEach
  void loadEmptyTable() {
    WholeLog.loadEmpty(table, served);
  }

  @AfterEach
  void freeMemory() {
    table.close();
  }

  @Test
  void stopsOnBothSidesOfEachNewPeriod() {
    saveAt(0, 10, 20, 249, 250, 260, 270, 1000, 1010, 1020);
    assertThat(stops()).containsExactly(1L, 4L, 5L, 7L, 8L, 10L);
  }

  @Test
  void stopsWhereItIsHeld() {
    saveAt(0, 1, 2, 3, 4);
    served.holdAt(3);
    assertThat(stops()).containsExactly(1L, 3L);
  }

  @Test
  void acceptsATickInsideAStepButComparesNoDigestThere() {
    saveAt(0, 1, 2, 3, 4);
    feed.tick = new Tick(3, log.get(2).chain(), env.clock().nanos() - 7);
    assertThat(stops()).containsExactly(1L, 5L);
    assertThat(served.freshAsOfNanos()).isEqualTo(env.clock().nanos() - 7);
    assertThat(
            served
                .trail()
                .compare(1, List.of(new StateDigest(1, 3, table.digest())), table.groups()))
        .isNull();
  }

  @Test
  void ticksThatWereSlowAfterACutDoNotHoldTheTimeBack() {
    secondsLateAfterTick(0);
    sim.runFor(Duration.ofSeconds(20));

    for (int tick = 0; tick < 3; tick++) {
      assertThat(secondsLateAfterTick(5)).isZero();
    }
  }

  @Test
  void theTimeFollowsALogThatStaysBehind() {
    secondsLateAfterTick(0);
    for (int tick = 0; tick < 10; tick++) {
      secondsLateAfterTick(3);
    }

    assertThat(secondsLateAfterTick(3)).isEqualTo(3);
  }

  /** Gives it a tick that trails the true time, and looks at a view a second later. */
  private long secondsLateAfterTick(int trailSeconds) {
    long seconds = 1_800_000_000L + sim.nanos() / 1_000_000_000;
    feed.tick =
        new Tick(0, feed.chain(), env.clock().nanos())
            .withTime((seconds - trailSeconds) * 1000 + 500);
    stops();
    sim.runFor(Duration.ofSeconds(1));
    try (var view = table.newView().open()) {
      return seconds + 1 - view.time();
    }
  }

  @Test
  void aTickOffTheChainInsideAStepIsAFork() {
    saveAt(0, 1, 2, 3, 4);
    feed.tick = new Tick(3, 99, env.clock().nanos() - 7);
    stops();
    assertThat(served.block()).isEqualTo(Served.Block.FORKED);
  }

  @Test
  void appliesUpToABatchOffTheChain() {
    saveAt(0, 1, 2);
    log.add(Batch.of(3, 99, 3, List.of(Write.of(List.of(Change.delete("hot"))))));
    assertThat(stops()).endsWith(3L);
    assertThat(served.block()).isEqualTo(Served.Block.FORKED);
  }

  @Test
  void appliesUpToABatchThatDoesNotFit() {
    saveAt(0, 1, 2);
    save(3, Change.put("large", Map.of("tag", "x".repeat(300 << 10))));
    assertThat(stops()).endsWith(3L);
    assertThat(served.block()).isEqualTo(Served.Block.MEMORY_FULL);
  }

  @Test
  void unpacksOnlyAFewLargeChangesAtOnceAndAsksToGoOn() {
    var wakes = new AtomicInteger();
    try (var roomy = new Table(TableSettings.defaults(), env.clock())) {
      var replaying = new Served(env, feed, roomy, true, wakes::incrementAndGet);
      WholeLog.loadEmpty(roomy, replaying);
      for (int i = 0; i < 20; i++) {
        save(0, Change.put("large", Map.of("tag", "x".repeat(1 << 20))));
      }
      for (int slices = 1; roomy.position() < 20; slices++) {
        assertThat(replaying.follow(() -> {})).hasSizeBetween(1, 3);
        sim.runFor(Duration.ofMillis(1));
        assertThat(wakes).hasValue(slices);
      }
    }
  }

  private void serve(EpochHistory commit) {
    served.switched(WholeLog.ID, Batch.FIRST_CHAIN, true, commit);
  }

  @Test
  void aVersionThatTheOriginsLostIsAForkAtOnceAndOnceItsNumberIsTakenAgain() {
    serve(at(10));
    feed.offer(WENT_BACK, 0, Point.NONE, "");
    assertThat(served.foreign()).isTrue();

    feed.offer(WENT_BACK.reaching(10, 0), 1, new Point(2, 10), "next");
    saveAt(0);
    feed.tick = new Tick(0, Batch.FIRST_CHAIN, env.clock().nanos(), 0, new Point(2, 10));

    assertThat(stops()).isEmpty();
    assertThat(served.foreign()).isTrue();
    assertThat(served.freshAsOfNanos()).isEqualTo(Table.UNKNOWN);
  }

  @Test
  void neitherAnOldCatalogNorAFreshSnapshotNorANewLeaderIsAFork() {
    serve(at(10));
    feed.offer(at(3), 0, Point.NONE, "");
    sim.runFor(Duration.ofMinutes(1));
    assertThat(served.foreign()).isFalse();

    feed.offer(at(20), 1, at(10).head(), "a fresh snapshot");
    assertThat(served.foreign()).isFalse();

    feed.offer(at(20).begin(new Epoch(2, 21, 0)), 2, new Point(2, 21), "later");
    assertThat(served.foreign()).isFalse();
  }

  @Test
  void aBatchOfAHistoryThatLacksTheVersionIsRefusedWhateverTheCatalogSays() {
    serve(at(10));
    var writes = List.of(Write.of(List.of(Change.delete("hot"))));
    Cursors stated = Cursors.none(1).withEpochs(WENT_BACK.latest(1).epochs());
    log.add(Batch.of(0, Batch.FIRST_CHAIN, 0, new Batch.Contents(writes, stated)));

    assertThat(stops()).isEmpty();
    assertThat(served.foreign()).isTrue();
  }

  @Test
  void originsThatWentBackWithTheirMemoryAreKnownByALaterTickOfAnEarlierCatalog() {
    serve(at(10));
    feed.offer(at(3), 0, Point.NONE, "");
    feed.tick = new Tick(0, Batch.FIRST_CHAIN, env.clock().nanos(), 0, at(3).head());
    stops();
    assertThat(served.foreign()).isFalse();

    sim.runFor(Duration.ofMillis(100));
    feed.tick = feed.tick.at(env.clock().nanos());
    stops();
    assertThat(served.foreign()).isTrue();
  }

  @Test
  void aTickOfAnEpochThatWasAbandonedProvesNothingInTheHistoryThatGoesOn() {
    serve(at(3));
    feed.offer(WENT_BACK, 1, at(3).head(), "own");
    feed.tick = new Tick(0, Batch.FIRST_CHAIN, env.clock().nanos(), 0, WENT_BACK.head());
    stops();
    assertThat(served.freshAsOfNanos()).isEqualTo(feed.tick.atNanos());

    feed.tick = null;
    feed.offer(at(9).begin(new Epoch(3, 10, 2)), 1, at(3).head(), "own");
    saveAt(0);

    assertThat(stops()).containsExactly(1L);
    assertThat(served.freshAsOfNanos()).isEqualTo(Table.UNKNOWN);
  }

  @Test
  void aVersionOfRelease030IsKnownByTheTimeOfItsCommit() {
    serve(Step.publishedAt(1000));
    feed.offer(EpochHistory.NONE, 0, Point.NONE, "");
    assertThat(served.foreign()).isFalse();
    feed.offer(EpochHistory.NONE, 1, Point.NONE, "own, at an unknown time");
    assertThat(served.foreign()).isFalse();
    feed.offer(at(3), 1, VersionId.committedAt(1000), "own");
    assertThat(served.foreign()).isFalse();

    feed.offer(at(3), 0, Point.NONE, "");
    assertThat(served.foreign()).isTrue();
    feed.offer(at(3), 1, VersionId.committedAt(2000), "next");
    assertThat(served.foreign()).isTrue();
  }

  @Test
  void aVersionOfRelease020IsNoneThatWasCommittedInAnEpoch() {
    feed.offer(at(3), 1, VersionId.committedAt(1000), "own");
    assertThat(served.foreign()).isFalse();

    feed.offer(at(3), 1, at(3).head(), "next");
    assertThat(served.foreign()).isTrue();
  }

  private List<Long> stops() {
    var stops = new ArrayList<Long>();
    List<Change> applied = served.follow(() -> stops.add(table.position()));
    assertThat(applied).hasSize((int) table.position());
    return stops;
  }

  private void saveAt(long... millis) {
    for (long time : millis) {
      save(time, Change.increment("hot", "seen", 1));
    }
  }

  private void save(long millis, Change change) {
    long chain = log.isEmpty() ? Batch.FIRST_CHAIN : log.getLast().chain();
    log.add(Batch.of(log.size(), chain, millis, List.of(Write.of(List.of(change)))));
  }
}
