package io.tidemark.replica;

import io.tidemark.bulk.Bulk;
import io.tidemark.core.Catalog;
import io.tidemark.core.EpochHistory;
import io.tidemark.core.Failures;
import io.tidemark.core.Features;
import io.tidemark.core.Groups;
import io.tidemark.core.Health;
import io.tidemark.core.Problem;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.io.Disk;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.VersionChain;
import io.tidemark.replica.Checkpoint.Foreign;
import io.tidemark.replica.Checkpoint.OnDisk;
import io.tidemark.replica.Checkpoint.Placed;
import io.tidemark.replica.Checkpoint.Unplaced;
import io.tidemark.replica.CheckpointFile.Saved;
import io.tidemark.store.Table;
import io.tidemark.store.ViewExpiredException;
import io.tidemark.store.file.LeftState;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a subscriber's disk ready for a restart.
 *
 * <p>A {@link Checkpoint} is the snapshot or chain that was downloaded, or an image that is written
 * here when the {@link CheckpointSchedule} says. The {@link CheckpointFile} is written only after
 * the chunks are durable, so data and position become durable together.
 */
final class Checkpoints implements Keeper {
  private static final Logger log = LoggerFactory.getLogger(Checkpoints.class);

  private static final String NO_ROOM =
      "giving up the checkpoint before the next is whole, as the disk has no room for both";

  /** What it is doing with the disk. Only from {@code IDLE} does it start anything. */
  private enum Activity {
    READING,
    IDLE,
    WRITING,
    /** The same, of one that could wait. */
    WRITING_AT_LEISURE,
    /** That has been told to stop. */
    GIVING_WAY
  }

  private final ReplicaParts parts;
  private final Table table;
  private final Disk disk;
  private final CheckpointFile file;
  private final CheckpointSchedule schedule;
  private final LongConsumer keepLogAfter;
  private final Supplier<CompletableFuture<Void>> syncLog;
  private final ServedFile lastServed;
  private final LogGap gap;
  private final FreeSpaceWatch room;

  /**
   * What the catalog names. Whatever of that is on the disk, fetched by this process or an earlier
   * one, stays for peers and for restarts.
   */
  private final Set<ChunkId> offered = new HashSet<>();

  private Set<ChunkId> retained = Set.of();

  /** Of the last checkpoint that it has written itself, so far. */
  private volatile long writtenBytes;

  /** While the disk runs short, it keeps no snapshot only for peers or for a rollback. */
  private boolean frugal;

  /** What was last fetched, unless it has become the checkpoint. */
  private List<ChunkId> unkept = List.of();

  /** A download that the disk has room for only while no checkpoint is written beside it. */
  private List<ChunkId> yieldedTo = List.of();

  private long neededLogAfter = Long.MAX_VALUE;
  private volatile Activity activity = Activity.READING;
  private Checkpoint checkpoint = new Checkpoint.None();
  private @Nullable FormerCheckpoint former;
  private Optional<Saved> found = Optional.empty();

  /**
   * What an earlier process left with chunks outside this one's slice. None is kept without need.
   */
  private Set<ChunkId> strays = Set.of();

  private Fetch lastFetch =
      new Fetch(
          () -> 0, () -> false, () -> false, CompletableFuture.completedFuture(null), List.of());

  /** A step's download, and the steps since the checkpoint before that one was noted. */
  private record Fetch(
      LongSupplier arrivedBytes,
      BooleanSupplier isImage,
      BooleanSupplier isPartial,
      CompletableFuture<Void> stored,
      List<Step> stepsBefore) {}

  private long seenLogAfter;

  /** A table at this position is written only as the way back from a try at a snapshot. */
  private long strandedAt = Health.NONE;

  /** Until when a slow disk may keep a host that was widened from starting. */
  private long newGroupsDueNanos = Long.MIN_VALUE;

  private String problem = "";

  Checkpoints(
      ReplicaParts parts,
      Disk disk,
      LongConsumer keepLogAfter,
      Supplier<CompletableFuture<Void>> syncLog) {
    this.parts = parts;
    this.table = parts.table();
    this.disk = disk;
    this.file = new CheckpointFile(disk);
    this.schedule = new CheckpointSchedule(parts);
    this.syncLog = syncLog;
    this.keepLogAfter = keepLogAfter;
    this.gap = new LogGap(parts);
    this.room = new FreeSpaceWatch(parts, disk);
    this.lastServed = new ServedFile(parts, disk, syncLog, this::dropAfter);
  }

  @Override
  public CompletableFuture<Optional<Step>> find() {
    return parts
        .env()
        .offload(file::load)
        .exceptionally(error -> {
          log.warn("ignoring the checkpoint: {}", error.getMessage());
          return Optional.empty();
        })
        .thenCombine(
            lastServed.load().thenCompose(_ -> findStrays()),
            (saved, _) -> {
              found = saved;
              // A first snapshot is noted before it is durable, and so before it is the checkpoint.
              Optional<Step> first =
                  lastServed.steps().stream()
                      .filter(Step::whole)
                      .map(step -> Step.checkpoint(step.manifests()).committedIn(step.commit()))
                      .findFirst();
              Optional<Step> kept = saved.map(Saved::step).or(() -> first);
              checkpoint = kept.<Checkpoint>map(Unplaced::new).orElse(new Checkpoint.None());
              activity = Activity.IDLE;
              return kept;
            });
  }

  static boolean hasPassed(Disk disk, LeftState left) {
    try {
      Resumption note = Resumption.of(left);
      return note != null
          && new CheckpointFile(disk)
              .load()
              .filter(saved -> saved.isOf(note.logId(), note.history()))
              .filter(
                  saved -> saved.version() > left.version() || saved.position() > left.position())
              .isPresent();
    } catch (IOException | MalformedException _) {
      return false;
    }
  }

  private CompletableFuture<Void> findStrays() {
    Groups held = table.groups();
    return held.isAll()
        ? CompletableFuture.completedFuture(null)
        : parts
            .env()
            .offload(() -> Bulk.tablesBeyond(held, disk.folder(Subscription.CHUNKS)))
            .exceptionally(error -> {
              log.warn("could not look for chunks of other slices: {}", error.getMessage());
              return Set.of();
            })
            .thenAccept(found -> strays = found);
  }

  @Override
  public LastServed lastServed() {
    return lastServed;
  }

  private boolean idle() {
    return activity == Activity.IDLE;
  }

  private boolean isWriting() {
    return activity == Activity.WRITING || activity == Activity.WRITING_AT_LEISURE;
  }

  private boolean hasAllGroups() {
    return checkpoint.groups().hasAll(table.groups());
  }

  @Override
  public @Nullable VersionChain checkpointOf(long version) {
    return checkpoint instanceof Placed placed && placed.version() == version && hasAllGroups()
        ? Step.onDisk(placed.manifests(), placed.position())
        : null;
  }

  /** One that is being written may fail, and the log since the last is then let go. */
  @Override
  public @Nullable VersionChain checkpointOfTable() {
    VersionChain kept = checkpointOf(table.version());
    return kept != null
            && idle()
            && parts.feed().heldThrough(checkpoint.position()) >= table.position()
        ? kept
        : null;
  }

  @Override
  public boolean reaches(long version) {
    return idle() && (stepsLeadTo(version) || (former != null && former.leadsTo() == version));
  }

  /** A rollback takes the steps that it undoes out of the note. */
  private boolean stepsLeadTo(long version) {
    long reached = checkpoint.version();
    for (Step step : lastServed.steps()) {
      if (step.version() <= version && (step.whole() || step.transfer().base() == reached)) {
        reached = step.version();
      }
    }
    return reached == version;
  }

  @Override
  public boolean isSavingNewGroups() {
    return !hasAllGroups() && problem.isEmpty() && parts.env().clock().nanos() < newGroupsDueNanos;
  }

  @Override
  public boolean checkpointSoon() {
    // Only another try shows whether a disk that failed works again.
    strandedAt = Health.NONE;
    if (idle() && problem.isEmpty()) {
      schedule.outdatedNow();
    }
    return !idle()
        || (problem.isEmpty() && yieldedTo.isEmpty() && !parts.state().diverged() && !mustStay());
  }

  @Override
  public void makeRoomFor(Step step) {
    if (idle() && isReplaceable()) {
      yieldedTo = step.manifests();
      afterFailure();
    }
  }

  @Override
  public boolean isMakingRoom() {
    return !yieldedTo.isEmpty();
  }

  @Override
  public void alsoKeepLogAfter(long position) {
    neededLogAfter = position;
  }

  @Override
  public void fetching(ChainDownload download) {
    lastFetch =
        new Fetch(
            download::arrivedBytes,
            () -> download.isImage(0),
            download::isPartial,
            download.stored(),
            lastServed.steps());
    unkept = download.ids();
    room.restart();
    retain();
  }

  @Override
  public void switched(Step step, Staging.Switched end) {
    Fetch fetch = lastFetch;
    strandedAt = Health.NONE;
    yieldedTo = List.of();
    long bytesAt = parts.served().appliedBytes() - end.logBytes();
    if (step.kind() == Step.Kind.CHECKPOINT) {
      schedule.settle();
      schedule.kept(!fetch.isImage.getAsBoolean());
      checkpoint = new Placed(step, table.version(), end.loadedAt(), bytesAt);
      unkept = List.of();
      keepLogFor(end.loadedAt());
      return;
    }
    if (step.kind() == Step.Kind.DELTA) {
      schedule.outdatedAtLeisure();
    } else {
      schedule.outdated();
    }
    boolean partial = step.kind() == Step.Kind.SNAPSHOT && fetch.isPartial.getAsBoolean();
    boolean widened = step.kind() == Step.Kind.REPAIR && !hasAllGroups();
    // A restart cannot get from a checkpoint of the undone version to this one.
    boolean beyondReach = step.kind() == Step.Kind.ROLLBACK && !reaches(step.transfer().base());
    if (partial || widened || beyondReach || schedule.isUrgent()) {
      schedule.urgent();
    }
    newGroupsDueNanos = widened ? schedule.deadlineNanos() : newGroupsDueNanos;
    if (step.kind() == Step.Kind.SNAPSHOT && !partial && idle() && holdsLogWithin(step.asChain())) {
      former = asFormer(fetch.stepsBefore);
      CompletableFuture<Void> durable =
          step.deltas().isEmpty()
              ? fetch.stored
              : CompletableFuture.allOf(fetch.stored, syncLog.get());
      schedule.kept(!fetch.isImage.getAsBoolean());
      keep(durable.thenApply(_ -> step.manifests()), end.loadedAt(), bytesAt, () -> {});
    } else if (step.kind() == Step.Kind.ROLLBACK
        && idle()
        && former != null
        && former.leadsTo() == step.transfer().base()) {
      reinstate(former);
    }
  }

  /** The checkpoint that is about to be replaced, if it leads to the version that is kept. */
  private @Nullable FormerCheckpoint asFormer(List<Step> stepsBefore) {
    if (!(checkpoint instanceof Placed placed) || !hasAllGroups()) {
      return null;
    }
    var replaced =
        new FormerCheckpoint(
            placed,
            stepsBefore.stream().filter(step -> step.version() > placed.version()).toList());
    return isWorthKeeping(replaced) && replaced.isUnbroken() ? replaced : null;
  }

  private boolean isWorthKeeping(FormerCheckpoint replaced) {
    Catalog catalog = parts.feed().catalog();
    return catalog != null
        && !frugal
        && problem.isEmpty()
        && !parts.served().foreign()
        && replaced.leadsTo() == parts.previous().version()
        && replaced.mayStay(catalog, table.version())
        && parts.feed().heldThrough(replaced.logAfter()) >= checkpoint.position()
        && !gap.exists()
        && parts.served().appliedBytes() - replaced.checkpoint().appliedBytes()
            <= schedule.mostLogBytes();
  }

  private void reinstate(FormerCheckpoint replaced) {
    lastServed.restore(replaced.steps());
    Placed placed = replaced.checkpoint();
    Saved saved =
        saved(
            placed.manifests(),
            placed.step().commit(),
            parts.served().logId(),
            placed.version(),
            placed.position());
    schedule.kept(false);
    keep(CompletableFuture.completedFuture(saved), placed.appliedBytes(), () -> {});
    schedule.outdatedAtLeisure();
  }

  /** A checkpoint that the log alone does not carry to the table is replaced, as after a delta. */
  @Override
  public void resumed() {
    Served served = parts.served();
    Saved saved = found.orElse(null);
    if (saved != null && saved.isOf(served.logId(), served.history())) {
      long bytesAt = -served.logBytes(saved.position(), table.position());
      checkpoint = new Placed(saved.step(), saved.version(), saved.position(), bytesAt);
      schedule.kept(false);
      keepLogFor(saved.position());
    } else if (saved != null && saved.logId() != null) {
      checkpoint = new Foreign(saved.step());
    }
    if (checkpoint instanceof Checkpoint.None) {
      schedule.outdated();
    } else if (checkpointOf(table.version()) == null
        || parts.feed().heldThrough(checkpoint.position()) < parts.feed().restoredHead()) {
      schedule.outdatedAtLeisure();
    } else {
      schedule.settle();
    }
  }

  private boolean holdsLogWithin(VersionChain chain) {
    return chain.deltas().isEmpty()
        || parts.feed().heldThrough(chain.snapshot().position()) >= chain.last().position();
  }

  /**
   * Gives up the checkpoint, as once an adopted snapshot has been noted. A restart then starts from
   * that snapshot.
   */
  private CompletableFuture<Void> dropAfter(CompletableFuture<Void> noted) {
    int adopted = file.endEra();
    checkpoint = checkpoint instanceof OnDisk kept ? new Unplaced(kept.step()) : checkpoint;
    schedule.outdated();
    return noted
        .handleAsync((_, _) -> adopted, parts.env().loop())
        .thenCompose(_ ->
            parts
                .env()
                .offload(() -> {
                  file.deleteIfBefore(adopted);
                  return null;
                }));
  }

  @Override
  public void housekeep() {
    if (activity == Activity.WRITING_AT_LEISURE && parts.budget().isRacing()) {
      activity = Activity.GIVING_WAY;
    }
    if (!isWriting() && lastFetch.stored.isDone()) {
      frugal = room.isCrowded();
    } else if (room.runsShort(writtenBytes + lastFetch.arrivedBytes.getAsLong())) {
      makeRoom();
    }
    if (!idle()) {
      return;
    }
    if (former != null && (!isWorthKeeping(former) || due())) {
      former = null;
      if (checkpoint instanceof Placed && problem.isEmpty()) {
        keepLogFor(checkpoint.position());
      }
    }
    retain();
    expire();
    gap.review(checkpoint.position());
    if (parts.served().logId() != null && due()) {
      write();
    }
  }

  /**
   * The checkpoint itself goes only for its successor, and while the origins could replace it. A
   * restart before that is durable finds its chunks missing, and downloads the table.
   */
  private void makeRoom() {
    frugal = true;
    former = null;
    if (isWriting() && checkpoint instanceof Placed && isReplaceable()) {
      log.info(NO_ROOM);
      checkpoint = new Checkpoint.None();
      // A restart could not take the steps since.
      lastServed.checkpointed(Objects.requireNonNull(parts.served().logId()), Long.MAX_VALUE);
      activity = Activity.WRITING;
    }
    retain();
  }

  /** The log goes at each failure, and all else once that has not helped a disk that is small. */
  private void afterFailure() {
    room.failed();
    if (room.isCrowded()) {
      frugal = true;
      former = null;
    }
    if (room.staysCrowded() && isReplaceable()) {
      log.info(NO_ROOM);
      giveUp(Objects.requireNonNull(parts.feed().catalog()));
      unkept = yieldedTo;
    }
    keepLogAfter.accept(table.position());
    retain();
  }

  private boolean isReplaceable() {
    return parts.hearsOrigins()
        && parts.served().moving()
        && !parts.served().foreign()
        && !parts.state().readers().warned();
  }

  private void write() {
    // Until then the host may go back to release 0.4.1, which reads no image.
    Catalog catalog = parts.feed().catalog();
    boolean asImage = catalog != null && catalog.features().contains(Features.RELEASE_5);
    boolean couldWait = schedule.couldWait() && checkpoint instanceof Placed && !gap.exists();
    writtenBytes = 0;
    room.restart();
    var writer = parts.chunks().write();
    var state = parts.served().capture();
    var written =
        SnapshotWriter.checkpoint(
            parts.budget().paced(parts.env()),
            state,
            table.groups(),
            asImage,
            writer,
            schedule.cores(),
            bytes -> {
              writtenBytes = bytes;
              return activity != Activity.GIVING_WAY;
            });
    var _ =
        written.thenAcceptAsync(
            image -> parts.served().costs().stored(state.scan().rowBytes(), image.bytes()),
            parts.env().loop());
    schedule.kept(!asImage);
    keep(
        written.thenApply(image -> List.of(image.manifest())),
        table.position(),
        parts.served().appliedBytes(),
        writer::close);
    activity = couldWait ? Activity.WRITING_AT_LEISURE : activity;
  }

  /** Keeps nothing older than the origins' log, so that erased rows leave this disk with it. */
  private void expire() {
    Catalog catalog = parts.feed().catalog();
    if (catalog != null
        && !table.loaded()
        && checkpoint instanceof Checkpoint.None
        && catalog.logAfter() != seenLogAfter) {
      seenLogAfter = catalog.logAfter();
      keepLogAfter.accept(seenLogAfter);
    }
    if (catalog == null || !catalog.logId().equals(parts.served().logId())) {
      return;
    }
    if (!catalog.manifests().containsAll(yieldedTo)) {
      yieldedTo = List.of();
    }
    if (checkpoint.position() < catalog.logAfter()
        && (hasDroppedUndoneRows(catalog) || outlastsAnErasure(catalog))) {
      giveUp(catalog);
    }
    if (!(checkpoint instanceof Placed placed)) {
      return;
    }
    if (placed.position() < catalog.logAfter() && catalog.logAfter() <= table.position()) {
      schedule.outdatedAtLeisure();
    }
    if (catalog.logAfter() != seenLogAfter) {
      seenLogAfter = catalog.logAfter();
      keepLogFor(placed.position());
    }
  }

  /** Such a host can write no newer checkpoint, and will not go back to this one. */
  private boolean hasDroppedUndoneRows(Catalog catalog) {
    return parts.state().emptied()
        && !lastServed.hasServed()
        && !parts.served().foreign()
        && catalog.state(table.version()).undone();
  }

  /**
   * Whether the disk has rows whose erasure is due, and no checkpoint is coming to replace them.
   */
  private boolean outlastsAnErasure(Catalog catalog) {
    long erasedThrough = catalog.policy().erasedThrough();
    boolean holdsThem =
        checkpoint instanceof Placed
            ? checkpoint.position() < erasedThrough
            : checkpoint instanceof Checkpoint.None
                && erasedThrough > 0
                && catalog.logAfter() != seenLogAfter;
    return holdsThem && !(problem.isEmpty() && yieldedTo.isEmpty()) && isReplaceable();
  }

  private void giveUp(Catalog catalog) {
    seenLogAfter = catalog.logAfter();
    if (checkpoint instanceof OnDisk) {
      checkpoint = new Checkpoint.None();
      var _ = dropAfter(CompletableFuture.completedFuture(null));
    }
    lastServed.checkpointed(catalog.logId(), Long.MAX_VALUE);
    keepLogAfter.accept(catalog.logAfter());
  }

  private boolean due() {
    if (parts.state().diverged()
        || table.position() == strandedAt
        || !yieldedTo.isEmpty()
        || !schedule.mayStart()
        || mustStay()) {
      return false;
    }
    return gap.exists()
        || (!parts.served().foreign() && checkpoint.manifests().stream().anyMatch(strays::contains))
        || schedule.hasOutgrown(checkpoint);
  }

  /** It may be the last copy of its history, or the last from which a backup can be made. */
  private boolean mustStay() {
    return parts.served().foreign()
        && (checkpoint instanceof Foreign
            || (checkpoint instanceof Placed && !parts.served().hasLevelCursors()));
  }

  /** No checkpoint can shorten log that was never applied, and the parents still have it. */
  @Override
  public void stuck() {
    parts.feed().shedLogAfter(table.position(), schedule.mostLogBytes());
  }

  /** No log leads on from such a table, and it holds the rows that were erased since. */
  @Override
  public boolean stranded(Catalog catalog) {
    boolean stranded =
        idle()
            && !parts.served().foreign()
            && catalog.logId().equals(parts.served().logId())
            && table.position() < catalog.logAfter();
    if (stranded) {
      strandedAt = table.position();
      former = null;
      giveUp(catalog);
    }
    return stranded;
  }

  /** Makes these links the checkpoint once they are durable. */
  private void keep(
      CompletableFuture<List<ChunkId>> durable, long at, long bytesAt, Runnable finished) {
    UUID logId = Objects.requireNonNull(parts.served().logId());
    long version = table.version();
    EpochHistory commit = parts.served().commit();
    keep(durable.thenApply(links -> saved(links, commit, logId, version, at)), bytesAt, finished);
  }

  private Saved saved(
      List<ChunkId> links, EpochHistory commit, @Nullable UUID logId, long version, long position) {
    return new Saved(
        Step.checkpoint(links, table.groups()).committedIn(commit), logId, version, position);
  }

  private void keep(CompletableFuture<Saved> durable, long bytesAt, Runnable finished) {
    int begunIn = file.era();
    checkpoint = checkpoint instanceof Foreign(Step step) ? new Unplaced(step) : checkpoint;
    activity = Activity.WRITING;
    retain();
    durable
        .thenCompose(saved -> parts.env().offload(() -> file.save(saved, begunIn)))
        .whenCompleteAsync(
            (saved, error) -> {
              boolean gaveWay = activity == Activity.GIVING_WAY;
              activity = Activity.IDLE;
              if (begunIn != file.era()) {
                log.debug("dropped a checkpoint of the former history");
              } else if (error == null) {
                onDurable(saved, bytesAt);
              } else if (!gaveWay) {
                onFailure(error);
              }
              parts.env().workers().execute(finished);
            },
            parts.env().loop());
  }

  /**
   * A try at a version that does not fit ends the checkpoint's scan, and so does the drain after
   * it. The last checkpoint and its log are then the way back, and the disk is not at fault.
   */
  private void onFailure(Throwable error) {
    boolean keepsLog =
        Failures.cause(error) instanceof ViewExpiredException
            && (problem.isEmpty() || parts.state().readers().warned());
    problem = "could not write a checkpoint: " + Failures.describe(error);
    schedule.outdated();
    if (!keepsLog) {
      afterFailure();
    }
  }

  private void onDurable(Saved saved, long bytesAt) {
    checkpoint = new Placed(saved.step(), saved.version(), saved.position(), bytesAt);
    unkept = unkept.equals(saved.step().manifests()) ? List.of() : unkept;
    problem = "";
    room.succeeded();
    gap.review(saved.position());
    lastServed.checkpointed(Objects.requireNonNull(saved.logId()), saved.version());
    retain();
    keepLogFor(saved.position());
  }

  /** A delta that was or will be taken after the checkpoint needs the log from its own position. */
  private void keepLogFor(long checkpointAt) {
    Catalog catalog = parts.feed().catalog();
    Stream<Catalog.Transfer> coming =
        Stream.ofNullable(catalog)
            .flatMap(known -> known.versions().stream())
            .flatMap(version -> version.deltas().stream())
            .filter(delta -> delta.base() == table.version());
    keepLogAfter.accept(
        Stream.concat(coming, lastServed.steps().stream().map(Step::transfer))
            .mapToLong(Catalog.Transfer::position)
            .reduce(
                Math.min(
                    Math.min(checkpointAt, neededLogAfter),
                    former == null ? Long.MAX_VALUE : former.logAfter()),
                Math::min));
  }

  private void retain() {
    Catalog catalog = parts.feed().catalog();
    if (catalog == null) {
      return;
    }
    // A download that is becoming the checkpoint may have left the catalog.
    if (idle()) {
      offered.clear();
    }
    offered.addAll(catalog.manifests());
    var wanted = new HashSet<>(offered);
    if (frugal) {
      wanted.retainAll(unkept);
    }
    if (idle()) {
      wanted.removeAll(strays);
    }
    lastServed.steps().forEach(step -> wanted.addAll(step.manifests()));
    wanted.addAll(checkpoint.manifests());
    if (former != null) {
      wanted.addAll(former.checkpoint().manifests());
      former.steps().forEach(step -> wanted.addAll(step.manifests()));
    }
    if (!wanted.equals(retained)) {
      retained = Set.copyOf(wanted);
      parts.chunks().retain("replica", retained);
    }
  }

  @Override
  public List<Problem> problems() {
    return Problem.Kind.DISK.of(
        Stream.of(problem, lastServed.unsaved(), gap.problem())
            .filter(words -> !words.isEmpty())
            .findFirst()
            .orElse(""));
  }
}
