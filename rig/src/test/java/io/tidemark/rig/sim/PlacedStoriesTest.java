package io.tidemark.rig.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.bulk.Bulk;
import io.tidemark.bulk.Chunks;
import io.tidemark.bulk.Download;
import io.tidemark.core.Change;
import io.tidemark.core.Features;
import io.tidemark.core.Health;
import io.tidemark.core.Role;
import io.tidemark.core.Slice;
import io.tidemark.core.TableName;
import io.tidemark.core.Tags;
import io.tidemark.core.Write;
import io.tidemark.core.io.Disk;
import io.tidemark.core.version.ChunkId;
import io.tidemark.origin.control.Command;
import io.tidemark.origin.control.Placement;
import io.tidemark.origin.ledger.IdempotencyKey;
import io.tidemark.origin.ledger.Outcome;
import io.tidemark.origin.ledger.Proposal;
import io.tidemark.origin.member.Origin;
import io.tidemark.origin.tables.ReadState;
import io.tidemark.origin.tables.TableFigures;
import io.tidemark.simkit.Simulation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Stories of a table that is placed on four table servers. Its hosts' reads are held to the model.
 */
class PlacedStoriesTest {
  private final Simulation sim = new Simulation(1);
  private final Fleet cluster = new Fleet(sim, 1, 1, 3);
  private final TableOperator operator = new TableOperator(cluster, _ -> {});
  private Fleet ads;

  @BeforeEach
  void start() {
    cluster.haveTablesOf(operator);
    cluster.haveTableServers(4, 1);
    cluster.writing(false);
    cluster.start();
    ads = operator.create(new TableName("ads"));
    sim.afterEachEvent(() -> ads.subscribers().forEach(SimSubscriber::check));
    awaitVerified();
  }

  @AfterEach
  void free() {
    cluster.freeMemory();
    operator.freeMemory();
  }

  /** Until every host has met an agreed digest of a change that is yet to be written. */
  private void awaitVerified() {
    awaitHosts(host -> host.state() == Health.State.LIVE);
    long head = ads.truth().head();
    awaitHosts(host -> host.verifiedPosition() > head);
  }

  private void awaitHosts(Predicate<Health> test) {
    sim.runUntil(
        () ->
            ads.subscribers().stream()
                .map(SimSubscriber::health)
                .allMatch(host -> host != null && test.test(host)),
        ofSeconds(60));
  }

  private void awaitHealthyServers() {
    sim.runUntil(() -> ads.servers().stream().allMatch(SimServer::isHealthy), ofSeconds(60));
  }

  private void stopWriting() {
    ads.writing(false);
    sim.runUntil(ads::isIdle, ofSeconds(10));
  }

  private Origin origin() {
    return ads.origins().getFirst().life().origin();
  }

  private Placement placement() {
    return ads.control().roster().placement();
  }

  private List<SimServer> serversOf(String key) {
    List<String> names = placement().parts().get(Placement.partOfShard(Build.shard(key))).servers();
    return ads.servers().stream().filter(server -> names.contains(server.node.name())).toList();
  }

  /** Starts the process, which has the twin of each table. */
  private void restart(SimServer twin) {
    cluster.servers().get(ads.servers().indexOf(twin)).start();
  }

  private void cutSnapshotAndDropLog() {
    long head = ads.truth().head();
    // Any origin may be asked, and cuts at its own head.
    sim.runUntil(
        () ->
            ads.origins().stream()
                .filter(OriginHost::serves)
                .allMatch(host -> host.life().origin().consensus().head() >= head),
        ofSeconds(1));
    ads.cutSnapshot();
    sim.runUntil(
        () -> ads.control().history().live().orElseThrow().snapshot().position() >= head,
        ofSeconds(30));
    ads.control().holds().all().forEach(hold -> ads.command(new Command.Release(hold.name())));
    sim.runFor(ofSeconds(1));
    ads.dropLog();
    sim.runUntil(() -> ads.control().logAfter() >= head, ofSeconds(10));
  }

  private <T> T await(CompletableFuture<T> future) {
    sim.runUntil(future::isDone, ofSeconds(10));
    return future.join();
  }

  /** The longest that a write waits, over this time. */
  private Duration slowestWrite(Duration time) {
    stopWriting();
    long slowest = 0;
    for (long end = sim.nanos() + time.toNanos(); sim.nanos() < end; sim.runFor(ofMillis(20))) {
      long start = sim.nanos();
      ads.write(ads.traffic().changes());
      sim.runUntil(ads::isIdle, ofSeconds(30));
      slowest = Math.max(slowest, sim.nanos() - start);
    }
    ads.writing(true);
    return Duration.ofNanos(slowest);
  }

  @Test
  void serversShareThePartsEvenlyAndOriginsHoldNoRow() {
    awaitHealthyServers();
    assertThat(ads.servers()).allMatch(server -> server.server().groups().size() == 48);
    assertThat(origin().rows().figures())
        .singleElement()
        .matches(table -> table.rows() > 0 && table.memoryBytes() == 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"killed", "frozen", "emptied"})
  void oneServerCostsNoWriteAQuarterOfASecond(String fate) {
    cutSnapshotAndDropLog();
    for (SimServer server : ads.servers()) {
      awaitHealthyServers();
      if (fate.equals("frozen")) {
        server.host.pause();
      } else {
        server.host.kill();
      }
      if (fate.equals("emptied")) {
        server.wipe();
        restart(server);
      }
      assertThat(slowestWrite(ofSeconds(2))).isLessThan(ofMillis(250));
      awaitVerified();
      if (fate.equals("frozen")) {
        server.host.resume();
      } else if (fate.equals("killed")) {
        restart(server);
      }
    }
  }

  @Test
  void aNewHostLoadsTheServersChunksWhenNoRelayOrOriginHasThem() {
    cluster.relays().forEach(relay -> relay.host.kill());
    cutSnapshotAndDropLog();
    for (SimSubscriber host : cluster.subscribers()) {
      host.host.kill();
      host.wipe();
    }
    long fromOrigins =
        ads.origins().stream()
            .mapToLong(origin -> origin.life().origin().bulk().bytesSent(Role.SUBSCRIBER))
            .sum();
    cluster.subscribers().forEach(Member::start);
    awaitVerified();
    assertThat(
            ads.servers().stream()
                .mapToLong(server -> server.server().bulk().bytesSent(Role.SUBSCRIBER))
                .sum())
        .isPositive();
    assertThat(
            ads.origins().stream()
                .mapToLong(origin -> origin.life().origin().bulk().bytesSent(Role.SUBSCRIBER))
                .sum())
        .isEqualTo(fromOrigins);
  }

  @Test
  void serversThatAllLoseTheirDisksCopyTheSnapshotFromARelay() {
    cutSnapshotAndDropLog();
    sim.runFor(ofSeconds(5));
    for (SimServer server : ads.servers()) {
      server.host.kill();
      server.wipe();
      restart(server);
    }
    awaitVerified();
  }

  @Test
  void theOthersTakeOverThePartsOfALostServerAndGiveThemBack() {
    cutSnapshotAndDropLog();
    SimServer lost = ads.servers().getFirst();
    lost.host.kill();
    lost.wipe();
    sim.runUntil(() -> placement().partsOf(lost.node.name()).isEmpty(), ofSeconds(60));
    SimServer second = ads.servers().getLast();
    second.host.kill();
    awaitVerified();
    restart(second);
    restart(lost);
    sim.runUntil(
        () ->
            placement().parts().stream()
                    .filter(part -> part.servers().contains(lost.node.name()))
                    .count()
                == 12,
        ofSeconds(90));
    awaitVerified();
  }

  /** Leaves the table to three servers, and gives the fourth, which is down and empty. */
  private SimServer spareServer() {
    stopWriting();
    SimServer spare = ads.servers().getLast();
    spare.host.kill();
    spare.wipe();
    sim.runUntil(() -> placement().partsOf(spare.node.name()).isEmpty(), ofSeconds(60));
    return spare;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aServerThatReplacesAnotherIsReadyOnceItHasItsParts(boolean switchedOff) {
    SimServer fresh = spareServer();
    SimServer old = ads.servers().getFirst();
    if (switchedOff) {
      old.host.pause();
    } else {
      old.host.kill();
    }
    restart(fresh);

    sim.runUntil(() -> fresh.server().whyNotReady() == null, ofSeconds(60));

    assertThat(placement().parts()).allMatch(part -> part.servers().contains(fresh.node.name()));
  }

  @Test
  void aServerWhosePartsHaveMovedIsListedUntilItsDiskIsEmpty() {
    stopWriting();
    ads.command(new Command.EnableFeature(Features.RELEASE_5_1));
    SimServer away = ads.servers().getLast();
    String name = away.node.name();
    away.host.pause();
    sim.runUntil(() -> placement().partsOf(name).isEmpty(), ofSeconds(60));
    sim.runFor(ofSeconds(1));
    assertThat(placement().former()).containsOnlyKeys(name);

    ads.command(new Command.Place(placement().without(List.of(name)), List.of()));
    away.host.resume();
    sim.runUntil(() -> placement().former().isEmpty(), ofSeconds(90));

    assertThat(away.host.disk().paths())
        .noneMatch(path -> path.contains(".chunks") || path.contains("part-"));
  }

  @Test
  void aSlowReaderKeepsNoRowsOnARemovedServerAndGetsTheRestFromTheOthers() {
    stopWriting();
    ads.command(new Command.EnableFeature(Features.RELEASE_5_1));
    SimServer leaving = ads.servers().getLast();
    String name = leaving.node.name();
    var snapshot = ads.control().history().live().orElseThrow().snapshot().manifest();
    try (Download reader = origin().bulk().fetch(snapshot, Chunks.Fetch.TABLE, _ -> true)) {
      sim.runUntil(reader.next()::isDone, ofSeconds(10));

      ads.command(new Command.Place(placement().without(List.of(name)), List.of()));
      sim.runUntil(() -> placement().partsOf(name).isEmpty(), ofSeconds(60));
      sim.runUntil(() -> placement().former().isEmpty(), ofSeconds(30));

      assertThat(leaving.host.disk().paths()).noneMatch(path -> path.contains(".chunks"));
      int chunks = reader.manifest().resultNow().chunks().size();
      for (int read = 1; read < chunks; read++) {
        var next = reader.next();
        sim.runUntil(next::isDone, ofSeconds(10));
        assertThat(next.resultNow()).isPresent();
      }
    }
  }

  @Test
  void aServerWithLittleDiskSaysSoAndIsGivenNoShareOfABuild() {
    stopWriting();
    SimServer small = ads.servers().getFirst();
    small.host.disk().capacity(100 << 20);
    sim.runFor(ofSeconds(3));
    assertThat(small.server().problem()).contains("its disk has");
    assertThat(origin().rows().builders(Set.of()))
        .isNotEmpty()
        .noneMatch(builder -> builder.server().name().equals(small.node.name()));
  }

  @Test
  void aReplacementThatIsTooSmallIsNeverReady() {
    SimServer fresh = spareServer();
    SimServer old = ads.servers().getFirst();
    // About five parts, in two versions.
    fresh.memoryBytes =
        10
            * old.server().figures().stream()
                .mapToLong(TableFigures::memoryBytes)
                .max()
                .orElseThrow();
    old.host.kill();
    restart(fresh);
    sim.runFor(ofSeconds(20));
    assertThat(placement().partsOf(fresh.node.name())).hasSizeBetween(1, 15);
    assertThat(fresh.server().whyNotReady()).contains("fewer than three copies", "no room");

    fresh.host.kill();
    restart(fresh);
    sim.runFor(ofSeconds(5));

    assertThat(fresh.server().whyNotReady()).contains("fewer than three copies", "no room");
  }

  @Test
  void aServerThatIsAddedOrCanDoNoMoreIsReadyAtOnce() {
    SimServer fresh = spareServer();
    SimServer away = ads.servers().getFirst();
    SimServer restarted = ads.servers().get(1);
    away.host.kill();
    restarted.host.kill();
    restart(restarted);
    sim.runUntil(() -> restarted.server().whyNotReady() == null, ofSeconds(5));

    restart(away);
    restart(fresh);
    sim.runUntil(() -> fresh.server().whyNotReady() == null, ofSeconds(3));
  }

  private void publishAnother() {
    long before = ads.control().history().next();
    ads.refresh(1, true);
    sim.runUntil(() -> ads.control().history().next() > before && ads.isSettled(), ofSeconds(60));
  }

  @Test
  void readsThatOverlapHoldUpNoWrite() {
    sim.network().delay(ofMillis(20), Duration.ZERO);
    stopWriting();
    var reads = new ArrayList<CompletableFuture<Optional<ReadState>>>();
    List<byte[]> key = List.of("user-1".getBytes(UTF_8));
    for (int i = 0; i < 400; i++) {
      sim.schedule(
          ofMillis(10L * i),
          () -> reads.add(origin().rows().read(key, origin().consensus().head())));
    }
    for (int i = 0; i < 10; i++) {
      ads.write(List.of(Change.increment("user-1", "seen", 1)));
      sim.runUntil(ads::isIdle, ofSeconds(1));
      sim.runFor(ofMillis(300));
    }
    sim.runFor(ofSeconds(2));
    assertThat(reads).hasSize(400).allMatch(read -> read.getNow(Optional.empty()).isPresent());
  }

  @Test
  void readsThatWaitShareAStateWhichIsNewEnoughForEach() {
    sim.network().delay(ofMillis(20), Duration.ZERO);
    List<byte[]> key = List.of("user-1".getBytes(UTF_8));
    var heads = new ArrayList<Long>();
    var answeredAt = new HashSet<Long>();
    var reads = new ArrayList<CompletableFuture<Optional<ReadState>>>();
    for (int i = 0; i < 200; i++, sim.runFor(ofMillis(5))) {
      heads.add(origin().consensus().head());
      reads.add(origin().rows().read(key, heads.getLast()));
      reads.getLast().thenRun(() -> answeredAt.add(sim.nanos() / 10_000_000));
    }
    sim.runFor(ofSeconds(1));
    for (int i = 0; i < reads.size(); i++) {
      ReadState state = reads.get(i).getNow(Optional.empty()).orElseThrow();
      assertThat(state.position()).isGreaterThanOrEqualTo(heads.get(i));
      assertThat(Optional.ofNullable(state.rows(key).getFirst()).map(Tags::toMap).orElse(null))
          .isEqualTo(ads.truth().rows(state.version(), state.position()).get("user-1"));
    }
    // A pin takes two round trips, so the answers come in bursts, and not in every 10 ms.
    assertThat(answeredAt).hasSizeLessThan(40);
  }

  @Test
  void writesAreCheckedWhileTheServersLoadARollback() {
    stopWriting();
    publishAnother();
    long target = ads.control().history().live().orElseThrow().number();
    publishAnother();
    publishAnother();
    cluster.subscribers().forEach(host -> host.host.kill());
    long rollback = ads.control().history().next();
    ads.pipeline().chains = true;
    ads.rollBackTo(target, true);
    sim.runUntil(() -> ads.control().history().next() > rollback, ofSeconds(60));
    ads.servers().forEach(server -> server.host.workerDelay(Duration.ofMinutes(10)));
    sim.runUntil(
        () -> ads.control().history().live().orElseThrow().number() == rollback, ofSeconds(90));
    sim.runFor(ofMillis(300));

    ads.write(List.of(Change.increment("user-1", "seen", 1)));

    sim.runUntil(ads::isIdle, ofMillis(500));
    assertThat(origin().rows().hasLoaded(rollback)).isFalse();
  }

  @Test
  void aServerTakesOnlyThePartsThatItHasRoomFor() {
    stopWriting();
    SimServer lost = ads.servers().getFirst();
    SimServer small = ads.servers().getLast();
    long partBytes =
        ads.servers().stream()
            .flatMap(server -> server.server().figures().stream())
            .mapToLong(TableFigures::memoryBytes)
            .max()
            .orElseThrow();
    // Thirteen parts and a half, in two versions.
    small.memoryBytes = 27 * partBytes;
    small.host.kill();
    restart(small);
    lost.host.kill();

    sim.runUntil(() -> placement().partsOf(lost.node.name()).size() == 3, ofSeconds(60));
    sim.runFor(ofSeconds(2));

    assertThat(small.server().parts()).isEqualTo(13);
    assertThat(placement().parts()).allMatch(part -> part.move() == null);
  }

  @Test
  void withAPartAwayOnlyItsChecksWaitAndHostsFollowTheLog() {
    stopWriting();
    List<SimServer> away = serversOf("user-1");
    away.forEach(server -> server.host.kill());
    String elsewhere =
        IntStream.range(0, Traffic.KEYS)
            .mapToObj(Traffic::key)
            .filter(key -> !serversOf(key).equals(away))
            .findFirst()
            .orElseThrow();
    long term = origin().consensus().term();
    ads.write(
        List.of(Change.put("user-1", Map.of("seen", "1")), Change.increment(elsewhere, "seen", 1)));
    sim.runUntil(
        () ->
            ads.isIdle() && ads.subscribers().getFirst().health().position() == ads.truth().head(),
        ofSeconds(1));
    ads.write(List.of(Change.increment("user-1", "seen", 1)));
    sim.runFor(ofSeconds(8));
    assertThat(ads.isIdle()).isFalse();
    assertThat(origin().consensus().term()).isEqualTo(term);
    assertThat(origin().tableServers().orElseThrow().unanswered().hasShard(Build.shard("user-1")))
        .isTrue();
    away.forEach(this::restart);
    ads.writing(true);
    awaitVerified();
  }

  @Test
  void anIncrementOfTextIsRefusedWhetherOrNotItsServersShowThatYet() {
    stopWriting();
    ads.write(List.of(Change.put("user-1", Map.of("seen", "often"))));
    sim.runUntil(ads::isIdle, ofSeconds(1));
    for (int tries = 0; tries < 2; tries++) {
      var claim = new IdempotencyKey.Numbered("other-" + tries, 1, 1);
      var save =
          new Proposal.Save(
              claim,
              List.of(Write.of(List.of(Change.increment("user-1", "seen", 1)))),
              false,
              List.of());
      Outcome outcome = await(origin().consensus().submit(save, ofSeconds(5)));
      assertThat(outcome)
          .isInstanceOfSatisfying(
              Outcome.Refused.class,
              refused -> assertThat(refused.reason()).isEqualTo(Outcome.Reason.NOT_A_NUMBER));
      sim.runFor(ofSeconds(3));
    }
  }

  @Test
  void aReadOfManyPartsIsOneStateUnderLoad() {
    List<String> keys = IntStream.range(0, Traffic.KEYS).mapToObj(Traffic::key).toList();
    List<byte[]> bytes = keys.stream().map(key -> key.getBytes(UTF_8)).toList();
    ads.servers().getFirst().host.linkRate(200_000);
    for (int read = 0; read < 30; read++, sim.runFor(ofMillis(7))) {
      long head = origin().consensus().head();
      ReadState state = await(origin().rows().read(bytes, head)).orElseThrow();
      assertThat(state.position()).isGreaterThanOrEqualTo(head);
      Map<String, Map<String, String>> expected =
          ads.truth().rows(state.version(), state.position());
      assertThat(state.rows(bytes).stream().map(tags -> tags == null ? null : tags.toMap()))
          .containsExactlyElementsOf(keys.stream().map(expected::get).toList());
    }
  }

  @Test
  void aHostAndAServerRepairARottenRow() {
    stopWriting();
    ads.write(List.of(Change.put("user-1", Map.of("seen", "1"))));
    sim.runFor(ofSeconds(1));
    SimServer rotten = serversOf("user-1").getFirst();
    rotten.rot("user-1");
    ads.subscribers().getFirst().reader().rot("user-1");
    ads.writing(true);
    sim.runUntil(() -> !rotten.isHealthy(), ofSeconds(30));
    awaitHealthyServers();
    // Every digest now needs its vote.
    serversOf("user-1").getLast().host.kill();
    sim.runFor(ofSeconds(1));
    awaitVerified();
  }

  @Test
  void aTableMovesFromTheOriginsWithNoSlowWriteAndNoReload() {
    ads.writing(false);
    operator.placesAfter = ofSeconds(10);
    ads = operator.create(new TableName("ids"));
    awaitVerified();
    cutSnapshotAndDropLog();
    assertThat(origin().tableServers()).isEmpty();
    long downloaded = sum(ads.relays(), relay -> relay.bulk().bytesSent(Role.SUBSCRIBER));

    assertThat(slowestWrite(ofSeconds(20))).isLessThan(ofMillis(250));

    assertThat(placement().phase()).isEqualTo(Placement.Phase.HANDED_OVER);
    assertThat(origin().rows().figures())
        .singleElement()
        .matches(table -> table.rows() > 0 && table.memoryBytes() == 0);
    awaitVerified();
    assertThat(sum(ads.relays(), relay -> relay.bulk().bytesSent(Role.SUBSCRIBER)))
        .isEqualTo(downloaded);
    sim.runUntil(() -> sum(ads.origins(), PlacedStoriesTest::chunkBytes) == 0, ofSeconds(90));
  }

  @Test
  void aRelayKeepsTheChunksOfItsHostsGroupsAndFetchesOthersWhenAsked() {
    holdOnly(new Slice(0, 4));
    cutSnapshotAndDropLog();
    sim.runFor(ofSeconds(5));
    ChunkId snapshot = ads.control().history().live().orElseThrow().snapshot().manifest();
    Bulk relay = ads.relays().getFirst().bulk();

    assertThat(relay.isIncomplete(snapshot, new Slice(0, 4).groups())).isFalse();
    assertThat(relay.isIncomplete(snapshot, new Slice(3, 4).groups())).isTrue();

    holdOnly(new Slice(3, 4));

    assertThat(relay.isIncomplete(snapshot, new Slice(3, 4).groups())).isFalse();
    assertThat(relay.isIncomplete(snapshot, new Slice(1, 4).groups())).isTrue();
  }

  private void holdOnly(Slice slice) {
    for (SimSubscriber host : cluster.subscribers()) {
      host.host.kill();
      host.wipe();
    }
    ads.subscribers().forEach(host -> host.slice = slice);
    cluster.subscribers().forEach(Member::start);
    awaitVerified();
  }

  private static <T> long sum(List<T> nodes, ToLongFunction<T> figure) {
    return nodes.stream().mapToLong(figure).sum();
  }

  private static long chunkBytes(OriginHost origin) {
    try {
      Disk tables = origin.host.disk().folder(TableName.FOLDER);
      long bytes = 0;
      for (String table : tables.folders()) {
        Disk chunks = tables.folder(table).folder("chunks");
        for (String file : chunks.list()) {
          if (file.endsWith(".chunks")) {
            try (Disk.File open = chunks.open(file)) {
              bytes += open.size();
            }
          }
        }
      }
      return bytes;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void serversLoadTheirRowsAgainWhenTheOriginsGoBack() {
    cutSnapshotAndDropLog();
    DiskCopies ofCluster = cluster.copyOrigins();
    DiskCopies ofAds = ads.copyOrigins();
    sim.runFor(ofSeconds(3));
    ads.continueFrom(ofAds);
    cluster.goBackTo(ofCluster);
    sim.runFor(ofSeconds(10));
    ads.adopt();
    awaitVerified();
    ads.subscribers()
        .forEach(
            host -> assertThat(host.health().position()).isGreaterThan(ofAds.era().truth.head()));
  }
}
