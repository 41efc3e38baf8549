package io.tidemark.origin.tables;

import io.tidemark.bulk.Chunks;
import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.Catalog.Version;
import io.tidemark.core.Groups;
import io.tidemark.core.Health;
import io.tidemark.core.Point;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.digest.ShardDigests;
import io.tidemark.core.digest.StateDigest;
import io.tidemark.core.io.Env;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.VersionChain;
import io.tidemark.origin.control.Control;
import io.tidemark.origin.control.Hold;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.Versions.Staged;
import io.tidemark.replica.ExactState;
import io.tidemark.replica.OriginReplica;
import io.tidemark.store.NotReadyException;
import io.tidemark.store.Scan;
import io.tidemark.store.Stage;
import io.tidemark.store.Sweep;
import io.tidemark.store.Table;
import io.tidemark.store.TableSettings;
import io.tidemark.store.TableView;
import io.tidemark.stream.Feed;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The versions in service, in memory, and the candidate: one whose publication has yet to commit.
 * An origin has all their groups, and a table server one of these for each part. Safe on any
 * thread.
 */
public final class OriginTables implements TableRows {
  private final Env env;
  private final Supplier<Control> control;
  private final Replicas replicas;
  private final Groups held;
  private final @Nullable LastLive lastLive;
  private final Function<Version, OriginReplica> load;
  private volatile @Nullable Version candidate;
  private List<Version> lastArriving = List.of();
  private boolean closed;

  /**
   * The last live version, which loads unseen until the control state says whether it is wanted.
   */
  private @Nullable OriginReplica headStart;

  /** The version that was kept for a rollback when a candidate for this number took its place. */
  private record Displaced(OriginReplica.Kept kept, long by) {}

  private @Nullable Displaced displaced;
  private final UnpublishedRows unpublished;

  /**
   * The replicas run on {@code env}, whose loop the feed is for. It must not be the stream's, as
   * one write can take seconds to apply.
   */
  public OriginTables(
      Env env, Feed feed, Chunks chunks, LastLive lastLive, Supplier<Control> control) {
    this(env, feed, chunks, Groups.ALL, lastLive, control);
  }

  /** For some of the groups. */
  public OriginTables(
      Env env,
      Feed feed,
      Chunks chunks,
      Groups held,
      @Nullable LastLive lastLive,
      Supplier<Control> control) {
    this.held = held;
    this.lastLive = lastLive;
    this.env = env;
    this.control = control;
    // The fleet cannot go on without the origins' digest, so there is room for two versions.
    TableSettings one = TableSettings.defaults();
    TableSettings two = one.withMemoryCapBytes(2 * one.memoryCapBytes());
    load =
        version -> {
          var table = new Table(two, env.clock());
          table.holdGroups(held);
          return new OriginReplica(env, feed, chunks, table, version);
        };
    unpublished = new UnpublishedRows(env, feed, held);
    replicas = new Replicas(this::replicaOf);
    env.loop().execute(this::startAhead);
  }

  private void startAhead() {
    Version last = lastLive == null ? null : lastLive.version();
    if (last != null) {
      headStart = load.apply(last);
      headStart.startAhead();
    }
  }

  /** Manifests are named by their hashes, so equal versions have equal rows in any history. */
  private OriginReplica replicaOf(Version version) {
    OriginReplica early = headStart;
    if (early == null || !early.served().equals(version)) {
      return load.apply(version);
    }
    headStart = null;
    return early;
  }

  @Override
  public void letGo(Set<ChunkId> manifests) {
    env.loop()
        .execute(() -> {
          VersionChain chain = headStart == null ? null : headStart.served().chain();
          if (chain != null && chain.manifests().stream().anyMatch(manifests::contains)) {
            dropHeadStart();
          }
        });
  }

  private void dropHeadStart() {
    if (headStart != null) {
      headStart.close();
      headStart = null;
    }
  }

  @Override
  public void reconcile(List<Version> arriving) {
    env.loop().execute(() -> reconcileOnLoop(arriving));
  }

  private void reconcileOnLoop(List<Version> arriving) {
    if (closed) {
      return;
    }
    lastArriving = arriving;
    Control now = control.get();
    if (live(now) != 0) {
      unpublished.close();
    }
    NavigableMap<Long, Version> wanted = wanted(now);
    Version next =
        arriving.reversed().stream()
            .filter(version -> version.number() == now.history().next())
            .filter(_ -> now.releases().queued().isEmpty())
            .findFirst()
            .orElse(null);
    Version before = candidate;
    if (before != null && !before.equals(next) && !isCommitted(before, now)) {
      // A rival may have its number, and must inherit none of its rows.
      arrange(wanted.headMap(before.number(), false), now);
    }
    candidate = next;
    if (next != null) {
      wanted.put(next.number(), next);
      checked(now)
          .map(OriginReplica::kept)
          .ifPresent(kept -> displaced = new Displaced(kept, next.number()));
    } else {
      toLoadAgain(now).ifPresent(version -> wanted.put(version.number(), version));
    }
    arrange(wanted, now);
    dropHeadStart();
    if (lastLive != null) {
      Optional.ofNullable(wanted.get(live(now))).ifPresent(lastLive::note);
    }
  }

  /** A build that came to nothing must not make a rollback slow. It leaves room for a table. */
  private Optional<Version> toLoadAgain(Control now) {
    Displaced lost = displaced;
    if (lost == null || env.clock().nanos() > lost.kept().endNanos()) {
      return Optional.empty();
    }
    long number = lost.kept().version();
    boolean overtaken =
        now.history()
            .get(lost.by())
            .map(taker -> taker.terms().rollbackOf() != number || live(now) >= lost.by())
            .orElse(now.history().next() != lost.by());
    return now.history()
        .get(number)
        .filter(_ -> !overtaken)
        .map(Published::chain)
        .map(chain -> toLoad(number, chain, 0));
  }

  /** Writes are checked against the retired table until the live one has loaded. */
  private void arrange(NavigableMap<Long, Version> wanted, Control now) {
    replicas.arrange(
        wanted,
        live(now),
        checked(now).orElse(null),
        (replica, version) -> miscounts(replica, version, now));
  }

  /**
   * Of a long queue only two are kept: the first goes out next, and the last is a delta's base,
   * unless another needs a fresh snapshot.
   */
  private static NavigableMap<Long, Version> wanted(Control control) {
    List<Published> queued = control.releases().queued();
    int second = awaitingSnapshot(control).map(queued::indexOf).orElse(queued.size() - 1);
    var wanted = new TreeMap<Long, Version>();
    for (Published version : control.history().inService()) {
      int place = queued.indexOf(version);
      if (place <= 0 || place == second) {
        wanted.put(
            version.number(),
            toLoad(
                version.number(),
                Objects.requireNonNull(version.chain()),
                version.terms().rollbackOf()));
      }
    }
    return wanted;
  }

  /** Whether the origins load this version, which they do not in the middle of a queue. */
  static boolean isWanted(long version, Control control) {
    return wanted(control).containsKey(version);
  }

  /**
   * An origin takes no delta but those of the chain, each of which has passed its witness. So the
   * digests which subscribers compare with owe nothing to the way that they took.
   */
  static Version toLoad(long number, VersionChain chain, long restores) {
    List<Transfer> deltas = chain.deltas().isEmpty() ? List.of() : List.of(chain.last());
    return new Version(number, chain, deltas, Point.NONE, restores);
  }

  /**
   * Once the first in the queue has had a fresh snapshot, those in the middle are loaded for
   * theirs, one at a time. That waits while a publish needs the last.
   */
  static Optional<Published> awaitingSnapshot(Control control) {
    List<Published> queued = control.releases().queued();
    if (queued.size() < 3
        || control.holds().all().stream().anyMatch(hold -> hold.kind() == Hold.Kind.PUBLISH)) {
      return Optional.empty();
    }
    return queued.subList(1, queued.size() - 1).stream()
        .filter(version -> snapshotAt(version) < snapshotAt(queued.getFirst()))
        .min(Comparator.comparingLong(OriginTables::snapshotAt));
  }

  static long snapshotAt(Published inService) {
    return Objects.requireNonNull(inService.snapshot()).position();
  }

  @Override
  public boolean hasLoaded(long version) {
    return replicas.all().stream().anyMatch(replica -> replica.hasLoaded(version));
  }

  @Override
  public Optional<VersionCounts> counts(long version) {
    Control now = control.get();
    return holders(version, now)
        .flatMap(replica -> counts(replica, version, now).stream())
        .reduce(VersionCounts::or);
  }

  private Optional<VersionCounts> counts(OriginReplica replica, long version, Control now) {
    Stage.Counts counts = replica.counts(version);
    if (counts == null) {
      return Optional.empty();
    } else if (miscounts(replica, version, now)) {
      env.loop().execute(() -> reconcileOnLoop(lastArriving));
      return Optional.empty();
    }
    double packed = replica.table().version() == version ? replica.packedShare() : 0;
    return Optional.of(
        new VersionCounts(
            version,
            counts.position(),
            counts.anomalies(),
            counts.rows(),
            counts.rowBytes(),
            Math.round(packed * counts.rowBytes())));
  }

  /** A misfit in a row that two versions share is counted for only one. The other loads apart. */
  private static boolean miscounts(OriginReplica replica, long version, Control now) {
    return now.history()
        .get(version)
        .filter(Promotions::isOnTrial)
        .map(Published::chain)
        .filter(chain -> replica.hidesAnomalies(version, chain.last().position()))
        .isPresent();
  }

  /** Those that may have this version, or the candidate for its number. */
  private Stream<OriginReplica> holders(long version, Control now) {
    return version == now.history().next() || published(version, now)
        ? replicas.all().stream()
        : Stream.empty();
  }

  @Override
  public boolean hasStaged(ChunkId link) {
    return stagedLink().equals(Optional.of(link));
  }

  @Override
  public @Nullable TableView viewOf(long version) {
    return holders(version, control.get())
        .filter(replica -> replica.health().state() != Health.State.DIVERGED)
        .flatMap(replica -> Stream.ofNullable(replica.viewOf(version)))
        .findFirst()
        .orElse(null);
  }

  /** Whether what is held under this number is what was published under it. */
  private boolean published(long number, Control now) {
    Version unsure = candidate;
    return (unsure != null && unsure.number() == number)
        ? isCommitted(unsure, now)
        : now.history().get(number).isPresent();
  }

  private static boolean isCommitted(Version candidate, Control now) {
    return now.history()
        .get(candidate.number())
        .map(Published::chain)
        .filter(chain -> endsWith(candidate, chain.last()))
        .isPresent();
  }

  private static boolean endsWith(@Nullable Version version, Transfer link) {
    return version != null && version.chain() != null && version.chain().last().equals(link);
  }

  @Override
  public CompletableFuture<Optional<Staged>> staged(long number, Transfer delta) {
    return CompletableFuture.supplyAsync(
        () ->
            endsWith(candidate, delta)
                ? fromAny(replica -> replica.scan(number))
                    .flatMap(state -> beside(state, delta.base()))
                : Optional.empty(),
        env.loop());
  }

  /** The last link of the candidate, once that has loaded. */
  public Optional<ChunkId> stagedLink() {
    return Optional.ofNullable(candidate)
        .filter(version -> hasLoaded(version.number()))
        .map(Version::chain)
        .map(chain -> chain.last().manifest());
  }

  /**
   * The digest of the candidate that this link ends, if it stands at this position. On the loop
   * only.
   */
  public Optional<Digest> stagedDigest(ChunkId link, long position) {
    Version version = candidate;
    if (version == null || !stagedLink().equals(Optional.of(link))) {
      return Optional.empty();
    }
    return fromAny(replica -> replica.scan(version.number()))
        .flatMap(state -> {
          try (Scan scan = state.scan()) {
            return Optional.of(scan.digest()).filter(_ -> scan.position() == position);
          }
        });
  }

  private Optional<Staged> beside(ExactState state, long base) {
    try (Scan scan = state.scan()) {
      var next = new StateDigest(scan.version(), scan.position(), scan.digest());
      return digestsAt(scan.position()).stream()
          .filter(digest -> digest.version() == base)
          .findAny()
          .map(digest -> new Staged(next, digest.digest()));
    }
  }

  private static long live(Control now) {
    return now.history().live().map(Published::number).orElse(0L);
  }

  private Stream<OriginReplica> loadedReplicas() {
    return replicas.all().stream().filter(replica -> replica.table().loaded());
  }

  private Optional<OriginReplica> checked(Control now) {
    long live = live(now);
    OriginReplica newest = null;
    long newestVersion = 0;
    for (OriginReplica replica : replicas.all()) {
      long version = replica.table().loaded() ? replica.table().version() : 0;
      if (version > newestVersion && version <= live && published(version, now)) {
        newest = replica;
        newestVersion = version;
      }
    }
    return Optional.ofNullable(newest);
  }

  /** The live version's table, if it has loaded and is not known to have diverged. */
  public Optional<Table> liveTable() {
    Control now = control.get();
    return checked(now)
        .filter(replica -> isSoundAt(live(now), replica.health()))
        .map(OriginReplica::table);
  }

  @Override
  public List<StateDigest> digestsAt(long position) {
    return digestsAt(position, control.get().roster().sliceEnds());
  }

  /** The same, split where these runs of groups end. */
  public List<StateDigest> digestsAt(long position, long ends) {
    Control now = control.get();
    return allDigestsAt(position, ends).stream()
        .filter(digest -> published(digest.version(), now))
        .toList();
  }

  @Override
  public List<StateDigest> allDigestsAt(long position) {
    return allDigestsAt(position, 0);
  }

  private List<StateDigest> allDigestsAt(long position, long sliceEnds) {
    return replicas.all().stream()
        .flatMap(replica -> replica.digestsAt(position, sliceEnds).stream())
        .toList();
  }

  @Override
  public @Nullable TableView liveView() {
    Control now = control.get();
    if (live(now) == 0) {
      return null;
    }
    return checked(now)
        .orElseThrow(() -> new NotReadyException("the live table is still loading"))
        .table()
        .newView();
  }

  @Override
  public @Nullable TableView viewForWrites() {
    TableView live = liveView();
    if (live != null) {
      return live;
    }
    TableView early = unpublished.view();
    // The first version may have gone live meanwhile.
    return early != null ? early : liveView();
  }

  @Override
  public CompletableFuture<Optional<ExactState>> scan(long version) {
    return CompletableFuture.supplyAsync(
        () -> {
          Control now = control.get();
          return version == now.history().next() || published(version, now)
              ? fromAny(replica -> replica.scan(version))
              : Optional.empty();
        },
        env.loop());
  }

  @Override
  public CompletableFuture<Optional<ShardDigests>> shardDigests(long version) {
    return CompletableFuture.supplyAsync(
        () ->
            published(version, control.get())
                ? fromAny(replica -> replica.shardDigests(version))
                : Optional.empty(),
        env.loop());
  }

  private <T> Optional<T> fromAny(Function<OriginReplica, @Nullable T> ask) {
    for (OriginReplica replica : replicas.all()) {
      T answer = ask.apply(replica);
      if (answer != null) {
        return Optional.of(answer);
      }
    }
    return Optional.empty();
  }

  /**
   * Whether the live version, if there is one, has loaded and replayed the log, so that it can
   * check writes. Under a stream of them a table is seldom at the very head, and its own judgement
   * that it has caught up counts too.
   */
  @Override
  public boolean isLevel(long head) {
    Control now = control.get();
    return live(now) == 0
        || checked(now)
            .map(OriginReplica::health)
            .filter(health -> isSoundAt(live(now), health))
            .filter(health -> health.position() >= head || health.state() != Health.State.LOADING)
            .isPresent();
  }

  private static boolean isSoundAt(long version, Health health) {
    return health.version() == version && health.state() != Health.State.DIVERGED;
  }

  @Override
  public @Nullable String problem() {
    return replicas.all().stream()
        .map(OriginReplica::health)
        .filter(health -> health.state() == Health.State.DIVERGED)
        .map(health ->
            "its table of version %d has diverged: %s".formatted(health.version(), health.reason()))
        .findFirst()
        .orElse(null);
  }

  @Override
  public List<TableFigures> figures() {
    return loadedReplicas().map(replica -> TableFigures.of(replica.table())).toList();
  }

  @Override
  public Groups held() {
    return held;
  }

  @Override
  public CompletableFuture<Optional<SweepStep>> nextSweep(int firstShard, long horizonSeconds) {
    return CompletableFuture.supplyAsync(
        () ->
            liveTable()
                .map(table -> Sweep.next(table, firstShard, horizonSeconds))
                .map(step -> new SweepStep(step.endShard(), step.frees())),
        env.loop());
  }

  /**
   * The rows that writes are checked against: the live version's, or the last before it while that
   * loads. Empty unless this version is live, and those rows are sound.
   */
  public Optional<TableView> openChecked(long liveVersion) {
    Control now = control.get();
    return checked(now)
        .filter(replica ->
            live(now) == liveVersion && replica.health().state() != Health.State.DIVERGED)
        .map(replica -> replica.table().newView().open());
  }

  /** Only a view says what reads show: the table's own position moves a moment earlier. */
  public Optional<TableView> openLive(long atLeast) {
    Optional<TableView> view = liveTable().map(table -> table.newView().open());
    if (view.isPresent() && view.get().position() < atLeast) {
      view.get().close();
      return Optional.empty();
    }
    return view;
  }

  @Override
  public CompletableFuture<Optional<ReadState>> read(List<byte[]> keys, long atLeast) {
    return CompletableFuture.completedFuture(openLive(atLeast).map(ViewedState::new));
  }

  @Override
  public boolean isDurableElsewhere(Collection<ChunkId> manifests) {
    return true;
  }

  @Override
  public boolean isLostElsewhere(ChunkId manifest) {
    return false;
  }

  /** The replica that has loaded a published version. For use on the loop. */
  public Optional<OriginReplica> holding(long version) {
    return published(version, control.get())
        ? loadedReplicas().filter(replica -> replica.hasLoaded(version)).findFirst()
        : Optional.empty();
  }

  /** See {@link OriginReplica#stopAt}. On the loop only. */
  public void stopAt(long position) {
    replicas.all().forEach(replica -> replica.stopAt(position));
  }

  /** See {@link OriginReplica#hasForked}. On the loop only. */
  public boolean hasForked() {
    return replicas.all().stream().anyMatch(OriginReplica::hasForked);
  }

  /** Fault injection for tests and the rig: damages a row of the live table. */
  public CompletableFuture<Void> flipByte(byte[] key) {
    return CompletableFuture.runAsync(
        () -> checked(control.get()).orElseThrow().table().flipByte(key), env.loop());
  }

  /** Closes for good: a restart does not begin to load the rows either. */
  public CompletableFuture<Void> retire() {
    return close()
        .thenRunAsync(() -> Optional.ofNullable(lastLive).ifPresent(LastLive::forget), env.loop());
  }

  @Override
  public CompletableFuture<Void> close() {
    return CompletableFuture.runAsync(
        () -> {
          closed = true;
          unpublished.close();
          dropHeadStart();
          replicas.arrange(new TreeMap<>(), 0, null, (_, _) -> false);
        },
        env.loop());
  }
}
