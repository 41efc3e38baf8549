package io.tidemark.origin.placed;

import io.tidemark.bulk.Bulk;
import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.Catalog.Version;
import io.tidemark.core.Failures;
import io.tidemark.core.Groups;
import io.tidemark.core.Node;
import io.tidemark.core.digest.ShardDigests;
import io.tidemark.core.digest.StateDigest;
import io.tidemark.core.io.Env;
import io.tidemark.core.version.ChunkId;
import io.tidemark.origin.consensus.Consensus;
import io.tidemark.origin.control.Builder;
import io.tidemark.origin.control.Control;
import io.tidemark.origin.control.ControlState;
import io.tidemark.origin.control.FeatureGate;
import io.tidemark.origin.control.Pinned;
import io.tidemark.origin.control.Placement;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.Versions.Staged;
import io.tidemark.origin.parts.Ask;
import io.tidemark.origin.parts.Overview;
import io.tidemark.origin.parts.PartStatus;
import io.tidemark.origin.parts.ServerReply;
import io.tidemark.origin.tables.ReadState;
import io.tidemark.origin.tables.SweepStep;
import io.tidemark.origin.tables.TableFigures;
import io.tidemark.origin.tables.TableRows;
import io.tidemark.origin.writes.FoundRow;
import io.tidemark.origin.writes.RemoteRows;
import io.tidemark.origin.writes.WantedRow;
import io.tidemark.replica.ExactState;
import io.tidemark.store.NotReadyException;
import io.tidemark.store.TableView;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows of a placed table, none of which are at the origin. Safe on any thread. */
public final class PlacedRows implements TableRows, RemoteRows {
  private static final Duration POLL = Duration.ofMillis(100);
  private static final Duration WHEN_IDLE = Duration.ofSeconds(1);

  /** The servers' reports come together, and are added up once. */
  private static final Duration TALLY_AFTER = Duration.ofMillis(5);

  private static final Comparator<PartStatus> FURTHEST_FIRST =
      Comparator.comparingLong(PartStatus::position).reversed();

  private final Env env;
  private final ControlState state;
  private final Servers servers;
  private final RowFinder finder;
  private final SharedReads reads;
  private final StoredParts stored;
  private volatile @Nullable Consensus consensus;
  private volatile ReportTotals tally = ReportTotals.NONE;
  private boolean tallyDue;

  public PlacedRows(Env env, Node self, ControlState state, Bulk bulk) {
    this.env = env;
    this.state = state;
    servers = new Servers(env, state);
    finder = new RowFinder(env, self, servers);
    reads = new SharedReads(env, servers, this::live);
    stored = new StoredParts(servers, bulk);
  }

  /** Starts to take the servers' links. */
  public void start(Consensus log) {
    consensus = log;
    env.loop()
        .execute(() -> {
          servers.listen();
          env.every(POLL, WHEN_IDLE, () -> poll(log));
        });
  }

  private void poll(Consensus log) {
    servers.dropSilent();
    if (log.caughtUp()) {
      servers.brief();
    }
    Control control = state.control();
    List<Long> marks = log.marks();
    Set<ChunkId> gone = gone(control);
    Set<ChunkId> spare = stored.spare(control);
    for (ServerLink server : servers.all()) {
      Placement placement = control.roster().placement();
      var others =
          new Overview(
              placement.revision(),
              servers.silentFor(server),
              gone,
              placement.nodes().containsKey(server.node.name()) ? Set.of() : spare);
      server.poll(new Ask.Report(log.head(), marks, tally.partBytes(), others), this::tallySoon);
    }
    tallySoon();
    stored.shed(spare);
  }

  /** See {@link PartStatus#hasAll}. */
  Set<ChunkId> gone(Control control) {
    return stored.gone(control);
  }

  private void tallySoon() {
    if (!tallyDue) {
      tallyDue = true;
      env.loop()
          .schedule(
              TALLY_AFTER,
              () -> {
                tallyDue = false;
                tally = ReportTotals.of(servers);
              });
    }
  }

  Servers servers() {
    return servers;
  }

  public List<FeatureGate.TableServer> builds() {
    return servers.builds();
  }

  /** How the servers stand, as this origin hears them. */
  public PlacementStatus standing() {
    return PlacementStatus.of(servers, state.control(), stored);
  }

  private long live() {
    return state.control().history().live().map(Published::number).orElse(0L);
  }

  private long head() {
    Consensus log = consensus;
    return log == null ? 0 : log.head();
  }

  private <T> CompletableFuture<T> onLoop(Supplier<CompletableFuture<T>> work) {
    return CompletableFuture.completedFuture(work).thenComposeAsync(Supplier::get, env.loop());
  }

  /** Empty where the servers cannot answer just now. */
  private <T> CompletableFuture<Optional<T>> ifAnswered(Supplier<CompletableFuture<T>> work) {
    return onLoop(work)
        .thenApply(Optional::of)
        .exceptionallyCompose(failure ->
            Failures.cause(failure) instanceof NotReadyException
                ? CompletableFuture.completedFuture(Optional.empty())
                : CompletableFuture.failedFuture(failure));
  }

  <T> CompletableFuture<T> pinAll(long version, Function<PinnedState, CompletableFuture<T>> user) {
    return onLoop(
        () -> PinnedState.use(env, servers, PinnedState.Wish.whole(version, head(), null), user));
  }

  @Override
  public Groups held() {
    return Groups.NONE;
  }

  /** The servers work out for themselves what is arriving. */
  @Override
  public void reconcile(List<Version> arriving) {
    env.loop().execute(servers::brief);
  }

  @Override
  public void letGo(Set<ChunkId> manifests) {}

  @Override
  public boolean isLevel(long head) {
    return true;
  }

  @Override
  public @Nullable String problem() {
    return null;
  }

  @Override
  public boolean hasLoaded(long version) {
    return version == state.control().history().next()
        ? sum(part -> Stream.ofNullable(part.staged()), (one, _) -> one).isPresent()
        : anomalies(version).isPresent();
  }

  @Override
  public OptionalLong anomalies(long version) {
    return sum(part -> Stream.ofNullable(part.anomalies().get(version)), Long::sum).stream()
        .mapToLong(Long::longValue)
        .findAny();
  }

  @Override
  public List<TableFigures> figures() {
    return state.control().history().inService().stream()
        .flatMap(version ->
            sum(
                part ->
                    part.figures().stream().filter(table -> table.version() == version.number()),
                TableFigures::plus)
                .stream())
        .map(TableFigures::heldElsewhere)
        .toList();
  }

  /**
   * Of one server's figure for each part; empty unless every part has one. It is the server that is
   * furthest on, as a limit of size counts on the figures to show every write up to {@link
   * #position}.
   */
  private <T> Optional<T> sum(Function<PartStatus, Stream<T>> figure, BinaryOperator<T> plus) {
    List<T> each =
        servers.placement().parts().stream()
            .flatMap(
                part -> servers.standings(part).sorted(FURTHEST_FIRST).flatMap(figure).limit(1))
            .toList();
    return each.size() == Placement.PARTS ? each.stream().reduce(plus) : Optional.empty();
  }

  @Override
  public List<StateDigest> digestsAt(long position) {
    return digestsAt(position, state.control().roster().sliceEnds());
  }

  @Override
  public List<StateDigest> allDigestsAt(long position) {
    return digestsAt(position, 0);
  }

  private List<StateDigest> digestsAt(long position, long ends) {
    return tally.digests().stream()
        .filter(all -> all.position() == position)
        .map(all ->
            new StateDigest(all.version(), position, all.digest(), all.groups().merged(ends)))
        .toList();
  }

  @Override
  public CompletableFuture<Optional<ShardDigests>> shardDigests(long version) {
    return ifAnswered(() ->
        pinAll(
            version,
            pin ->
                pin.digestShards()
                    .thenApply(parts ->
                        new ShardDigests(
                            version,
                            pin.position(),
                            parts.stream().flatMap(part -> part.shards().stream()).toList(),
                            parts.stream().mapToLong(part -> part.rows()).sum(),
                            parts.stream().mapToLong(part -> part.rowBytes()).sum()))));
  }

  /** A part whose servers do not answer is passed over, so that the others are swept. */
  @Override
  public CompletableFuture<Optional<SweepStep>> nextSweep(int firstShard, long horizonSeconds) {
    int part = Placement.partOfShard(firstShard);
    var passed = new SweepStep(Placement.firstShardOf(part + 1), false);
    return ifAnswered(() ->
            servers.those(part, PartStatus::level).stream()
                .findFirst()
                .map(server ->
                    server
                        .ask(new Ask.NextSweep(firstShard, horizonSeconds), ServerReply.Swept.class)
                        .thenApply(ServerReply.Swept::step))
                .orElseGet(() -> CompletableFuture.completedFuture(passed)))
        .thenApply(step -> step.or(() -> Optional.of(passed)));
  }

  @Override
  public CompletableFuture<Optional<ReadState>> read(List<byte[]> keys, long atLeast) {
    List<WantedRow> wanted = keys.stream().map(WantedRow::whole).toList();
    return ifAnswered(() -> reads.read(wanted, atLeast));
  }

  @Override
  public RemoteRows remote() {
    return this;
  }

  @Override
  public long position() {
    return live() == 0 ? Long.MAX_VALUE : tally.position();
  }

  @Override
  public CompletableFuture<List<FoundRow>> find(List<WantedRow> wanted, long atLeast) {
    return wanted.isEmpty()
        ? CompletableFuture.completedFuture(List.of())
        : onLoop(() -> finder.find(wanted, live(), atLeast));
  }

  @Override
  public @Nullable TableView liveView() {
    throw new NotReadyException("its rows are on table servers");
  }

  @Override
  public CompletableFuture<Optional<ExactState>> scan(long version) {
    return CompletableFuture.failedFuture(new NotReadyException("its rows are on table servers"));
  }

  @Override
  public List<Builder> builders(Set<String> without) {
    return Division.of(servers, without);
  }

  @Override
  public CompletableFuture<Optional<Pinned>> pin(long version, List<Builder> readers) {
    for (Builder reader : readers) {
      if (!servers
          .placement()
          .parts()
          .get(reader.part())
          .servers()
          .contains(reader.server().name())) {
        return CompletableFuture.failedFuture(
            new IOException(
                "groups %s have moved to another table server: try again"
                    .formatted(reader.groups())));
      }
    }
    var pinned = new CompletableFuture<Pinned>();
    onLoop(() ->
            PinnedState.use(
                env,
                servers,
                PinnedState.Wish.whole(version, head(), null).readBy(readers),
                pin ->
                    pin.digestShards()
                        .thenCompose(parts -> {
                          var released = new CompletableFuture<Void>();
                          pinned.complete(
                              new Pinned(
                                  pin.id,
                                  pin.position(),
                                  parts.stream().mapToLong(ServerReply.ShardsDigested::rows).sum(),
                                  parts.stream()
                                      .mapToLong(ServerReply.ShardsDigested::rowBytes)
                                      .sum(),
                                  parts.stream().flatMap(part -> part.shards().stream()).toList(),
                                  () -> released.complete(null)));
                          return released;
                        })))
        .whenComplete(
            (_, failure) -> Optional.ofNullable(failure).ifPresent(pinned::completeExceptionally));
    return ifAnswered(() -> pinned);
  }

  @Override
  public CompletableFuture<Optional<Staged>> staged(long number, Transfer delta) {
    return ifAnswered(() ->
        PinnedState.use(
            env,
            servers,
            PinnedState.Wish.whole(delta.base(), head(), delta.manifest()),
            pin ->
                CompletableFuture.completedFuture(
                    new Staged(
                        new StateDigest(
                            number,
                            pin.position(),
                            pin.sum(part -> Objects.requireNonNull(part.staged()))),
                        pin.sum(ServerReply.Reached::digest)))));
  }

  @Override
  public boolean isDurableElsewhere(Collection<ChunkId> manifests) {
    return stored.isDurable(manifests);
  }

  @Override
  public boolean isLostElsewhere(ChunkId manifest) {
    return stored.isLost(manifest);
  }

  @Override
  public CompletableFuture<Void> close() {
    return CompletableFuture.runAsync(servers::close, env.loop());
  }
}
