package io.tidemark.origin.member;

import io.tidemark.bulk.Bulk;
import io.tidemark.bulk.BulkSettings;
import io.tidemark.bulk.Lack;
import io.tidemark.consensus.raft.Members;
import io.tidemark.core.Features;
import io.tidemark.core.Node;
import io.tidemark.core.fleet.CallerWatch;
import io.tidemark.core.io.Disk;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.TableScope;
import io.tidemark.core.version.ChunkId;
import io.tidemark.origin.consensus.Consensus;
import io.tidemark.origin.consensus.ConsensusOptions;
import io.tidemark.origin.consensus.HighWater;
import io.tidemark.origin.consensus.RaftGroup;
import io.tidemark.origin.control.Command;
import io.tidemark.origin.control.CommandSender;
import io.tidemark.origin.control.ControlSettings;
import io.tidemark.origin.control.ControlState;
import io.tidemark.origin.control.DeciderRunner;
import io.tidemark.origin.control.Drained;
import io.tidemark.origin.control.ErasureTimes;
import io.tidemark.origin.control.FeatureGate;
import io.tidemark.origin.control.GapCloser;
import io.tidemark.origin.control.Rollbacks;
import io.tidemark.origin.control.Roster;
import io.tidemark.origin.control.VersionHistory;
import io.tidemark.origin.directory.TableDefinition;
import io.tidemark.origin.fleet.FleetWatch;
import io.tidemark.origin.fleet.OriginHealth;
import io.tidemark.origin.fleet.Peers;
import io.tidemark.origin.placed.PlacedRows;
import io.tidemark.origin.placed.PlacedSnapshots;
import io.tidemark.origin.placed.PlacedVersions;
import io.tidemark.origin.placed.PlacementKeeper;
import io.tidemark.origin.placed.PlacementStatus;
import io.tidemark.origin.tables.ChunkScrubber;
import io.tidemark.origin.tables.ChunksWithCursors;
import io.tidemark.origin.tables.CutRoom;
import io.tidemark.origin.tables.LastLive;
import io.tidemark.origin.tables.MovableRows;
import io.tidemark.origin.tables.OriginTables;
import io.tidemark.origin.tables.OriginVersions;
import io.tidemark.origin.tables.OwnSnapshots;
import io.tidemark.origin.tables.Promotions;
import io.tidemark.origin.tables.SnapshotCutter;
import io.tidemark.origin.tables.Snapshots;
import io.tidemark.stream.MirroredFeed;
import io.tidemark.stream.OriginFeed;
import io.tidemark.stream.StreamSettings;
import io.tidemark.stream.history.LostLog;
import java.io.IOException;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All that an origin does for one table, but its HTTP and its builds. That of the default table
 * also runs Raft, which {@link NamedTables} share. Safe on any thread.
 */
public final class Origin {
  private static final Logger LOG = LoggerFactory.getLogger(Origin.class);
  private static final Duration OFTEN = Duration.ofMillis(100);
  private static final Duration SELDOM = Duration.ofSeconds(1);
  private static final long CLOSE_SECONDS = 3;
  private static final CompletableFuture<?> NOTHING = CompletableFuture.completedFuture(null);

  /**
   * Where it runs.
   *
   * @param threads for decisions, which may read the disk and must not wait behind a build
   */
  public record Loops(
      Env stream, Env bulk, Env tables, Env control, Consensus.Loops consensus, Executor threads) {
    /** A named table's own, of the same kinds. Only Raft's is shared. */
    public Loops in(TableScope scope) {
      var own =
          new Consensus.Loops(
              consensus.raft(), scope.env(consensus.checks()), scope.env(tables).loop());
      return new Loops(
          scope.env(stream), scope.env(bulk), scope.env(tables), scope.env(control), own, threads);
    }
  }

  public record Settings(
      ConsensusOptions consensus,
      ControlSettings control,
      BulkSettings bulk,
      StreamSettings stream) {}

  private final Loops loops;
  private final Settings settings;
  private final Node self;
  private final SplittableRandom random;
  private final ControlState state = new ControlState();
  private final Drained drained = new Drained(state);
  private final Chores chores;
  private final Bulk bulk;
  private final OriginFeed feed;
  private final PlacedRows placedRows;
  private final MovableRows tables;
  private final Consensus consensus;
  private final TableChores tableChores;
  private final Sweeper sweeper;
  private final Member member;
  private final FleetWatch watch;
  private final CallerWatch callers;
  private final Peers peers;
  private final MemberChanges memberChanges;
  private final CommandSender proposer;
  private final FeatureGate features;
  private final OriginVersions versions;
  private final SnapshotCutter cutter;
  private volatile Function<String, @Nullable String> otherTables = _ -> null;
  private volatile Supplier<Map<String, String>> unopened = Map::of;

  /**
   * Opens the default table's folders and the journal's, which blocks.
   *
   * @param opened is given each part as it opens. Closing them from the top stops the origin
   */
  public Origin(Loops loops, Disk disk, Settings settings, Deque<AutoCloseable> opened)
      throws IOException {
    this(loops, disk, settings, opened, null, TableDefinition.DEFAULT, /* placed= */ false);
  }

  /** Without a group, it makes one. */
  Origin(
      Loops loops,
      Disk disk,
      Settings settings,
      Deque<AutoCloseable> opened,
      @Nullable RaftGroup group,
      long number,
      boolean placed)
      throws IOException {
    this.loops = loops;
    this.settings = settings;
    self = settings.consensus.self();
    random = new SplittableRandom(loops.control.random().nextLong());
    HighWater highWater =
        group != null
            ? null
            : new HighWater(loops.consensus.raft(), disk.folder("member"), disk.folder("chunks"));
    bulk = new Bulk(loops.bulk, disk.folder("chunks"), self, settings.bulk);
    opened.push(bulk);
    feed = new OriginFeed(loops.stream, disk.folder("log"), self, bulk, settings.stream);
    opened.push(() -> feed.close().get(CLOSE_SECONDS, TimeUnit.SECONDS));
    placedRows = new PlacedRows(loops.control, self, state, bulk);
    tables =
        new MovableRows(
            loops.control,
            state,
            placed,
            () -> ownTables(disk),
            placedRows,
            new PlacedVersions(loops.control, self, placedRows));
    opened.push(() -> tables.close().get(CLOSE_SECONDS, TimeUnit.SECONDS));
    consensus =
        group != null
            ? new Consensus(group, number, loops.consensus, feed, state, tables)
            : new Consensus(
                settings.consensus,
                loops.consensus,
                journalIn(disk),
                Objects.requireNonNull(highWater),
                feed,
                state,
                tables);
    opened.push(consensus::releaseMemory);
    opened.push(() -> consensus.close().get(CLOSE_SECONDS, TimeUnit.SECONDS));
    chores = new Chores(loops.control, loops.threads);
    opened.push(chores);

    tableChores =
        new TableChores(
            loops.control.clock(),
            self.name(),
            this::spareBytes,
            heirs -> consensus.handOver(heirs, "it has no room for a rollback"));
    sweeper = new Sweeper(tables, consensus, loops.control.clock().nanos());
    callers =
        new CallerWatch(
            loops.control.clock()::nanos,
            table -> table.isDefault() || consensus.group().directory().get(table).isPresent());
    member =
        new Member(
            loops.control,
            consensus,
            state,
            feed,
            bulk,
            tables,
            this::failingChore,
            callers,
            () -> unopened.get(),
            () -> features().imminent());
    watch =
        new FleetWatch(
            loops.control.clock(),
            Roster.MAX_NODES,
            () -> state.control().roster().nodes(),
            () -> state.control().rollingVersion());
    peers = new Peers(loops.control, self.name(), consensus::members, watch, member);
    member.askOfOldLog(() -> consensus.members().isMajority(this::isPeerWithWholeLog));
    memberChanges =
        new MemberChanges(
            self, consensus.membership(), peers, state, member, name -> otherTables.apply(name));
    consensus.promotesBy(new Promotions(state, tables)::of);
    proposer = new CommandSender(consensus::propose, loops.threads);
    features =
        new FeatureGate(state, watch::survey, () -> consensus.members().names(), peers::standing);
    consensus.holdsTimeWhile(() -> features.suitsVoters(Features.RELEASE_5));
    features.mayHoldTimeWhile(consensus::mayHoldTime);
    features.asksOfRecovery(consensus::hasRecoveredWithin);
    features.countAlso(placedRows::builds);
    features.isUnusedWhile(() ->
        consensus.head() == 0
            && !state.hasVersions()
            && consensus.group().directory().created() == 0);
    versions =
        new OriginVersions(
            state,
            proposer,
            tables,
            bulk,
            peers,
            member.lost(),
            new ErasureTimes(settings.control.logRetention()),
            consensus::wallMillis,
            loops.control,
            member.process());
    var room =
        new CutRoom(disk.folder("chunks"), settings.consensus.reserveBytes(), peers::cutBytes);
    var onServers = new PlacedSnapshots(placedRows, bulk, tableChunks()::cursorsFor, loops.control);
    var here = new OwnSnapshots(versions, tableChunks(), room, loops.control);
    Snapshots snapshots =
        (version, started, commit) ->
            (tables.isPlaced() ? onServers : here).cut(version, started, commit);
    cutter =
        new SnapshotCutter(versions, feed, snapshots, room.disk(), loops.control, settings.control);
  }

  private MovableRows.Own ownTables(Disk disk) {
    var mirror = new MirroredFeed(feed, loops.stream, loops.tables);
    var lastLive = new LastLive(disk.folder("chunks"), loops.tables.workers());
    return new MovableRows.Own(
        new OriginTables(loops.tables, mirror, bulk, lastLive, state::control), mirror);
  }

  private @Nullable String failingChore() {
    String rollback = tableChores.problem();
    return rollback != null ? rollback : chores.problem();
  }

  /** The folder of Raft's journal. */
  public static Disk journalIn(Disk disk) {
    return disk.folder("journal");
  }

  /** Returns at once. It is ready later, when it has caught up with the others. */
  public void start(Rollbacks rollbacks) {
    consensus.group().claimsLeadOnlyFrom(leader -> tablesAhead(leader) <= 0);
    // One that is not ready is never handed the lead back.
    start(rollbacks, name -> tablesAhead(name) >= 0 || !consensus.caughtUp());
    chores.repeat(SELDOM, "make way for an origin with more tables", asLeader(this::makeWay));
  }

  /** How many more of the directory's tables that origin has opened than this one. */
  private int tablesAhead(String origin) {
    OriginHealth standing = peers.standing(origin);
    return unopened.get().size() - (standing == null ? 0 : standing.unopened().size());
  }

  /** Only for one that is better off, so some origin leads even if none has every table. */
  private CompletableFuture<?> makeWay() {
    List<String> heirs =
        readyVoters().keySet().stream().filter(name -> tablesAhead(name) > 0).toList();
    return heirs.isEmpty()
        ? NOTHING
        : consensus.handOver(heirs::contains, "another has opened more tables");
  }

  Drained drained() {
    return drained;
  }

  /** It hands the lead only to an origin that also passes this test. */
  void start(Rollbacks rollbacks, Predicate<String> mayLead) {
    loops.stream.loop().execute(this::listenToFeed);
    consensus.onLeaderChange(loops.control.loop()::stir);
    member.start(peers::pulse);
    peers.start();
    // An origin has no stream coming in by which to tell that its transfers fill its link.
    consensus.onLinkDelay(delay -> {
      bulk.streamDelay(delay);
      feed.raftDelay(delay);
    });
    consensus.start(name -> isReady(name) && mayLead.test(name));
    var steward =
        new DeciderRunner(
            state,
            proposer,
            watch,
            settings.control,
            consensus::wallMillis,
            feed::positionAt,
            peers::anyHasWhole,
            tables::anomalies,
            drained);
    tables.whenItHasServers(this::startServers);
    chores.repeat(OFTEN, "join the roster", this::enrol);
    chores.repeat(
        OFTEN,
        "unlist removed origins",
        asLeader(() ->
            memberChanges
                .unlisting()
                .<CompletableFuture<?>>map(proposer::propose)
                .orElse(NOTHING)));
    chores.repeat(
        OFTEN,
        "steer the fleet",
        () -> steward.decide(leads(), 1 + consensus.group().directory().tables().size()));
    chores.repeat(OFTEN, "drop log that is lost", this::closeGap);
    chores.repeat(OFTEN, "enable a feature", asLeader(this::enableFeatures));
    chores.repeat(SELDOM, "look for tables that are lost", this::noteLosses);
    var scrubber =
        new ChunkScrubber(loops.control, bulk, tables::held, state::control, member::intact);
    chores.repeat(ChunkScrubber.REST, "look for damage in the stored tables", scrubber::pass);
    chores.repeat(
        OFTEN,
        "roll back a halted version",
        tableChores.rollback(asLeader(() -> rollbacks.afterHalt(random))));
    chores.repeat(SELDOM, "cut a fresh snapshot", this::cutSnapshot);
    chores.repeat(Sweeper.PAUSE, "sweep expired tags", asLeader(sweeper::step));
    chores.every(
        Duration.ofMinutes(1),
        "prune reports",
        () -> watch.prune(state.control().roster().nodes().keySet()));
  }

  private void startServers() {
    placedRows.start(consensus);
    var placement =
        new PlacementKeeper(
            placedRows,
            state,
            loops.control.clock(),
            settings.control.relaySilence().multipliedBy(2));
    chores.repeat(
        OFTEN,
        "place the table's parts",
        asLeader(
            () -> placement.decide().<CompletableFuture<?>>map(proposer::propose).orElse(NOTHING)));
  }

  /** See {@link MemberChanges#otherTables} and {@link OriginHealth#unopened}. */
  void alsoJudgeMembersBy(
      Function<String, @Nullable String> trouble, Supplier<Map<String, String>> unopenedHere) {
    unopened = unopenedHere;
    otherTables = trouble;
  }

  /** Stops a named table, without blocking. */
  CompletableFuture<Void> stop() {
    chores.close();
    consensus.releaseMemory();
    return consensus
        .close()
        .thenCompose(_ -> tables.close())
        .thenCompose(_ -> feed.close())
        .whenComplete((_, _) -> bulk.close());
  }

  Loops loops() {
    return loops;
  }

  Settings settings() {
    return settings;
  }

  boolean isReady(String origin) {
    return ifReady(origin).isPresent();
  }

  private boolean isPeerWithWholeLog(String origin) {
    return !origin.equals(self.name()) && ifReady(origin).filter(it -> !it.copying()).isPresent();
  }

  private Optional<OriginHealth> ifReady(String origin) {
    return Optional.ofNullable(peers.standing(origin)).filter(OriginHealth::ready);
  }

  private Map<String, OriginHealth> readyVoters() {
    var ready = new TreeMap<String, OriginHealth>();
    for (String origin : consensus.members().voters()) {
      ifReady(origin).ifPresent(standing -> ready.put(origin, standing));
    }
    return ready;
  }

  private Map<String, Long> spareBytes() {
    var spare = new TreeMap<String, Long>();
    readyVoters().forEach((origin, standing) -> spare.put(origin, standing.spareBytes()));
    return spare;
  }

  /** Whether it is the first in turn for work that any one origin can do. */
  public boolean takesChores() {
    return consensus.caughtUp() && SnapshotCutter.turn(self.name(), readyVoters()) == 0;
  }

  private CompletableFuture<?> cutSnapshot() {
    return consensus.caughtUp()
        ? cutter.cutIfDue(SnapshotCutter.turn(self.name(), readyVoters()))
        : NOTHING;
  }

  private void listenToFeed() {
    feed.onReports(peers);
    feed.onShardDigests(tables::shardDigests);
    feed.listen(() -> Optional.ofNullable(feed.tickAt(feed.head())).ifPresent(watch::tick));
  }

  private boolean leads() {
    return consensus.isLeader() && consensus.caughtUp();
  }

  private Supplier<CompletableFuture<?>> asLeader(Supplier<CompletableFuture<?>> chore) {
    return () -> leads() ? chore.get() : NOTHING;
  }

  /** Unlike the other chores it does not wait to be caught up, which the gap prevents. */
  private CompletableFuture<?> closeGap() {
    LostLog lost = consensus.isLeader() ? consensus.lostLog() : null;
    Optional<Command> step =
        lost == null
            ? Optional.empty()
            : GapCloser.decide(state.control(), lost.through(), consensus.wallMillis());
    if (step.orElse(null) instanceof Command.Sweep sweep) {
      LOG.warn(
          "The log is dropped through position {}: part of it is lost on every origin, and no table needs it",
          sweep.oldThrough());
    }
    return step.isPresent() ? proposer.propose(step.get()) : NOTHING;
  }

  private CompletableFuture<?> noteLosses() {
    Members members = consensus.members();
    List<Map<ChunkId, Lack>> answers =
        members.names().stream()
            .map(peers::standing)
            .filter(Objects::nonNull)
            .map(OriginHealth::lacks)
            .toList();
    member
        .lost()
        .hear(
            answers,
            members.names().size(),
            members.isMajority(origin -> peers.standing(origin) != null),
            loops.control.clock().nanos());
    Optional<Command> drop = member.lost().dropDelta(state.control());
    return leads() && drop.isPresent() ? proposer.propose(drop.get()) : NOTHING;
  }

  private CompletableFuture<?> enableFeatures() {
    return proposer.proposeInOrder(features.due());
  }

  private CompletableFuture<?> enrol() {
    return consensus.caughtUp()
            && consensus.members().names().contains(self.name())
            && !self.equals(state.control().roster().nodes().get(self.name()))
        ? proposer.propose(new Command.Enrol(List.of(self), List.of(), List.of()))
        : NOTHING;
  }

  /** Fails if this origin cannot go on, and its process should exit. Never completes otherwise. */
  public CompletableFuture<?> failed() {
    return CompletableFuture.anyOf(consensus.failed(), chores.failed());
  }

  /** Where new tables are written, with the log's cursors in their manifests. */
  public ChunksWithCursors tableChunks() {
    return new ChunksWithCursors(bulk, () -> consensus.cursors(1), this::builtMillis);
  }

  /**
   * When a version's last whole build was made, on this machine's clock; now if there is no such
   * version.
   */
  public long builtMillis(long version) {
    VersionHistory history = state.control().history();
    return loops.control().clock().wallMillis()
        - history
            .get(version)
            .map(
                known -> history.ageMillis(history.wholeBuildBehind(known), consensus.wallMillis()))
            .orElse(0L);
  }

  public ControlState state() {
    return state;
  }

  public Chores chores() {
    return chores;
  }

  public Bulk bulk() {
    return bulk;
  }

  public OriginFeed feed() {
    return feed;
  }

  /** Empty unless the table is placed, or is being placed. */
  public Optional<PlacementStatus> tableServers() {
    return tables.hasServers() ? Optional.of(placedRows.standing()) : Optional.empty();
  }

  public MovableRows rows() {
    return tables;
  }

  /** For warming up, fault injection and tests. Throws for a placed table, which has none here. */
  public OriginTables tables() {
    return tables.own().orElseThrow();
  }

  public Consensus consensus() {
    return consensus;
  }

  public Member member() {
    return member;
  }

  public MemberChanges memberChanges() {
    return memberChanges;
  }

  public FleetWatch watch() {
    return watch;
  }

  public CallerWatch callers() {
    return callers;
  }

  public Peers peers() {
    return peers;
  }

  public CommandSender proposer() {
    return proposer;
  }

  public FeatureGate features() {
    return features;
  }

  public OriginVersions versions() {
    return versions;
  }

  public SnapshotCutter cutter() {
    return cutter;
  }
}
