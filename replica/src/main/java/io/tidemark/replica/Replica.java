package io.tidemark.replica;

import io.tidemark.bulk.Chunks;
import io.tidemark.core.Catalog;
import io.tidemark.core.Change;
import io.tidemark.core.EpochHistory;
import io.tidemark.core.Groups;
import io.tidemark.core.Health;
import io.tidemark.core.Problem;
import io.tidemark.core.Shards;
import io.tidemark.core.TablePolicy;
import io.tidemark.core.VersionId;
import io.tidemark.core.io.Disk;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Loop;
import io.tidemark.core.version.VersionStates;
import io.tidemark.store.DivergedException;
import io.tidemark.store.NotReadyException;
import io.tidemark.store.Scan;
import io.tidemark.store.Table;
import io.tidemark.stream.Feed;
import io.tidemark.stream.Follower;
import io.tidemark.stream.tree.FormerLogReader;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a {@link Table} equal to the origins', from a {@link Feed} and the bulk plane.
 *
 * <p>The factories and every method are safe on any thread, except where one says otherwise. The
 * table's writer is the loop of the given {@link Env}, which must be the feed's.
 */
public final class Replica {
  private static final Logger log = LoggerFactory.getLogger(Replica.class);
  private static final Duration HOUSEKEEPING = Duration.ofMillis(250);
  private static final long REVIEW_IN_A_LOAD_NANOS = HOUSEKEEPING.toNanos();
  private static final long SMALL_TABLE_BYTES = 32 << 20;
  private static final long TINY_TABLE_BYTES = 8 << 20;
  private static final long SCRUB_TURN_BYTES = 256 << 10;
  private static final int IDLE_FACTOR = 4;
  private static final int WORK_SLICE = 500;

  /** What metrics count. Loads and repairs are since the start. */
  public record Counts(
      long snapshotLoads, long repairs, long anomalies, long rowBytes, long memoryBytes) {}

  private final ReplicaParts parts;
  private final ReportedHistory reported = new ReportedHistory();
  private final Table table;
  private final Keeper keeper;
  private final Planner planner;
  private final Readiness readiness;
  private final ReplicaHealth standing;
  private final Rebuilding rebuilding;
  private Target target;
  private Runnable stopListening = () -> {};
  private volatile @Nullable Catalog ownCatalog;
  private @Nullable Health told;
  private long stopAt = Long.MAX_VALUE;
  private long reviewedAtNanos;
  private boolean toldReady;
  private boolean stepScheduled;
  private boolean reviewDue;
  private boolean tidyScheduled;

  Replica(
      Env env,
      Feed feed,
      Chunks chunks,
      Table table,
      ReplicaSettings settings,
      Pacer budget,
      Observer observer,
      Target target,
      Errands errands,
      Function<ReplicaParts, Keeper> keeper) {
    var served = new Served(env, feed, table, target instanceof Target.ByRollout, this::wake);
    var lifecycle = new Lifecycle(table);
    var integrity = new Integrity(env, feed, table, served, lifecycle, this::wake);
    var previous = new PreviousVersion(env.clock(), feed, table, served);
    this.parts =
        new ReplicaParts(
            env,
            feed,
            chunks,
            table,
            settings,
            observer,
            lifecycle,
            served,
            integrity,
            previous,
            budget,
            this::wake);
    this.table = table;
    table.helpedBy(env.computers());
    this.target = target;
    this.keeper = keeper.apply(parts);
    this.planner = new Planner(parts, this.keeper, target, this::onSwitch);
    this.rebuilding = new Rebuilding(env.clock(), settings.behindAfter(), errands);
    this.readiness =
        new Readiness(parts, this.keeper, planner.admission(), planner.drain(), rebuilding);
    this.standing =
        new ReplicaHealth(env.clock(), table, served.freshness(), settings.behindAfter());
    budget.lift(true);
    env.loop().execute(() -> this.keeper.find().thenAccept(this::start));
  }

  /** A subscriber's replica, which follows rollouts and keeps a checkpoint on its disk. */
  static Replica subscribing(
      Env env,
      Follower feed,
      Chunks chunks,
      Table table,
      Disk disk,
      Target target,
      ReplicaSettings settings,
      Pacer budget,
      Errands errands,
      Observer observer) {
    var replica =
        new Replica(
            env,
            feed,
            chunks,
            table,
            settings,
            budget,
            observer,
            target,
            errands,
            parts -> new Checkpoints(parts, disk, feed::keepLogAfter, feed::syncLog));
    feed.keepFormerLogFor(replica.new OwnLogReader());
    return replica;
  }

  private final class OwnLogReader implements FormerLogReader {
    @Override
    public boolean isReading() {
      noteProgress();
      Staging staging = planner.staging();
      boolean restoring = staging != null && staging.step().kind() == Step.Kind.CHECKPOINT;
      return rebuilding.underWay()
          || restoring
          || parts.served().cursorsReadOwnLog()
          || (!parts.state().admitted()
              && !parts.state().diverged()
              && parts.served().replayingOwnLog());
    }

    @Override
    public long needsAfter() {
      if (!sound() || parts.served().block() != Served.Block.NONE) {
        return Long.MAX_VALUE;
      }
      Step next = keeper.lastServed().nextStep();
      return Math.min(table.position(), next == null ? Long.MAX_VALUE : next.transfer().position());
    }

    @Override
    public void onForked(EpochHistory ofDisk) {
      if (table.loaded() && table.position() < parts.feed().restoredHead()) {
        parts.served().strand(ofDisk);
      }
    }

    @Override
    public long provenAsOfNanos() {
      return parts.served().freshAsOfNanos();
    }
  }

  private void noteProgress() {
    Staging staging = planner.staging();
    long slices = staging == null ? 0 : staging.slices();
    rebuilding.note((table.loaded() ? table.position() : 0) + slices);
  }

  private void start(Optional<Step> checkpoint) {
    if (parts.state() instanceof TableState.Opening) {
      parts.lifecycle().opened();
      if (table.loaded()) {
        resume();
      } else {
        checkpoint.ifPresentOrElse(planner::restore, rebuilding::end);
      }
      stopListening = parts.feed().listen(this::onNews);
      housekeep();
    }
  }

  /**
   * Goes on with a shared table that was taken over. It is judged as one from the disk is, though
   * attached readers are answered from it meanwhile.
   */
  private void resume() {
    log.info("took over version {} at position {}", table.version(), table.position());
    parts.served().resume();
    keeper.resumed();
    if (planner.admission().servedItBefore()) {
      parts.lifecycle().admitted();
    }
  }

  private void wake() {
    reviewDue = true;
    onNews();
  }

  private void onNews() {
    if (!stepScheduled) {
      stepScheduled = true;
      parts.env().loop().execute(() -> guarded(this::step));
    }
  }

  private void step() {
    stepScheduled = false;
    if (table.loaded()) {
      if (!planner.idle(parts.feed().catalog())) {
        judgeVersion(false);
      }
      follow();
    }
    if (reviewDue || !calm()) {
      review();
    }
  }

  /**
   * Whether the news was only more of the log. A thread that has slept finds its caches cold, and
   * pays for all the code that it touches, so such a frame is applied and no more.
   */
  private boolean calm() {
    Catalog catalog = parts.feed().catalog();
    boolean awaitsRows =
        planner.awaitsRows(catalog)
            && parts.env().clock().nanos() - reviewedAtNanos < REVIEW_IN_A_LOAD_NANOS;
    if (!table.loaded()) {
      return awaitsRows;
    }
    return parts.state().admitted()
        && !parts.state().readers().warned()
        && parts.served().moving()
        && parts.integrity().settled()
        && (awaitsRows || planner.idle(catalog));
  }

  private void review() {
    reviewDue = false;
    reviewedAtNanos = parts.env().clock().nanos();
    if (table.loaded()) {
      parts.integrity().check();
      tidy();
    }
    Catalog catalog = parts.feed().catalog();
    if (catalog != null) {
      planner.plan(catalog, target);
    }
    noteProgress();
    readiness.update(
        planner.switching() && !planner.drain().isWaiting(),
        catalog == null ? 0 : target.wanted(catalog));
    // A host that serves less than its disk holds, for want of a source, may rebuild the rest
    // later.
    if (parts.state().admitted()
        && table.position() >= parts.feed().restoredHead()
        && keeper.lastServed().nextStep() == null) {
      rebuilding.end();
    }
    // There are reads to protect only from then on, and none while they are refused. An adoption
    // applies the log for a table that stands still, and applying the log is never held back.
    Staging staging = planner.staging();
    boolean adopting = staging != null && staging.adopting();
    parts.budget().lift(!parts.state().hasReaders() || parts.state().diverged() || adopting);
    judgeVersion(!planner.switching());
    post();
  }

  private void judgeVersion(boolean noSwitchUnderWay) {
    parts.served().freshness().withhold(planner.admission().showsUnadmittedTable());
    Catalog catalog = parts.feed().catalog();
    if (catalog != null && table.loaded() && !parts.served().foreign()) {
      List<VersionStates.Run> undone = catalog.states().undone();
      table.describeLog(
          catalog.logId(),
          catalog.versions().stream()
              .mapToLong(Catalog.Version::number)
              .reduce(undone.isEmpty() ? 0 : undone.getLast().last(), Math::max));
      boolean due = table.version() < target.wanted(catalog);
      boolean lapsed = noSwitchUnderWay || planner.retrying() || table.version() < catalog.live();
      parts.served().freshness().version(due, lapsed);
    }
  }

  /** The host hears of a whole slice at once, as waking its threads costs more than a batch. */
  private void follow() {
    Staging staging = planner.staging();
    boolean racing = staging != null && staging.isCatchingUp();
    long startNanos = racing ? parts.env().clock().nanos() : 0;
    List<Change> changes =
        parts.served().follow(Math.min(stopAt, planner.followThrough()), planner::onApplied);
    if (racing) {
      parts.budget().streamTook(parts.env().clock().nanos() - startNanos);
    }
    if (!changes.isEmpty() && parts.served().isLate()) {
      parts.budget().streamIsLate();
    }
    Groups held = table.groups();
    if (!held.isAll()) {
      changes.removeIf(change -> !held.hasShard(Shards.of(change.key())));
    }
    if (!changes.isEmpty() && ready()) {
      parts.observer().onApplied(table.version(), table.position(), changes);
    }
  }

  private void onSwitch() {
    judgeVersion(false);
    boolean wasReady = ready();
    post();
    if (wasReady) {
      parts.observer().onSwitched(table.version(), table.position());
    }
  }

  /** Lets the table fold, compact and reclaim, within the budget. */
  private void tidy() {
    if (tidyScheduled) {
      return;
    }
    if (parts.budget().charge(() -> table.work(WORK_SLICE))) {
      tidyScheduled = true;
      parts
          .budget()
          .later(() -> {
            tidyScheduled = false;
            guarded(this::tidy);
          });
    }
  }

  private void housekeep() {
    guarded(() -> {
      Loop loop = parts.env().loop();
      // A large table's scrub needs every turn. A tiny one's costs so little that turns can merge.
      int merged = table.rowBytes() < TINY_TABLE_BYTES ? IDLE_FACTOR : 1;
      int idleFactor = table.rowBytes() < SMALL_TABLE_BYTES ? IDLE_FACTOR * merged : 1;
      loop.routinely(HOUSEKEEPING, HOUSEKEEPING.multipliedBy(idleFactor), this::housekeep);
      if (table.loaded()) {
        long millis = HOUSEKEEPING.toMillis() * (loop.isIdle() ? merged : 1);
        long bytes = parts.settings().scrubBytesPerSecond() * millis / 1000;
        scrub(bytes);
      }
      parts.previous().review();
      keeper.housekeep();
      Staging staging = planner.staging();
      if (parts.served().block() == Served.Block.MEMORY_FULL
          && (staging == null || !staging.begun())) {
        keeper.stuck();
      }
      Catalog catalog = parts.feed().catalog();
      if (catalog != null
          && table.loaded()
          && planner.isStranded(catalog, target)
          && keeper.stranded(catalog)
          && table.position() < catalog.policy().erasedThrough()
          && !parts.state().emptied()) {
        planner.drain().erase();
      }
      tidy();
      planner.reconsider();
      reviewDue = true;
      step();
    });
  }

  /** In turns, as a change that arrives meanwhile would wait for it all. */
  private void scrub(long bytes) {
    if (table.rowBytes() < TINY_TABLE_BYTES) {
      parts.integrity().scrub(bytes, planner::scrubStaged);
    } else if (bytes > 0) {
      parts.env().loop().afterInput(() -> guarded(() -> scrubOneTurn(bytes)));
    }
  }

  private void scrubOneTurn(long bytes) {
    long now = Math.min(bytes, SCRUB_TURN_BYTES);
    parts.integrity().scrub(now, planner::scrubStaged);
    scrub(bytes - now);
  }

  /** On a broken invariant it stops applying and says so; its staleness then grows by itself. */
  private void guarded(Runnable task) {
    if (!parts.state().running()) {
      return;
    }
    try {
      task.run();
    } catch (RuntimeException e) {
      stop("stopped applying after an internal error: " + e);
      post();
      throw e;
    }
  }

  private void stop(String why) {
    parts.lifecycle().stopped(why);
    parts.budget().lift(true);
    stopListening.run();
    planner.close();
  }

  private VersionId lastRejected(Catalog catalog) {
    return Stream.concat(
            Stream.ofNullable(planner.outcomes().rejected()).filter(catalog::hasCommitted),
            planner.admission().refusedIn(catalog))
        .max(Comparator.comparingLong(VersionId::number))
        .orElse(ReplicaHealth.NO_VERSION);
  }

  private void post() {
    Catalog catalog = parts.feed().catalog();
    Served served = parts.served();
    Outcomes outcomes = planner.outcomes();
    if (catalog != null && !served.foreign()) {
      ownCatalog = catalog;
    }
    boolean wasReady = ready();
    boolean wasDraining = draining();
    standing.post(
        new ReplicaHealth.Facts(
            served.logId(),
            reported.of(served.history(), served.foreign(), parts.env().clock().nanos()),
            served.cursors().lastErasure(),
            parts.state().admitted() && !parts.state().incomplete(),
            parts.state().readers().warned(),
            planner.drain().request(),
            parts.state().diverged() && !parts.state().incomplete(),
            served.foreign(),
            parts.feed().upstream(),
            catalog == null || served.foreign() ? 0 : target.wanted(catalog),
            parts.integrity().verifiedPosition(),
            planner.downloaded(),
            catalog == null ? ReplicaHealth.NO_VERSION : lastRejected(catalog),
            planner.loadingAt(),
            parts.state() instanceof TableState.Stopped ? "" : Reasons.activity(parts, planner),
            parts.state() instanceof TableState.Stopped stopped
                ? Problem.Kind.FAILURE.of(stopped.reason())
                : Reasons.problems(parts, planner, keeper),
            new Counts(
                outcomes.snapshotLoads(),
                outcomes.repairs(),
                table.anomalies(),
                table.rowBytes(),
                table.memoryBytes())));
    if (ready() && !wasReady) {
      // Until now no view could be opened, so the host has heard of no switch and no change.
      parts.observer().onSwitched(table.version(), table.position());
    }
    if (draining() != wasDraining) {
      parts.observer().onDraining(draining());
    }
    planner.drain().posted();
    tell(standing.health());
  }

  private void tell(Health health) {
    Health before = told;
    if (before != null
        && toldReady == parts.state().admitted()
        && before.state() == health.state()
        && before.reason().equals(health.reason())
        && before.version() == health.version()) {
      return;
    }
    told = health;
    parts.env().loop().stir();
    toldReady = parts.state().admitted();
    if (before != null && before.state() != health.state()) {
      log.info(
          "{} -> {} at position {} {}",
          before.state().word(),
          health.state().word(),
          health.position(),
          health.reason());
    }
    parts.observer().onHealth(health);
  }

  public Health health() {
    return standing.health();
  }

  /** Whether its host should take no traffic, though it may still answer reads. */
  public boolean draining() {
    return standing.facts().draining();
  }

  /** Whether it answers reads: it has caught up once, or has given up waiting for a source. */
  public boolean ready() {
    return standing.facts().ready();
  }

  /** Once its loop has ended: what its host was last shown, or null if it has never served. */
  public @Nullable Predecessor asPredecessor() {
    Health health = health();
    return parts.state().admitted() && health.logId() != null
        ? new Predecessor(parts, health)
        : null;
  }

  /** On the loop only: the catalog that it goes by. */
  public @Nullable Catalog catalog() {
    return parts.feed().catalog();
  }

  /** That of the served history, unless no catalog of that one was ever in reach. */
  public TablePolicy policy() {
    return lastOwnCatalog().map(Catalog::policy).orElse(TablePolicy.DEFAULT);
  }

  /** Those of the same cluster, which a backup from here must name. */
  public List<String> features() {
    return lastOwnCatalog().map(Catalog::features).orElse(List.of());
  }

  private Optional<Catalog> lastOwnCatalog() {
    return Optional.ofNullable(ownCatalog).or(() -> Optional.ofNullable(catalog()));
  }

  /** The name of its primary parent; null when it has none. */
  public @Nullable String upstream() {
    return standing.facts().upstream();
  }

  public long rows() {
    return standing.rows();
  }

  public Counts counts() {
    return standing.facts().counts();
  }

  /** For views; the other methods of the table belong to the loop. */
  public Table table() {
    return table;
  }

  /** Pins the served state. Fails unless the table is loaded and believed right. */
  public CompletableFuture<Scan> scan() {
    return ifSound(table::scan, scan -> scan);
  }

  /** As {@link #scan}, with the state's place in history. */
  public CompletableFuture<ExactState> capture() {
    return ifSound(parts.served()::capture, ExactState::scan);
  }

  /** Once its loop has ended: as {@link #capture}, of the state at which it stopped. */
  public ExactState captureStopped() {
    if (!table.loaded() || parts.state().diverged()) {
      throw new NotReadyException("the table stopped in a state that cannot be scanned");
    }
    return parts.served().captureStopped();
  }

  private <T> CompletableFuture<T> ifSound(Supplier<T> pin, Function<T, Scan> scanOf) {
    return ScanRequest.of(
        () -> {
          if (!sound()) {
            String reason = "the table cannot be read: " + health().reason();
            throw parts.state().diverged()
                ? new DivergedException(reason)
                : new NotReadyException(reason);
          }
          return pin.get();
        },
        scanOf,
        parts.env().loop());
  }

  /** On the loop only: gives it other versions to hold. */
  void aim(Target newTarget) {
    target = newTarget;
    wake();
  }

  /** On the loop only: see {@link OriginReplica#stopAt}. */
  void stopAt(long position) {
    stopAt = position;
    onNews();
  }

  ReplicaParts parts() {
    return parts;
  }

  Planner planner() {
    return planner;
  }

  /** On the loop only: whether it is loaded and believed right. */
  boolean sound() {
    return parts.state() instanceof TableState.CatchingUp || parts.state().answers();
  }

  /** Gives the disk a last chance to note what is served, as the process may be about to end. */
  CompletableFuture<Void> noteServed() {
    return CompletableFuture.supplyAsync(keeper.lastServed()::saveIfMissed, parts.env().loop())
        .thenCompose(saved -> saved);
  }

  /** Stops, and closes the table. */
  public CompletableFuture<Void> close() {
    return CompletableFuture.runAsync(
        () -> {
          stop("closed");
          standing.close();
          table.close();
        },
        parts.env().loop());
  }
}
