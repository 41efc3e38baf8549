package io.tidemark.bulk;

import static io.tidemark.core.Role.ORIGIN;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.bulk.Fleet.Member;
import io.tidemark.bulk.Fleet.Table;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.Manifest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Origins copy a table while one of them writes it. */
class InstalmentsTest {
  private static final int CHUNKS = 100;
  private static final int STEP = 10;

  /** Three origins, of which the first writes. Each follows the instalments, as a real one does. */
  private static final class Night {
    final Fleet fleet;
    final List<Member> origins;
    final Table table;
    final Chunks.Writer writer;
    final List<PartialManifests> fetchers = new ArrayList<>();
    final List<ChunkId> offered = new ArrayList<>();

    Night(long seed) {
      fleet = new Fleet(seed);
      origins = fleet.add(ORIGIN, 3, 1);
      table = fleet.table(CHUNKS, 200_000);
      fleet.announce();
      writer = origins.getFirst().bulk.write();
      origins.forEach(origin -> fetchers.add(origin.bulk.instalments()));
    }

    /** The last chunks are in no instalment. */
    void write(Duration pause) throws IOException {
      for (int from = 0; from < CHUNKS; from += STEP) {
        List<Manifest.Chunk> some = table.manifest().chunks().subList(from, from + STEP);
        for (int i = 0; i < STEP; i++) {
          writer.add(some.get(i), table.chunks().get(from + i));
        }
        if (from + STEP < CHUNKS) {
          offered.add(writer.offer(some));
          fetchers.forEach(fetcher -> fetcher.fetch(offered));
          fleet.sim.runFor(pause);
        }
      }
    }

    void complete(int origin) {
      await(completing(origin));
    }

    CompletableFuture<?> completing(int origin) {
      return fetchers
          .get(origin)
          .become(table.id())
          .thenCompose(_ -> origins.get(origin).fetch(table).stored());
    }

    void assertDurableEverywhere() {
      for (Member origin : origins) {
        assertThat(origin.bulk.problem()).isNull();
        origin.host.powerLoss();
        origin.restart();
        Download local = origin.bulk.fetch(table.id(), Chunks.Fetch.LOCAL, _ -> true);
        fleet.finish(fleet.new Load(origin, table, local, CHUNKS));
      }
    }

    void await(CompletableFuture<?> future) {
      fleet.sim.await(future, Fleet.LIMIT);
    }
  }

  @Test
  void whatCameInInstalmentsIsNotFetchedAgainThoughAPeerAsksForTheTableFirst() throws IOException {
    var night = new Night(1);
    night.write(Duration.ofMillis(200));
    night.writer.finish(night.table.manifest());
    for (int origin = 0; origin < 3; origin++) {
      Bulk bulk = night.origins.get(origin).bulk;
      long before = bulk.bytesReceived();
      night.complete(origin);
      assertThat(bulk.bytesReceived() - before).isLessThan(night.table.bytes() / 5);
    }
    night.writer.close();
    night.assertDurableEverywhere();
  }

  @Test
  void theWriterSendsEachChunkAboutOnce() throws IOException {
    var night = new Night(1);
    night.write(Duration.ofMillis(10));
    night.writer.finish(night.table.manifest());
    night.await(CompletableFuture.allOf(night.completing(1), night.completing(2)));
    assertThat(night.origins.getFirst().bulk.bytesSent()).isLessThan(night.table.bytes() * 12 / 10);
  }

  @Test
  void whatADeadOriginTookIsSoonGivenToTheOther() throws IOException {
    for (int seed = 0; seed < 5; seed++) {
      var night = new Night(seed);
      night.write(Duration.ZERO);
      night.writer.finish(night.table.manifest());
      CompletableFuture<?> stored = night.completing(1);
      night.completing(2);
      night.fleet.sim.runFor(Duration.ofMillis(50));
      assertThat(night.origins.get(2).bulk.bytesReceived()).isPositive();
      night.origins.get(2).host.powerLoss();
      night.fleet.sim.await(stored, Duration.ofSeconds(2));
    }
  }

  @Test
  void theTableEndsWholeAndDurableWhereverItsInstalmentsHadGot() throws IOException {
    for (int seed = 0; seed < 20; seed++) {
      var random = new SplittableRandom(seed);
      var night = new Night(seed);
      night.write(Duration.ofMillis(random.nextInt(40)));
      night.writer.finish(night.table.manifest());
      if (random.nextInt(3) == 0) {
        night.origins.get(2).host.powerLoss();
        night.fetchers.set(2, night.origins.get(2).restart().bulk.instalments());
      } else if (random.nextBoolean()) {
        night.origins.get(2).fetch(night.table);
        night.fleet.sim.runFor(Duration.ofMillis(random.nextInt(20)));
      }
      night.complete(1);
      night.writer.close();
      night.complete(2);
      night.assertDurableEverywhere();
    }
  }

  @Test
  void aTableThatIsGivenUpLeavesNoFilesAndNoComplaint() throws IOException {
    var night = new Night(1);
    night.write(Duration.ofMillis(10));
    night.writer.close();
    night.fleet.sim.runFor(Duration.ofMillis(50));
    night.fetchers.forEach(PartialManifests::close);
    for (Member origin : night.origins) {
      assertThat(origin.bulk.problem()).isNull();
      origin.bulk.retain(Bulk.VERSIONS_OWNER, Set.of());
    }
    night.fleet.sim.runFor(Duration.ofSeconds(15));
    for (Member origin : night.origins) {
      assertThat(origin.host.disk().list()).isEmpty();
    }
  }
}
