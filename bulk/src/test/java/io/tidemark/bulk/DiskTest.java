package io.tidemark.bulk;

import static io.tidemark.core.Role.ORIGIN;
import static io.tidemark.core.Role.RELAY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.bulk.Fleet.Load;
import io.tidemark.bulk.Fleet.Member;
import io.tidemark.bulk.Fleet.Table;
import io.tidemark.core.Shards;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.io.Disk;
import io.tidemark.core.io.Env;
import io.tidemark.core.version.ChunkId;
import io.tidemark.simkit.SimDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Chunks on disks that fill, break, crawl and lose power. */
class DiskTest {
  private final Fleet fleet = new Fleet(Long.getLong("seed", 1));
  private final Member origin = fleet.add(ORIGIN, 1, 1).getFirst();
  private final Member relay = fleet.add(RELAY, 1, 1).getFirst();
  private final Member subscriber = fleet.subscriber();
  private final SimDisk disk = subscriber.host.disk();
  private final Table table = fleet.publish(100, 20_000);

  private Download local(Member member) {
    return member.bulk.fetch(table.id(), Chunks.Fetch.LOCAL, _ -> true);
  }

  /** Reads and checks every chunk, from the member's own disk alone. */
  private void assertHoldsTheTable(Member member) {
    fleet.finish(fleet.new Load(member, table, local(member), 100));
  }

  private <T> T await(CompletableFuture<T> future) {
    return fleet.sim.await(future, Fleet.LIMIT);
  }

  @Test
  void aFullDiskIsReportedSurvivedAndTriedAgain() {
    disk.capacity(table.bytes() / 3);
    Load load = subscriber.load(table);
    assertThat(fleet.finish(load)).isLessThan(1);
    assertThat(subscriber.bulk.problem()).contains("No space left");
    assertThatThrownBy(() -> await(load.download.stored())).hasCauseInstanceOf(IOException.class);

    disk.full(false);
    fleet.sim.runUntil(() -> subscriber.bulk.problem() == null, Fleet.LIMIT);
    await(load.download.stored());
    subscriber.host.powerLoss();
    subscriber.restart();
    assertHoldsTheTable(subscriber);
  }

  @Test
  void filesOfTheFirstFormatAreReadAndAddedTo() throws IOException {
    var chunks = new Encoder();
    var index = new Encoder().u8(1);
    for (byte[] chunk : table.chunks().subList(0, 80)) {
      ChunkId id = ChunkId.of(chunk);
      id.encode(index);
      index.i64(chunks.length());
      chunks.raw(chunk).i64(Shards.hash(chunk, 0, chunk.length) ^ id.a());
    }
    for (var file : Map.of(".chunks", chunks, ".index", index).entrySet()) {
      try (Disk.File out = disk.open(table.id() + file.getKey())) {
        out.write(0, file.getValue().array(), 0, file.getValue().length());
      }
    }
    Load load = subscriber.load(table);
    fleet.finish(load);
    assertThat(subscriber.bulk.bytesReceived()).isLessThan(table.bytes() * 3 / 10);

    await(load.download.stored());
    subscriber.restart();
    assertHoldsTheTable(subscriber);
  }

  @Test
  void aSubscriberWhoseDiskHangsSaysSoAndLoadsFromMemory() {
    var held = new ArrayList<Runnable>();
    var hangs = new AtomicBoolean(true);

    subscriber.tamper =
        env ->
            new Env(
                env.clock(),
                env.loop(),
                task -> {
                  if (hangs.get()) {
                    held.add(() -> env.workers().execute(task));
                  } else {
                    env.workers().execute(task);
                  }
                },
                env.network(),
                env.random());
    assertThat(fleet.finish(subscriber.restart().load(table))).isLessThan(15);
    assertThat(subscriber.bulk.problem()).contains("does not answer");

    fleet.sim.runFor(Duration.ofSeconds(3));
    hangs.set(false);
    held.forEach(Runnable::run);
    fleet.sim.runUntil(() -> subscriber.bulk.problem() == null, Fleet.LIMIT);
    await(subscriber.fetch(table).stored());
  }

  @Test
  void withoutADiskTheTakerSetsThePace() {
    disk.broken(true);
    Download idle = subscriber.fetch(table);
    fleet.sim.runFor(Duration.ofSeconds(30));
    assertThat(subscriber.bulk.problem()).contains("Input/output error");
    assertThat(subscriber.bulk.bytesReceived()).isLessThan(table.bytes() / 4);
    fleet.finish(subscriber.load(table));
    fleet.finish(fleet.new Load(subscriber, table, idle, 100));
  }

  @Test
  void aRelayWithAFullDiskIsPassedByAndCatchesUpLater() {
    relay.host.disk().capacity(table.bytes() / 3);
    assertThat(fleet.finish(subscriber.load(table))).isLessThan(5);
    relay.host.disk().full(false);
    fleet.sim.runUntil(() -> relay.host.disk().usedBytes() > table.bytes(), Fleet.LIMIT);
  }

  @Test
  void aSlowDiskHoldsAFastNetworkBack() {
    subscriber.with(new BulkSettings(Long.MAX_VALUE, 200_000, 100));
    disk.rate(100_000);
    Download download = subscriber.fetch(table);
    fleet.sim.afterEachEvent(() ->
        assertThat(subscriber.bulk.bytesReceived() - download.progress() * table.bytes())
            .isLessThan(250_000));
    await(download.stored());
    assertThat(fleet.sim.nanos()).isGreaterThan(Duration.ofSeconds(15).toNanos());
  }

  @Test
  void whatWasFinishedOrStoredOutlivesAPowerLoss() {
    await(subscriber.fetch(table).stored());
    for (Member member : List.of(origin, subscriber)) {
      member.host.powerLoss();
      member.restart();
      assertHoldsTheTable(member);
    }
  }

  @Test
  void chunksWhoseSyncFailedBeforeARestartAreNotStoredUntilTheyAreWrittenAgain() {
    disk.failSyncs(true);
    assertThatThrownBy(() -> await(subscriber.fetch(table).stored()))
        .hasCauseInstanceOf(IOException.class);
    disk.failSyncs(false);
    await(subscriber.restart().fetch(table).stored());
    subscriber.host.powerLoss();
    assertHoldsTheTable(subscriber.restart());
  }

  @Test
  void whatWasStoredIsNotWrittenAgainAfterARestart() {
    await(subscriber.fetch(table).stored());
    disk.failSyncs(true);
    await(subscriber.restart().fetch(table).stored());
    assertThat(subscriber.bulk.problem()).isNull();
  }

  @Test
  void storedVouchesOnlyForChunksItHasReadBack() {
    await(subscriber.fetch(table).stored());
    disk.corrupt(_ -> true);
    await(subscriber.restart().fetch(table).stored());
    subscriber.host.powerLoss();
    assertHoldsTheTable(subscriber.restart());
  }

  @Test
  void aChunkOnABadSectorIsFetchedAgain() {
    await(relay.fetch(table).stored());
    origin.host.disk().spoil(table.id() + ".chunks", 30_000);
    relay.host.disk().spoil(table.id() + ".chunks", 30_000);
    Member spare = fleet.add(ORIGIN, 1, 1).getFirst();
    spare.write(table);
    fleet.announce(table);
    subscriber.write(table);
    disk.spoil(table.id() + ".chunks", 30_000);
    for (Member member : List.of(origin, relay, subscriber)) {
      assertThat(fleet.finish(member.load(table))).isLessThan(3);
      fleet.sim.runFor(Duration.ofSeconds(3));
      assertThat(member.bulk.problem()).isNull();
      assertHoldsTheTable(member);
    }
  }

  @Test
  void aBadSectorInAnyFileIsMendedAfterARestart() {
    await(subscriber.fetch(table).stored());
    for (String suffix : List.of(".index", ".manifest", ".durable")) {
      disk.spoil(table.id() + suffix, 0);
      await(subscriber.restart().fetch(table).stored());
      assertThat(subscriber.bulk.problem()).isNull();
      assertHoldsTheTable(subscriber.restart());
    }
  }

  @Test
  void filesThatAreHeldOpenAreMendedByName() throws IOException {
    for (String suffix : ChunkFile.SUFFIXES) {
      await(subscriber.fetch(table).stored());
      disk.delete(table.id() + suffix);
      assertMendingOutlastsAPowerLoss();
    }
    for (String suffix : List.of(".index", ".manifest")) {
      await(subscriber.fetch(table).stored());
      disk.corrupt(table.id() + suffix, 5);
      assertMendingOutlastsAPowerLoss();
      await(subscriber.fetch(table).stored());
      disk.spoil(table.id() + suffix, 5);
      assertMendingOutlastsAPowerLoss();
      await(subscriber.fetch(table).stored());
      try (var file = disk.open(table.id() + suffix)) {
        file.truncate(50);
      }
      assertMendingOutlastsAPowerLoss();
    }
  }

  private void assertMendingOutlastsAPowerLoss() {
    subscriber.bulk.mendFiles(table.id());
    fleet.sim.runFor(Duration.ofSeconds(1));
    assertHoldsTheTable(subscriber.restart());
    subscriber.host.powerLoss();
    assertHoldsTheTable(subscriber.restart());
  }

  @Test
  void aLocalFetchFailsOnAMissingOrDamagedChunk() {
    assertThatThrownBy(() -> await(local(subscriber).manifest()))
        .hasCauseInstanceOf(IOException.class);
    subscriber.write(table);
    disk.corrupt(path -> path.endsWith(".chunks"));
    Download download = local(subscriber);
    assertThatThrownBy(
            () -> {
              while (await(download.next()).isPresent()) {}
            })
        .hasMessageContaining("damaged");
    assertThat(subscriber.bulk.bytesReceived()).isZero();
  }

  @Test
  void filesGoOnceNoOwnerOrDownloadNeedsThem() throws IOException {
    Table own = fleet.table(3, 1000);
    subscriber.write(own);
    subscriber.write(own);
    subscriber.bulk.write().add(own.manifest().chunks().getFirst(), own.chunks().getFirst());
    subscriber.restart();
    Download download = subscriber.fetch(table);
    fleet.sim.runFor(Duration.ofSeconds(10));
    assertThat(disk.paths()).as("only the abandoned draft goes before an owner speaks").hasSize(6);

    subscriber.bulk.retain("a", Set.of(own.id()));
    subscriber.bulk.retain("b", Set.of());
    fleet.sim.runFor(Duration.ofSeconds(10));
    assertThat(disk.paths()).hasSize(6);
    download.close();
    fleet.sim.runFor(Duration.ofSeconds(10));
    assertThat(disk.paths()).hasSize(3).allMatch(path -> path.startsWith(own.id().toString()));
    subscriber.bulk.retain("a", Set.of());
    fleet.sim.runFor(Duration.ofSeconds(10));
    assertThat(disk.paths()).isEmpty();
  }

  @Test
  void anOriginDeletesNothingBeforeItKnowsItsVersions() {
    origin.restart().bulk.retain("log", Set.of());
    fleet.sim.runFor(Duration.ofMinutes(2));
    assertThat(origin.host.disk().paths()).hasSize(3);
  }

  @Test
  void aWriterRefusesWrongBytesAndMissingChunks() {
    try (Chunks.Writer writer = subscriber.bulk.write()) {
      assertThatThrownBy(() -> writer.add(table.manifest().chunks().get(0), table.chunks().get(1)))
          .isInstanceOf(IllegalArgumentException.class);
      assertThatThrownBy(() -> writer.finish(table.manifest()))
          .isInstanceOf(IllegalArgumentException.class);
    }
    assertThat(disk.paths()).isEmpty();
  }

  @Test
  void closingFailsEveryOpenFuture() {
    Download download = subscriber.fetch(fleet.table(1, 1));
    List<CompletableFuture<?>> futures =
        List.of(download.manifest(), download.next(), download.stored());
    fleet.sim.runFor(Duration.ofSeconds(1));
    subscriber.bulk.close();
    fleet.sim.runFor(Duration.ofSeconds(1));
    assertThat(futures).allMatch(CompletableFuture::isCompletedExceptionally);
    assertThatThrownBy(() -> subscriber.fetch(table).next().join())
        .isInstanceOf(CancellationException.class);
  }
}
