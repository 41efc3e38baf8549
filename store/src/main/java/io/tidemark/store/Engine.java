package io.tidemark.store;

import io.tidemark.core.io.Clock;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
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

  final Allocator allocator;
  final Pins pins = new Pins();
  final Dictionary dictionary = new Dictionary();
  final Pauses pauses;
  final ViewClock viewClock;
  final Prefetch prefetch;
  final Reclaimer reclaimer;
  final Renewal renewal;
  final ShardWriter shards;
  final Drafting drafting;
  final RowWriter rows;
  final Upkeep upkeep;

  /** Shards in which a reader has met damage, for the writer to scrub at once. */
  final Set<Integer> suspects = ConcurrentHashMap.newKeySet();

  /** See {@link Stage#keepViews}. */
  boolean keepsViews;

  /** Whether the stage is of another version, beside which the served rows must go on changing. */
  boolean stageLeavesRoom;

  /** Whether the stage brings back rows that were dropped, and which may have filled the cap. */
  boolean stageRestores;

  private final TableSettings settings;
  private final long viewLifetimeNanos;

  /** Its collection frees a table that was never closed. Views and scans hold the engine for it. */
  @SuppressWarnings("FieldCanBeLocal")
  private final Arena lifetime = Arena.ofAuto();

  /** Held for the spares, which may not hold it. */
  @SuppressWarnings({"FieldCanBeLocal", "UnusedVariable"})
  private @Nullable Executor helper;

  /** See {@link Table#shareCap}. */
  volatile long sharedBytes;

  volatile @Nullable Runnable freeShared;

  Engine(TableSettings settings, Clock clock) {
    this.settings = settings;
    viewLifetimeNanos = TimeUnit.NANOSECONDS.convert(settings.viewLifetime());
    allocator = new Allocator(settings.memoryCapBytes());
    pauses = new Pauses(clock);
    viewClock = new ViewClock(clock);
    prefetch = new Prefetch(allocator, dictionary);
    reclaimer = new Reclaimer(allocator, pins, clock);
    renewal = new Renewal(allocator, reclaimer, dictionary);
    drafting = new Drafting(allocator, reclaimer);
    shards = new ShardWriter(allocator, drafting, reclaimer, renewal);
    rows = new RowWriter(shards, drafting, dictionary, viewClock);
    upkeep = new Upkeep(this);
    Allocator memory = allocator;
    MemorySegment.NULL.reinterpret(lifetime, _ -> memory.close());
  }

  void helpedBy(Executor workers) {
    helper = workers;
    allocator.spares.helpedBy(workers);
  }

  /** What counts against the cap. */
  long takenBytes() {
    return allocator.residentBytes() + dictionary.memoryBytes();
  }

  private void claimShare() {
    SharedCap.Share share = settings.share();
    if (share != null) {
      share.take(takenBytes() + (freeShared == null ? 0 : sharedBytes));
    }
  }

  int reclaim(int budget) {
    int left = reclaimer.reclaim(budget, keepsViews ? Long.MAX_VALUE : viewLifetimeNanos);
    claimShare();
    return left;
  }

  /** Makes room for a change's block, at the expense of scans if it must. */
  void requireRoomToApply(int blockBytes) {
    LongSupplier growth = () -> allocator.growthFor(blockBytes);
    if (!makeRoom(growth, settings.capBytes())) {
      reclaimer.expireScans();
      require(growth, settings.capBytes());
    }
  }

  /** Makes room for a block of a change to a stage alone. */
  void requireRoomToReplay(int blockBytes) {
    require(() -> allocator.growthFor(blockBytes), stageLimit());
  }

  /** Makes room for a block of background work. */
  void requireRoomToTidy(int blockBytes) {
    require(() -> allocator.growthFor(blockBytes), settings.capBytes());
  }

  void requireRoomToStage(long bytes) {
    int block = Math.toIntExact(Block.HEADER_BYTES + bytes);
    require(() -> Math.max(bytes, allocator.growthFor(block)), stageLimit());
  }

  private long stageLimit() {
    if (stageRestores) {
      // Loaded rows lie a little differently from those that changes made.
      return settings.capBytes() + Math.min(SLACK_BYTES, Long.MAX_VALUE - settings.capBytes());
    }
    return settings.capBytes()
        - (stageLeavesRoom ? settings.capBytes() / 100 * STAGE_HEADROOM_PERCENT : SLACK_BYTES);
  }

  private void require(LongSupplier growth, long limit) {
    if (!makeRoom(growth, limit)) {
      throw new TableFullException(
          "the table takes %d bytes, and %d more would not fit under its memory cap of %d"
              .formatted(takenBytes(), growth.getAsLong(), settings.capBytes()));
    }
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
      more = reclaimer.reclaim(1000, viewLifetimeNanos) <= 0;
    }
    return true;
  }

  void close() {
    freeShared = null;
    reclaimer.close();
    allocator.close();
  }
}
