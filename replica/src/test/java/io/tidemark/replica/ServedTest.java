package io.tidemark.replica;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Batch;
import io.tidemark.core.Catalog;
import io.tidemark.core.Change;
import io.tidemark.core.ChunkId;
import io.tidemark.core.StateDigest;
import io.tidemark.core.Tick;
import io.tidemark.core.Write;
import io.tidemark.core.io.Env;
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
  private final Served served = new Served(env, feed, table, () -> {});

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
    assertThat(served.trail().compare(1, List.of(new StateDigest(1, 3, table.digest())))).isNull();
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
      var replaying = new Served(env, feed, roomy, wakes::incrementAndGet);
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

  /** The origins list one version, or none for 0, and tick for so long. */
  private void originsOffer(long version, String build, int seconds) {
    originsOffer(version, 0, build, seconds);
  }

  private void originsOffer(long version, long publishedMillis, String build, int seconds) {
    var snapshot = new Catalog.Transfer(ChunkId.of(build.getBytes(UTF_8)), 0, 0, 1);
    List<Catalog.Version> versions =
        version == 0
            ? List.of()
            : List.of(new Catalog.Version(version, snapshot, List.of(), publishedMillis));
    feed.catalog = new Catalog(WholeLog.ID, 1, List.of(), versions, version, null, 0, 0);
    for (int i = 0; i < seconds; i++) {
      sim.runFor(Duration.ofSeconds(1));
      served.checkVersion(feed.catalog, new Tick(0, Batch.FIRST_CHAIN, env.clock().nanos()));
    }
  }

  @Test
  void aVersionThatTheOriginsLostIsAForkEvenOnceItsNumberIsTakenAgain() {
    originsOffer(1, "lost", 1);
    originsOffer(0, "", 5);
    assertThat(served.foreign()).isTrue();
    originsOffer(1, "next", 5);
    saveAt(0);
    assertThat(stops()).isEmpty();
    assertThat(served.foreign()).isTrue();
  }

  @Test
  void aCatalogThatWasOnlyOldIsNoFork() {
    originsOffer(1, "own", 1);
    originsOffer(0, "", 3);
    sim.runFor(Duration.ofMinutes(1));
    served.checkVersion(feed.catalog, null);
    assertThat(served.foreign()).isFalse();
    originsOffer(0, "", 60);
    originsOffer(1, "own", 1);
    assertThat(served.foreign()).isFalse();
    originsOffer(1, "a fresh snapshot", 60);
    originsOffer(2, "later", 60);
    assertThat(served.foreign()).isFalse();
  }

  @Test
  void aLostNumberThatIsTakenAgainUnseenIsAFork() {
    served.switched(WholeLog.ID, Batch.FIRST_CHAIN, true, 1000);
    originsOffer(1, 1000, "lost", 1);
    originsOffer(1, 2000, "next", 60);
    assertThat(served.foreign()).isTrue();
  }

  @Test
  void neitherAFreshSnapshotNorAnUnknownTimeIsAFork() {
    originsOffer(1, 1000, "own", 60);
    assertThat(served.foreign()).isFalse();
    served.switched(WholeLog.ID, Batch.FIRST_CHAIN, true, 1000);
    originsOffer(1, 0, "own", 60);
    assertThat(served.foreign()).isFalse();
    originsOffer(1, 1000, "a fresh snapshot", 60);
    assertThat(served.foreign()).isFalse();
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
