package io.tidemark.store;

import io.tidemark.core.io.Clock;
import io.tidemark.store.file.Floor;
import io.tidemark.store.file.SharedPath;
import io.tidemark.store.memory.Allocator;
import io.tidemark.store.memory.Allowance;
import io.tidemark.store.memory.Block;
import io.tidemark.store.memory.FileSlabs;
import io.tidemark.store.memory.Pins;
import io.tidemark.store.memory.PrivateSlabs;
import io.tidemark.store.memory.SlabSource;
import io.tidemark.store.memory.Space;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The writer's machinery, which a table and its stage share, and the memory cap over it. */
final class Engine {
  /** A stage leaves this share of the cap for the changes that keep arriving. */
  private static final int STAGE_HEADROOM_PERCENT = 5;

  /**
   * A stage asks for its room by estimate: a row in pages, or a new name, can take a little more.
   */
  private static final int SLACK_BYTES = 64 << 10;

  private static final int UNCHECKED_BYTES = 16 << 10;

  private static final int GARBAGE_SHARE = 16;
  private static final int MIN_GARBAGE_BYTES = 4 << 20;

  /** A scan that keeps under this share of the memory is in no stage's way. */
  private static final int SCANNED_SHARE = 64;

  /** Larger buffers are not kept between steps, as each of a node's tables would have its own. */
  private static final int KEPT_BUFFER_BYTES = 128 << 10;

  final TableSettings settings;
  final Allowance allowance;
  final Allocator allocator;
  final Pins pins = new Pins();
  final Dictionary dictionary = new Dictionary();
  final Clock clock;
  final ClockGaps pauses;
  final Prefetch prefetch;
  final Reclaimer reclaimer;
  final Renewal renewal;
  final ShardWriter shards;
  final Drafting drafting;
  final Upkeep upkeep;
  final @Nullable Sharing sharing;

  /** {@link #reclaim} may replace it. */
  RowWriter rows;

  /** The served history's. Another history brings its own. */
  volatile ViewClock viewClock;

  /** See {@link Table#setOfferedTime}. */
  volatile @Nullable ViewClock offeredClock;

  /** Shards in which a reader has met damage, for the writer to scrub at once. */
  final Set<Integer> suspects = ConcurrentHashMap.newKeySet();

  /** Whether shards refuse reads because their rows were dropped, and not for damage. */
  volatile boolean emptied;

  /** See {@link Stage#keepViews}. */
  boolean keepsViews;

  /** Whether the stage is of another version, beside which the served rows must go on changing. */
  boolean stageLeavesRoom;

  /**
   * What its collection is to free. The way from there to a simulated clock would keep it alive.
   */
  private final List<Allocator> unclosed = new CopyOnWriteArrayList<>();

  /** Whether the stage brings back rows that were dropped, and which may have filled the cap. */
  boolean stageRestores;

  /** The next stage waits for what was retired up to this step. Later garbage could never end. */
  long awaitedStep;

  /** The version that is being staged. */
  long stagedVersion;

  /** What a copy of the table would have taken when the stage opened. */
  long copyBytes;

  /** One that did not fit though scans gave way. They do not for its further tries. */
  private long oversizedVersion = -1;

  private final long viewLifetimeNanos;

  /** Its collection frees a table that was never closed. Views and scans hold the engine for it. */
  @SuppressWarnings("FieldCanBeLocal")
  private final Arena lifetime = Arena.ofAuto();

  /** Held for the spares too, which may not hold it. */
  @Nullable Executor helper;

  private final Deque<Lookahead.Tools> tools = new ConcurrentLinkedDeque<>();

  /** See {@link Table#shareCap}. */
  volatile long sharedBytes;

  volatile @Nullable Runnable freeShared;

  /** A bit for each group of shards that the table holds. */
  volatile long groups = -1;

  /** What a stage's {@link Replay} holds of the log. */
  long sortedLogBytes;

  private Runnable unlock = () -> {};
  private long fileBytes;
  private long uncheckedBytes;

  Engine(TableSettings settings, Clock clock) {
    this(settings, clock, null, new PrivateSlabs());
  }

  /** With a path, the slabs are those of its file. */
  Engine(TableSettings settings, Clock clock, @Nullable SharedPath path, SlabSource slabs) {
    this.settings = settings;
    viewLifetimeNanos = TimeUnit.NANOSECONDS.convert(settings.viewLifetime());
    allowance = new Allowance(settings, slabs instanceof FileSlabs own ? own.file : null, clock);
    allocator = new Allocator(slabs, allowance::capBytes);
    this.clock = clock;
    dictionary.mostTableBytes = settings.memoryCapBytes();
    pauses = new ClockGaps(clock);
    viewClock = new ViewClock(clock);
    prefetch = new Prefetch(allocator, dictionary);
    if (path != null && slabs instanceof FileSlabs shared) {
      shared.limitBy(allowance);
      var floor = new Floor(shared.file, clock, viewLifetimeNanos);
      reclaimer = new Reclaimer(allocator, pins, floor, clock);
      sharing = new Sharing(this, path, shared, floor, clock);
    } else {
      reclaimer = new Reclaimer(allocator, pins, null, clock);
      sharing = null;
    }
    renewal = new Renewal(allocator, reclaimer, dictionary);
    drafting = new Drafting(allocator, reclaimer, sharing);
    shards = new ShardWriter(allocator, drafting, reclaimer, renewal);
    rows = newRowWriter();
    upkeep = new Upkeep(this);
    unclosed.add(allocator);
    List<Allocator> memory = unclosed;
    MemorySegment.NULL.reinterpret(lifetime, _ -> memory.forEach(Allocator::close));
  }

  private RowWriter newRowWriter() {
    return new RowWriter(shards, drafting, dictionary, time -> viewClock.atLeast(time));
  }

  void helpedBy(Executor workers) {
    helper = workers;
    allocator.source.helpedBy(workers);
  }

  /** Keeps the right to write a shared file for as long as it lasts itself. */
  void closeWith(SharedPath path) {
    unlock = path::close;
    MemorySegment.NULL.reinterpret(lifetime, _ -> path.close());
  }

  ViewClock stageClock() {
    return Objects.requireNonNullElse(offeredClock, viewClock);
  }

  Sharing shared() {
    return Objects.requireNonNull(sharing);
  }

  /** Whether views hold more than a shared file should grow for. */
  boolean hasMuchGarbage() {
    return hasGarbageOver(MIN_GARBAGE_BYTES);
  }

  private boolean hasGarbageOver(long leastBytes) {
    return allocator.retiredBytes() > Math.max(leastBytes, allocator.usedBytes() / GARBAGE_SHARE);
  }

  /** See {@link Table#awaitsAttachedViews}. */
  boolean awaitsAttachedViews(boolean hurried) {
    if (sharing == null) {
      return false;
    }
    if (awaitedStep == 0 && hasGarbageOver(Space.UNIT_BYTES)) {
      awaitedStep = reclaimer.step() - 1;
    }
    if (sharing.floor.step() >= awaitedStep) {
      return canFreeAwaited();
    }
    if (hurried || !sharing.isShown()) {
      sharing.floor.press();
    }
    return true;
  }

  /** Whether some of the garbage that a stage has waited for can be freed at once. */
  boolean canFreeAwaited() {
    return awaitedStep > 0 && reclaimer.canFreeThrough(awaitedStep);
  }

  /** Safe on any thread, as is {@link #giveBack}. */
  Lookahead.Tools borrowTools() {
    Lookahead.Tools spare = tools.poll();
    return spare != null
        ? spare
        : new Lookahead.Tools(
            newRowWriter(), new Prefetch(allocator, dictionary), new EditMerger());
  }

  void giveBack(Lookahead.Tools borrowed) {
    if (borrowed.rows().bufferBytes() + borrowed.merger().bufferBytes() <= KEPT_BUFFER_BYTES) {
      tools.push(borrowed);
    }
  }

  /** What counts against the cap. */
  long takenBytes() {
    return allocator.residentBytes() + privateBytes();
  }

  /** What lies in the process's own memory, even if the table is in a shared file. */
  private long privateBytes() {
    return dictionary.memoryBytes() + sortedLogBytes;
  }

  private void claimShare() {
    allowance.take(takenBytes() + (freeShared == null ? 0 : sharedBytes), privateBytes());
  }

  /** Whether scans keep so much that moving more blocks from under them would do harm. */
  boolean scansKeepMuch() {
    return reclaimer.scannedBytes() > allocator.usedBytes() / SCANNED_SHARE;
  }

  int reclaim(int budget) {
    if (rows.bufferBytes() > KEPT_BUFFER_BYTES) {
      rows = newRowWriter();
    }
    if (sharing != null && sharing.file.bytes() > fileBytes) {
      fileBytes = sharing.file.bytes();
      if (hasMuchGarbage()) {
        sharing.floor.press();
      }
    }
    int left = reclaimer.reclaim(budget, keepsViews ? Long.MAX_VALUE : viewLifetimeNanos);
    claimShare();
    allowance.measureIfDue();
    return left;
  }

  /** Makes room for a change's block, at the expense of scans if it must. */
  void requireRoomToApply(int blockBytes) {
    LongSupplier growth = () -> allocator.growthFor(blockBytes);
    while (!makeRoom(growth, allowance.capBytes())) {
      if (!reclaimer.expireLargestScan(0)) {
        throw refuse(growth);
      }
    }
  }

  /** Makes room for a block of a change to a stage alone. */
  void requireRoomToReplay(int blockBytes) {
    requireRoomToStage(() -> allocator.growthFor(blockBytes));
  }

  /** Makes room for a block of background work. */
  void requireRoomToTidy(int blockBytes) {
    LongSupplier growth = () -> allocator.growthFor(blockBytes);
    if (!makeRoom(growth, allowance.capBytes())) {
      throw refuse(growth);
    }
  }

  void requireRoomToStage(long bytes) {
    int block = Math.toIntExact(Block.HEADER_BYTES + bytes);
    // A free cell that is resident takes nothing more, so the cap is asked only now and then.
    uncheckedBytes += block;
    if (uncheckedBytes < UNCHECKED_BYTES && allocator.growthFor(block) == 0) {
      return;
    }
    uncheckedBytes = 0;
    // A row in pages opens no slab of its whole size, so rows that once fitted ask for none.
    requireRoomToStage(
        () -> stageRestores && sharing != null ? 0 : Math.max(bytes, allocator.growthFor(block)));
  }

  private void requireRoomToStage(LongSupplier growth) {
    while (!makeRoom(growth, stageLimit())) {
      if (stagedVersion == oversizedVersion
          || !reclaimer.expireLargestScan(allocator.usedBytes() / SCANNED_SHARE)) {
        // What views still hold may yet pass to a scan.
        oversizedVersion = hasMuchGarbage() ? oversizedVersion : stagedVersion;
        throw refuse(growth);
      }
    }
  }

  private long stageLimit() {
    long cap = allowance.capBytes();
    if (stageRestores) {
      // Loaded rows lie a little differently from those that changes made: in a file, by slabs.
      return cap + Math.min(sharing == null ? SLACK_BYTES : Space.UNIT_BYTES, Long.MAX_VALUE - cap);
    }
    if (stageLeavesRoom && allowance.sharesTmpfs()) {
      cap = Math.min(cap, FileMove.mostForStage(allowance.mostFileBytes(), copyBytes));
    }
    return cap - (stageLeavesRoom ? cap / 100 * STAGE_HEADROOM_PERCENT : SLACK_BYTES);
  }

  private TableFullException refuse(LongSupplier growth) {
    allowance.onRefused();
    boolean byTmpfs = allowance.isLimitedByTmpfs();
    if (byTmpfs) {
      shared().press();
    }
    return new TableFullException(
        "the table takes %d bytes, and %d more would not fit under its memory cap of %d%s"
            .formatted(
                takenBytes(),
                growth.getAsLong(),
                allowance.capBytes(),
                byTmpfs ? ", which is all that the tmpfs has for it" : ""));
  }

  private boolean makeRoom(LongSupplier growth, long limit) {
    claimShare();
    Runnable free = freeShared;
    if (free != null && takenBytes() + growth.getAsLong() + sharedBytes > limit) {
      free.run();
      freeShared = null;
    }
    for (boolean more = true; takenBytes() + growth.getAsLong() > limit; ) {
      if (!more) {
        return false;
      }
      if (sharing != null && emptied) {
        // No other process can read a row, so what a replay has replaced need not wait for any.
        sharing.floor.raiseTo(Long.MAX_VALUE);
      } else if (sharing != null) {
        sharing.floor.press();
      }
      more = reclaimer.reclaim(1000, viewLifetimeNanos) <= 0 || allocator.trim();
    }
    return true;
  }

  void close() {
    freeShared = null;
    reclaimer.close();
    allocator.close();
    unclosed.clear();
    unlock.run();
  }
}
