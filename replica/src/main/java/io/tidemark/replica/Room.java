package io.tidemark.replica;

import io.tidemark.core.Catalog;
import io.tidemark.core.Groups;
import io.tidemark.core.digest.ShardDigests;
import io.tidemark.core.version.Footprint;
import io.tidemark.core.version.Manifest;
import io.tidemark.store.Stage;
import io.tidemark.store.Table;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds room for one snapshot: beside the table if it fits there, and otherwise in its place.
 *
 * <p>The served rows are then dropped after a {@link Drain}, and reads are refused until it is
 * loaded. They stay until the disk has the snapshot and its log. A host with a review goes that way
 * only if its table can never catch up: it has filled the memory cap, has lost its log, or has
 * rotted whole. If the host may yet veto the snapshot, is its canary, or it may not fit, the rows
 * are dropped only once there is a {@link FallbackCheckpoint}.
 */
final class Room {
  private static final Logger log = LoggerFactory.getLogger(Room.class);

  static final String NO_WAY_BACK =
      "under the memory cap it can be tried only in place of the table, which its disk cannot keep"
          + " meanwhile";

  /** What is still full this long after views have let go of their memory stays full. */
  private static final Duration STUCK = Duration.ofSeconds(2);

  /** Whether staging may start. */
  enum Answer {
    GO,
    WAIT,
    TOO_LARGE,
    NO_WAY_BACK
  }

  /** From where the dropped table must be sure to come back. */
  private enum WayBack {
    NOT_NEEDED,
    DISK_OR_ORIGINS,
    DISK
  }

  private final ReplicaParts parts;
  private final Table table;
  private final Step step;
  private final ChainDownload download;
  private final FallbackCheckpoint fallback;
  private final Outcomes outcomes;
  private final Drain drain;
  private final Growth growth = new Growth();
  private @Nullable CompletableFuture<Void> settled;
  private @Nullable CompletableFuture<ShardDigests> atHead;
  private @Nullable LogAhead logAhead;
  private long stuckAt;
  private boolean stored;
  private boolean holding;
  private boolean draining;

  /** The chunks of a try that may well not fit; 0 for any other. */
  private long triedChunks;

  Room(
      ReplicaParts parts,
      Step step,
      ChainDownload download,
      FallbackCheckpoint fallback,
      Outcomes outcomes,
      Drain drain) {
    this.step = step;
    this.fallback = fallback;
    this.parts = parts;
    this.table = parts.table();
    this.download = download;
    this.outcomes = outcomes;
    this.drain = drain;
  }

  /**
   * Is asked once the manifest has come. Has the replica woken when the answer may have changed.
   *
   * @param sameHistory false for a first table, or one of another history
   * @param due whether it is this version's turn to be served
   */
  Answer makeFor(boolean sameHistory, boolean due, Admission admission) {
    Manifest manifest = download.forecast();
    draining = false;
    Answer answer = sameHistory ? find(manifest, due, admission) : findForAdoption(manifest);
    if (!draining) {
      drain.end();
    }
    return answer == Answer.GO && sameHistory ? startBeside(manifest) : answer;
  }

  /** A host of many tables loads only a few at a time. Nobody is woken when that changes. */
  boolean awaitsOtherTables() {
    return !table.loaded()
        && !parts.budget().account().startFirstLoad(this, parts.env().clock().nanos());
  }

  private Answer find(Manifest manifest, boolean due, Admission admission) {
    boolean serving = parts.state().hasReaders();
    boolean failedBeside = outcomes.failedBeside(step);
    if (failedBeside
        && due
        && (parts.damage().covers(table.groups()) || parts.damage().lacksGroups())) {
      empty(); // It answers no read as it is.
      return Answer.WAIT;
    }
    if (due && !parts.state().admitted() && !admission.admitsTable()) {
      return serving && !failedBeside ? Answer.GO : inPlaceOfUnservable(manifest, failedBeside);
    }
    boolean worthTrying = fallback.worthTrying(step.manifests(), manifest);
    if (due && hasLostItsLog() && (!serving || worthTrying)) {
      WayBack back = serving && mayFail(manifest) ? WayBack.DISK : WayBack.NOT_NEEDED;
      return failedBeside ? drainAndEmpty(false, back) : Answer.GO;
    }
    boolean full = parts.served().block() == Served.Block.MEMORY_FULL;
    boolean givesWay =
        failedBeside && worthTrying && drain.isAllowed() && step.version() != table.version();
    if (!(full || givesWay) || table.hasRoomBeside(manifest)) {
      return Answer.GO;
    }
    if (!givesWay && !(worthTrying && table.hasRoomInstead(manifest))) {
      return Answer.TOO_LARGE;
    }
    // The estimate does not know which rows the two tables share. Only a try shows that.
    if (!failedBeside) {
      return Answer.GO;
    }
    if (!due) {
      return Answer.WAIT;
    }
    if (full && !givesWay && table.isHeldByViews()) {
      settled = null;
      return Answer.WAIT;
    }
    boolean replays = serving && step.transfer().position() < table.position();
    Answer fits = replays ? fitsAtHead() : Answer.GO;
    return fits != Answer.GO ? fits : drainAndEmpty(givesWay, wayBack(manifest, serving || !full));
  }

  private WayBack wayBack(Manifest manifest, boolean worthKeeping) {
    if (mayFail(manifest)) {
      return worthKeeping ? WayBack.DISK : WayBack.NOT_NEEDED;
    }
    return isCanary() ? WayBack.DISK_OR_ORIGINS : WayBack.NOT_NEEDED;
  }

  /** A host that may veto the table keeps its rows, as for any refresh. */
  private Answer findForAdoption(Manifest manifest) {
    return table.loaded()
            && outcomes.failedBeside(step)
            && !parts.observer().reviews()
            && fallback.worthTrying(step.manifests(), manifest)
        ? drainAndEmpty(true, table.hasRoomInstead(manifest) ? WayBack.NOT_NEEDED : WayBack.DISK)
        : Answer.GO;
  }

  /**
   * The log since a snapshot may have made its version too large, which only the origins know. If
   * none answers, a try will show it.
   */
  private Answer fitsAtHead() {
    if (atHead == null) {
      atHead = parts.feed().shardDigests(step.version());
      atHead.whenCompleteAsync((_, _) -> parts.wake().run(), parts.env().loop());
    }
    if (atHead.state() != CompletableFuture.State.SUCCESS) {
      return atHead.isDone() ? Answer.GO : Answer.WAIT;
    }
    Groups held = table.groups();
    ShardDigests now = atHead.resultNow();
    return table.mayHaveRoomInstead(
            download.snapshot(), held.shareOf(now.rows()), held.shareOf(now.rowBytes()))
        ? Answer.GO
        : Answer.TOO_LARGE;
  }

  /** Two tables that each staged half of a version would both have to drain. */
  private Answer startBeside(Manifest manifest) {
    StagingAccount account = parts.budget().account();
    long leftBytes = table.memoryCapBytes() - table.memoryBytes();
    if (!account.takeTurn(
        this, Footprint.memoryBytes(manifest), leftBytes, parts.env().clock().nanos())) {
      return Answer.WAIT;
    }
    // Other tables give up what they can spare only once the cap has refused one.
    boolean doubtful = drain.isAllowed() && !account.isShared() && !table.hasRoomBeside(manifest);
    triedChunks =
        doubtful && !outcomes.failedBeside(step)
            ? manifest.chunks().stream().filter(chunk -> chunk.rawBytes() > 0).count()
            : 0;
    return Answer.GO;
  }

  /**
   * Is told of a stage that is loading. Tells whether the rest is sure not to fit. Scans give up
   * what they keep only once the cap is reached, so beside one only the whole try is sure.
   */
  boolean willOverflow(int chunksStaged) {
    parts.budget().account().renewTurn(this, parts.env().clock().nanos());
    return triedChunks > 0
        && !table.isScanned()
        && growth.willPass(
            table.memoryCapBytes(), table.memoryBytes(), (double) chunksStaged / triedChunks);
  }

  /**
   * Opens the stage of a repair, or gives null while it must wait. One that did not fit beside the
   * damaged shards takes their place, as they answer no read anyway. The table stands still
   * meanwhile.
   */
  @Nullable Stage stageRepair(long position) {
    if (!outcomes.failedBeside(step) || !parts.damage().digestsHold()) {
      return table.stage(table.version(), position);
    }
    if (download.progress() < 1) {
      return null;
    }
    holding = true;
    parts.served().holdAt(table.position());
    return table.stageInPlaceOf(step.shards(), position);
  }

  /** Whether the table stands still for a repair, and so will meet no further agreed digest. */
  boolean holdsTable() {
    return holding;
  }

  /** The step has ended. */
  void close() {
    parts.budget().account().endTurn(this);
    drain.end();
    fallback.keeper().alsoKeepLogAfter(Long.MAX_VALUE);
    if (holding) {
      holding = false;
      parts.served().holdAt(Long.MAX_VALUE);
    }
  }

  /**
   * The host will not start on these rows, which need only show whether the origins have the disk's
   * log. Attached readers may have them still.
   */
  private Answer inPlaceOfUnservable(Manifest manifest, boolean failedBeside) {
    if (!failedBeside && table.hasRoomBeside(manifest)) {
      return Answer.GO;
    }
    if (parts.served().replayingOwnLog()) {
      return Answer.WAIT;
    } else if (parts.state().hasReaders()) {
      return drainAndEmpty(parts.served().moving(), WayBack.NOT_NEEDED);
    }
    empty();
    return Answer.WAIT;
  }

  /** Whether the snapshot may not fit, or a veto of it may cost a sound table. */
  private boolean mayFail(Manifest manifest) {
    boolean unseen = parts.observer().reviews() && step.version() != table.version();
    return !table.hasRoomInstead(manifest) || (unseen && !parts.state().diverged());
  }

  private boolean hasLostItsLog() {
    Catalog catalog = parts.feed().catalog();
    return catalog != null && parts.served().logIsGone(catalog);
  }

  /** Whether no other host need have served the version yet. */
  private boolean isCanary() {
    Catalog catalog = parts.feed().catalog();
    Catalog.Rollout rollout = catalog == null ? null : catalog.rollout();
    return rollout != null && rollout.version() == step.version() && rollout.share() == 0;
  }

  /**
   * @param refreshes whether the table could go on as it is. If not, one that has applied changes
   *     meanwhile gets another wait
   */
  private Answer drainAndEmpty(boolean refreshes, WayBack wayBack) {
    boolean needsWayBack = wayBack != WayBack.NOT_NEEDED;
    if (settled == null || (settled.isDone() && !refreshes && table.position() != stuckAt)) {
      settled = settle();
    }
    FallbackCheckpoint.State back =
        needsWayBack ? fallback.prepare() : FallbackCheckpoint.State.OPEN;
    if (!settled.isDone()) {
      return Answer.WAIT;
    }
    if (back == FallbackCheckpoint.State.CLOSED
        && wayBack == WayBack.DISK_OR_ORIGINS
        && fallback.isOffered()) {
      back = FallbackCheckpoint.State.OPEN;
    }
    if (!stored && wayBack != WayBack.DISK && refreshes) {
      fallback.keeper().makeRoomFor(step);
    }
    // A disk that has failed to take the snapshot may not give the checkpoint back either.
    boolean moving = parts.served().moving();
    if (back == FallbackCheckpoint.State.CLOSED
        || (!stored && (needsWayBack || (refreshes && moving)))) {
      return Answer.NO_WAY_BACK;
    }
    if (!hasItsLog()) {
      return Answer.WAIT;
    }
    // A checkpoint that starts meanwhile only delays the drop, or a busy host would never get
    // there.
    draining = back == FallbackCheckpoint.State.OPEN || drain.request() != 0;
    if (draining && drain.isComplete() && back == FallbackCheckpoint.State.OPEN) {
      draining = false;
      empty();
    }
    return Answer.WAIT;
  }

  /** Positions say nothing across histories, and a table that nobody reads need not wait. */
  private boolean hasItsLog() {
    if (parts.served().foreign() || !parts.state().hasReaders()) {
      return true;
    }
    if (logAhead == null) {
      fallback.keeper().alsoKeepLogAfter(step.transfer().position());
      logAhead = new LogAhead(parts, step);
    }
    return logAhead.isDone();
  }

  /** Reads go on until the snapshot is on the disk, or the disk has failed to take it. */
  private CompletableFuture<Void> settle() {
    stuckAt = table.position();
    var due =
        download
            .stored()
            .handleAsync(
                (_, error) -> {
                  stored = error == null;
                  return STUCK;
                },
                parts.env().loop())
            .thenCompose(parts.env()::after);
    due.thenRun(parts.wake());
    return due;
  }

  private void empty() {
    log.info(
        "dropping the rows of version {} at position {}: the next table fits only in their place",
        table.version(),
        table.position());
    table.reserveRoomFor(download.forecast());
    drain.dropRows();
  }
}
