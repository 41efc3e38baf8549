package io.tidemark.origin.tables;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.bulk.Bulk;
import io.tidemark.bulk.BulkSettings;
import io.tidemark.bulk.Chunks;
import io.tidemark.consensus.raft.Members;
import io.tidemark.core.Batch;
import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.Change;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.Tags;
import io.tidemark.core.Write;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.digest.StateDigest;
import io.tidemark.core.io.Env;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.Manifest;
import io.tidemark.core.version.VersionChain;
import io.tidemark.origin.control.Command;
import io.tidemark.origin.control.CommandSender;
import io.tidemark.origin.control.ControlState;
import io.tidemark.origin.control.Hold;
import io.tidemark.origin.control.NewVersion;
import io.tidemark.origin.control.Shipment;
import io.tidemark.origin.control.Terms;
import io.tidemark.origin.fleet.OriginHealth;
import io.tidemark.origin.fleet.Peers;
import io.tidemark.origin.ledger.ReplicatedState.Context;
import io.tidemark.simkit.LogHead;
import io.tidemark.simkit.SimHost;
import io.tidemark.simkit.Simulation;
import io.tidemark.store.Scan;
import io.tidemark.store.TableView;
import io.tidemark.stream.OriginFeed;
import io.tidemark.stream.StreamSettings;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One simulated origin under writes, with each of its votes checked against a model. */
class OriginTablesTest {
  private static final long SEED = 11;
  private static final UUID LOG = new UUID(1, 2);
  private static final int ROWS = 200;
  private static final Duration SOON = Duration.ofSeconds(2);

  /** A table that has been built, with the rows that it must have at the head. */
  private record Built(long number, Transfer snapshot, Map<String, Map<String, String>> rows) {}

  private final Simulation sim = new Simulation(SEED);
  private final SimHost host = sim.host("origin");
  private final Env env = host.env();
  private final Node node = new Node("origin", Role.ORIGIN, "z1", host.address(), "");
  private final Bulk bulk =
      new Bulk(host.env(), host.disk().folder("chunks"), node, BulkSettings.defaults());
  private final ControlState state = new ControlState();
  private final ChunkKeeper keeper = new ChunkKeeper(env, bulk, () -> {});
  private final List<Built> builds = new ArrayList<>();
  private final Map<Long, Built> published = new TreeMap<>();
  private OriginFeed feed;
  private OriginTables tables;
  private List<Long> votedFor = List.of();
  private final LogHead head = new LogHead();

  @BeforeEach
  void start() throws IOException {
    System.out.println("seed " + SEED);
    feed = new OriginFeed(env, host.disk().folder("log"), node, bulk, StreamSettings.defaults());
    tables = new OriginTables(env, feed, bulk, lastLive(), state::control);
    apply(new Command.Barrier());
    env.every(Duration.ofMillis(100), this::step);
  }

  @AfterEach
  void freeMemory() {
    sim.await(tables.close(), SOON);
  }

  @Test
  void aRefreshIsStagedBesideTheLiveTableBeforeItCommits() throws IOException {
    goLive(build("monday"));
    Built tuesday = build("tuesday");
    sim.runFor(SOON);
    assertThat(tables.allDigestsAt(head.position()))
        .map(StateDigest::version)
        .containsExactly(1L, 2L);
    assertThat(votedFor).containsExactly(1L);

    commit(tuesday, 0);
    assertThat(tables.digestsAt(head.position())).map(StateDigest::version).containsExactly(1L, 2L);
    sim.runFor(SOON);
    assertThat(rowsByVersion()).containsOnlyKeys("1");
    assertThat(night()).isEqualTo("monday");
    try (Scan scan = sim.await(tables.scan(2), SOON).orElseThrow().scan()) {
      Digest expected = digest(tuesday);
      promote(2);
      assertThat(digest(scan.read(0, Shards.COUNT))).as("across the switch").isEqualTo(expected);
    }
    assertThat(votedFor).as("with the one kept for a rollback").containsExactly(1L, 2L);
    assertThat(night()).isEqualTo("tuesday");
  }

  @Test
  void theFirstTableChecksWritesFromTheMomentThatItCommits() throws IOException {
    Built monday = build("monday");
    sim.runFor(SOON);
    assertThat(tables.liveView()).isNull();
    commit(monday, 0);
    assertThat(night()).isEqualTo("monday");
  }

  @Test
  void aBuildThatLostItsNumberToARivalIsNeverTakenForIt() throws IOException {
    Built first = build("monday");
    build("a rival of monday");
    sim.runFor(SOON);
    commit(first, 0);
    assertThat(tables.digestsAt(head.position())).isEmpty();
    assertThatThrownBy(tables::liveView).hasMessageContaining("loading");
    sim.runFor(SOON);
    assertThat(night()).isEqualTo("monday");

    Built second = build("tuesday");
    build("a rival of tuesday");
    sim.runFor(SOON);
    commit(second, 0);
    assertThat(tables.digestsAt(head.position())).map(StateDigest::version).containsExactly(1L);
    promote(2);
    assertThat(night()).isEqualTo("tuesday");
  }

  @Test
  void aBuildIsStagedSoonThoughALaterOnesBuilderHasDied() throws IOException {
    Built monday = build("monday");
    goLive(monday);
    Transfer delta;
    try (var writer = bulk.write()) {
      var same =
          new Manifest.Table(LOG, 2, 1, head.position(), head.chain(), digest(monday), ROWS, 0);
      var manifest = new Manifest(same, List.of(writer.add(chunk(Map.of()))));
      delta = new Transfer(writer.finish(manifest), 1, head.position(), manifest.bytes());
      apply(
          new Command.TakeHold(
              "living", Hold.Kind.REPLICATION, Hold.HEAD, 1, List.of(delta.manifest()), 600_000));
    }
    build("a dead origin's");

    OriginVersions versions = versions();
    assertThat(sim.await(versions.staged(2, delta), Duration.ofSeconds(10)).next().version())
        .isEqualTo(2);
  }

  @Test
  void aBuildOnTrialInAnotherProcessIsStoredButNotLoadedUntilItHasPassed() throws IOException {
    goLive(build("monday"));
    Shipment trial = new Shipment("copy").triedBy("another");
    ChunkId id = build("tuesday", trial).snapshot().manifest();
    sim.runFor(SOON);
    assertThat(keeper.stored()).contains(id);
    assertThat(tables.hasLoaded(2)).isFalse();

    apply(carrying(trial.passed().name(), id));
    sim.runUntil(() -> tables.hasStaged(id), SOON);
  }

  @Test
  void aTrialEndsOnceItsBuilderHasLoadedItThoughALaterBuilderHasDied() throws IOException {
    goLive(build("monday"));
    Transfer own = build("tuesday", versions().onTrialHere(new Shipment("copy"))).snapshot();
    build("a dead origin's");

    var tried = versions().tried(2, own);
    sim.runFor(SOON);
    assertThat(tried).isNotDone();
    sim.await(tried, Duration.ofSeconds(10));
    assertThat(tables.hasStaged(own.manifest())).isTrue();
  }

  @Test
  void aTrialDoesNotWaitForABuildThatLostItsNumberOrJoinsAQueue() throws IOException {
    goLive(build("monday"));
    Transfer late = build("late", versions().onTrialHere(new Shipment("late"))).snapshot();
    commit(build("tuesday"), 0);
    assertThat(versions().tried(2, late)).isCompleted();

    commit(build("wednesday"), 0);
    Transfer last = build("last", versions().onTrialHere(new Shipment("last"))).snapshot();
    assertThat(versions().tried(4, last)).isCompleted();
  }

  @Test
  void theKeptVersionComesBackAfterARefusedBuildUntilTheNextOne() throws IOException {
    goLive(build("monday"));
    commit(build("tuesday"), 0);
    promote(2);
    Built refused = build("refused");
    sim.runFor(SOON);
    assertThat(votedFor).containsExactly(2L);

    apply(new Command.Release(refused.snapshot().manifest().toString()));
    sim.runFor(SOON);
    assertThat(votedFor).containsExactly(1L, 2L);
    assertThat(night()).isEqualTo("tuesday");

    Built wednesday = build("wednesday");
    sim.runFor(SOON);
    assertThat(rowsByVersion()).containsOnlyKeys("2");
    commit(wednesday, 0);
    promote(3);
    assertThat(votedFor).containsExactly(2L, 3L);
  }

  @Test
  void aHaltedVersionIsVouchedForUntilItsRollbackIsLive() throws IOException {
    goLive(build("monday"));
    commit(build("bad"), 0);
    apply(new Command.Halt(2, "vetoed"));
    commit(build("monday"), 1);
    sim.runFor(SOON);
    assertThat(votedFor).containsExactly(1L, 2L, 3L);
    promote(3);
    assertThat(votedFor).containsExactly(3L);
    assertThat(rowsByVersion()).containsOnlyKeys("3");
  }

  @Test
  void aQueueOfVersionsGoesLiveInTurn() throws IOException {
    goLive(build("night 1"));
    for (int night = 2; night <= 6; night++) {
      commit(build("night " + night), 0);
    }
    sim.runFor(SOON);
    assertThat(votedFor).containsExactly(1L, 2L, 3L, 6L);
    for (long night = 2; night <= 6; night++) {
      promote(night);
      assertThat(night()).isEqualTo("night " + night);
    }
    assertThat(votedFor).as("with the one kept for a rollback").containsExactly(3L, 6L);
  }

  @ParameterizedTest
  @CsvSource({"n/a, n/a+3, 1", "7, 10, 0"})
  void aQueuedBuildHasItsOwnCountOfMisfitsWhateverRowsItShares(String own, String sum, long misfits)
      throws IOException {
    goLive(build("1"));
    for (String night : List.of("2", "n/a", own)) {
      commit(build(night), 0);
    }
    sim.runFor(SOON);

    var increment = Write.of(List.of(Change.increment("user-0", "night", 3))).exactly();
    feed.append(head.append(sim.nanos() / 1_000_000, List.of(increment)));
    List<String> sums = List.of("4", "5", "n/a+3", sum);
    builds.forEach(
        built -> built.rows().get("user-0").put("night", sums.get((int) built.number() - 1)));
    sim.runFor(SOON);
    assertThat(List.of(2L, 3L, 4L))
        .map(version -> tables.anomalies(version).orElseThrow())
        .containsExactly(0L, 1L, misfits);

    promote(2);
    apply(new Command.Halt(3, "misfit"));
    sim.runFor(SOON);
    assertThat(tables.anomalies(4)).hasValue(misfits);
  }

  @Test
  void theRetiredTableChecksWritesUntilTheLiveOneHasLoaded() throws IOException {
    goLive(build("monday"));
    commit(build("tuesday"), 0);
    advanceToLive(2);
    assertThat(tables.isLevel(0)).isFalse();
    sim.runUntil(() -> !night().equals("monday"), SOON);
    assertThat(night()).isEqualTo("tuesday");
  }

  @Test
  void aRestartedOriginIsLevelOnlyOnceItHasReplayedTheLog() throws IOException {
    goLive(build("monday"));
    for (int i = 0; i < 5000; i++) {
      write("user-1", "long ago");
    }
    OriginTables restarted = restart(new ArrayList<>());
    var closed = tables.close();
    tables = restarted;
    tables.reconcile(List.of());

    sim.runUntil(() -> tables.liveTable().isPresent(), SOON);
    assertThat(tables.liveTable().orElseThrow().position()).isLessThan(5000);
    sim.runUntil(() -> tables.isLevel(head.position()), SOON);
    assertThat(tables.liveTable().orElseThrow().position()).isGreaterThan(5000);
    sim.await(closed, SOON);
  }

  @Test
  void aRestartLoadsTheLastLiveVersionBeforeItHasCaughtUpAndShowsItOnlyThen() throws IOException {
    goLive(build("monday"));
    var fetches = new ArrayList<ChunkId>();
    OriginTables restarted = restart(fetches);
    sim.runFor(SOON);
    assertThat(fetches).containsExactly(published.get(1L).snapshot().manifest());
    assertThat(restarted.allDigestsAt(head.position())).isEmpty();
    assertThatThrownBy(restarted::liveView).hasMessageContaining("loading");

    catchUp(restarted);
    assertThat(night()).isEqualTo("monday");
    assertThat(votedFor).containsExactly(1L);
    assertThat(fetches).hasSize(1);
  }

  @Test
  void aLastLiveVersionOfAnotherHistoryIsNeverTakenForTheLiveOne() throws IOException {
    Built abandoned = build("abandoned");
    goLive(build("monday"));
    sim.runFor(SOON);
    lastLive().note(OriginTables.toLoad(1, new VersionChain(abandoned.snapshot()), 0));
    var fetches = new ArrayList<ChunkId>();
    OriginTables restarted = restart(fetches);
    sim.runFor(SOON);
    assertThat(fetches).containsExactly(abandoned.snapshot().manifest());

    catchUp(restarted);
    assertThat(night()).isEqualTo("monday");
    assertThat(votedFor).containsExactly(1L);
  }

  @Test
  void aDamagedNoteOfTheLastLiveVersionCostsOnlyTheHeadStart() throws IOException {
    goLive(build("monday"));
    sim.runFor(SOON);
    try (var note = host.disk().folder("chunks").open(LastLive.FILE)) {
      note.truncate(20);
    }
    catchUp(restart(new ArrayList<>()));
    assertThat(night()).isEqualTo("monday");
    assertThat(lastLive().version().number()).isOne();
  }

  private LastLive lastLive() {
    return new LastLive(host.disk().folder("chunks"), env.workers());
  }

  /** The tables of a new process, to which the control state has yet to come. */
  private OriginTables restart(List<ChunkId> fetches) {
    sim.runFor(SOON);
    var counted =
        (Chunks)
            Proxy.newProxyInstance(
                Chunks.class.getClassLoader(),
                new Class<?>[] {Chunks.class},
                (_, method, args) -> {
                  if (method.getName().equals("fetch")) {
                    fetches.add((ChunkId) args[0]);
                  }
                  return method.invoke(bulk, args);
                });
    return new OriginTables(env, feed, counted, lastLive(), state::control);
  }

  private void catchUp(OriginTables restarted) {
    OriginTables before = tables;
    tables = restarted;
    sim.await(before.close(), SOON);
    sim.runFor(SOON);
  }

  /** What an origin does on each tick: it votes, and with no other member its vote is agreed. */
  private void step() {
    List<StateDigest> votes = tables.digestsAt(head.position());
    for (StateDigest vote : votes) {
      assertThat(vote.digest()).isEqualTo(digest(published.get(vote.version())));
      feed.agreed(vote);
    }
    votedFor = votes.stream().map(StateDigest::version).sorted().toList();
    feed.catalog(state.applied().catalog());
    keeper.keep(state.control());
    tables.reconcile(keeper.arriving(state.control().holds()));
    write("user-" + sim.random().nextInt(ROWS), "t" + head.position());
  }

  private void write(String key, String tag) {
    var write = Write.of(List.of(Change.setTags(key, Map.of(tag, "1"))));
    Batch batch = head.append(sim.nanos() / 1_000_000, List.of(write));
    builds.forEach(built -> built.rows().get(key).put(tag, "1"));
    feed.append(batch);
    feed.tick(head.tick(env.clock().nanos()));
  }

  /** Starts the next version on its way to a majority. One row in ten tells the night. */
  private Built build(String night) throws IOException {
    return build(night, null);
  }

  private static Command carrying(String name, ChunkId id) {
    return new Command.TakeHold(
        name, Hold.Kind.REPLICATION, Hold.HEAD, Hold.NO_VERSION, List.of(id), 600_000);
  }

  private Built build(String night, Shipment shipment) throws IOException {
    long number = state.control().history().next();
    var rows = new TreeMap<String, Map<String, String>>();
    for (int row = 0; row < ROWS; row++) {
      rows.put("user-" + row, new TreeMap<>(Map.of("night", row % 10 == 0 ? night : "any")));
    }
    RowChunk chunk = chunk(rows);
    var table =
        new Manifest.Table(LOG, number, 0, head.position(), head.chain(), digest(chunk), ROWS, 0);
    try (var writer = bulk.write()) {
      var manifest = new Manifest(table, List.of(writer.add(chunk)));
      ChunkId id = writer.finish(manifest);
      apply(carrying(shipment == null ? id.toString() : shipment.name(), id));
      builds.add(new Built(number, new Transfer(id, 0, head.position(), manifest.bytes()), rows));
    }
    return builds.getLast();
  }

  private void commit(Built built, long rollbackOf) {
    var terms = new Terms("", rollbackOf, false, true);
    published.put(built.number(), built);
    apply(
        new Command.Commit(
            new NewVersion(built.number(), built.snapshot(), List.of(), ROWS, 0, terms)));
  }

  private void goLive(Built first) {
    commit(first, 0);
    sim.runUntil(() -> tables.isLevel(0), SOON);
  }

  private void promote(long version) {
    advanceToLive(version);
    sim.runFor(SOON);
  }

  private void advanceToLive(long version) {
    apply(new Command.Advance(version, state.control().releases().wave().step()));
    assertThat(state.applied().catalog().live()).isEqualTo(version);
  }

  private byte[] apply(Command command) {
    return state.apply(
        command.toBytes(), new Context(LOG, 0, head.position(), sim.nanos() / 1_000_000));
  }

  private String night() {
    try (TableView view = tables.liveView().open()) {
      return view.get("user-0".getBytes(UTF_8)).tags().toMap().get("night");
    }
  }

  private static RowChunk chunk(Map<String, Map<String, String>> rows) {
    var entries = new Encoder();
    rows.keySet().stream()
        .sorted(Comparator.comparingInt(key -> Shards.of(key.getBytes(UTF_8))))
        .map(key -> new Encoder().string(key).raw(Tags.of(rows.get(key)).encoded()).toBytes())
        .forEach(row -> RowChunk.addRow(entries, row, 0, row.length));
    return new RowChunk(0, Shards.COUNT, entries.toBytes());
  }

  private static Digest digest(Built built) {
    return digest(chunk(built.rows()));
  }

  private static Digest digest(RowChunk chunk) {
    Digest sum = Digest.ZERO;
    for (var row = chunk.cursor(); row.next(); ) {
      sum = sum.plus(Digest.ofRow(chunk.entries(), row.rowOffset(), row.rowLength()));
    }
    return sum;
  }

  @Test
  void aWaitForTheLastInTheQueueEndsOnceAnotherJoinsIt() throws IOException {
    goLive(build("night 1"));
    for (int night = 2; night <= 4; night++) {
      commit(build("night " + night), 0);
    }
    var scan = versions().scan(4, Long.MAX_VALUE);
    sim.runFor(SOON);
    assertThat(scan).isNotDone();
    commit(build("night 5"), 0);
    sim.runFor(SOON);
    assertThat(scan).isCompletedExceptionally();
  }

  private OriginVersions versions() {
    var proposer =
        new CommandSender(
            bytes -> CompletableFuture.completedFuture(apply(Command.fromBytes(bytes))),
            env.loop());
    var peers =
        new Peers(
            env,
            "origin",
            () -> Members.founders(Map.of("origin", host.address())),
            null,
            new Peers.Local() {
              @Override
              public List<Node> origins() {
                return List.of(node);
              }

              @Override
              public OriginHealth standing() {
                throw new UnsupportedOperationException();
              }

              @Override
              public List<StateDigest> digestsAt(long position) {
                return tables.allDigestsAt(position);
              }
            });
    return new OriginVersions(
        state,
        proposer,
        tables,
        bulk,
        peers,
        new LostTables(),
        null,
        () -> 0,
        env,
        keeper.process());
  }

  private Map<String, Long> rowsByVersion() {
    return tables.figures().stream()
        .collect(Collectors.toMap(table -> Long.toString(table.version()), TableFigures::rows));
  }
}
