package io.tidemark.store;

import io.tidemark.core.Change;
import io.tidemark.core.Groups;
import io.tidemark.core.MemoryUse;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.digest.GroupDigests;
import io.tidemark.core.io.Clock;
import io.tidemark.core.row.PackedChunk;
import io.tidemark.core.version.Footprint;
import io.tidemark.core.version.Manifest;
import io.tidemark.store.memory.Block;
import io.tidemark.store.memory.Pins;
import io.tidemark.store.memory.Slot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * A keyed table off the heap, which one thread writes and any number read without locks.
 *
 * <p>{@link #newView}, {@link #prepare}, {@link #plan} and {@link #prepareMemory} are safe on any
 * thread; everything else belongs to the writer. A table gets its rows from a {@link Stage}. The
 * writer must call {@link #work} now and then, also when idle.
 *
 * <p>If a change fails part-way, the table is <em>torn</em>: views go on showing the last whole
 * state, and it takes no more changes.
 */
public final class Table implements AutoCloseable {
  /** The freshness of a state that has never been known to be the head. */
  public static final long UNKNOWN = Long.MIN_VALUE;

  private final Engine engine;
  private final State.Source published = new State.Source();
  private final ShardReader scrubber;
  private final Shrinking shrinking = new Shrinking();
  private final Steps steps = new Steps();
  private final Taps taps;

  /** The empty ones that it has until it is loaded. */
  private volatile Shard @Nullable [] firstShards;

  private Shard[] shards = new Shard[Shards.COUNT];
  private @Nullable AtomicLongArray directory;
  private Totals totals = Totals.NONE;
  private Totals publishedTotals = Totals.NONE;
  private GroupDigests.Sums groupSums = new GroupDigests.Sums();
  private BitSet distrusted = new BitSet();
  private @Nullable Stage stage;
  private boolean loaded;
  private boolean closed;
  private boolean torn;
  private Runnable midway = () -> {};
  private long version;
  private long position;
  private long freshAsOfNanos = UNKNOWN;
  private long anomalies;
  private volatile long lastAnomalyAt;
  private long missedMillis;

  public Table(TableSettings settings, Clock clock) {
    this(new Engine(settings, clock));
  }

  Table(Engine engine) {
    this.engine = engine;
    scrubber = new ShardReader(engine.dictionary);
    taps = new Taps(this, engine.clock);
    Arrays.setAll(shards, Shard::new);
    firstShards = shards;
  }

  /** Has these threads take memory from the system and give it back, and share in large steps. */
  public void helpedBy(Executor workers) {
    engine.helpedBy(workers);
  }

  /**
   * Counts memory that another table holds against the cap. Safe on any thread.
   *
   * @param free gives that memory back, and is run by the writer once it needs the room. Null ends
   *     the sharing
   */
  public void shareCap(long bytes, @Nullable Runnable free) {
    engine.sharedBytes = bytes;
    engine.freeShared = free;
  }

  /**
   * Makes memory resident for the next chunks of a stage. Takes milliseconds, so not the writer's.
   */
  public void prepareMemory() {
    engine.allocator.source.fillSpares();
  }

  /**
   * Hashes and packs a chunk's rows for the stage that is under way.
   *
   * @param buffer holds them until they are placed
   * @throws MalformedException if it is cut off, or has a key of a shard that it does not cover
   */
  public PreparedChunk prepare(PackedChunk chunk, Encoder buffer) {
    return prepare(chunk, buffer, groups());
  }

  /** The same for the rows of some of the groups that are held. */
  public PreparedChunk prepare(PackedChunk chunk, Encoder buffer, Groups only) {
    return new PreparedChunk(chunk, engine.dictionary, buffer, only);
  }

  /** As {@link #prepare(PackedChunk, Encoder)}, for a chunk that was never packed. */
  public PreparedChunk prepare(RowChunk chunk) {
    return prepare(PackedChunk.of(chunk), new Encoder(chunk.length() / 2));
  }

  /**
   * Works out how a snapshot's chunk is to lie beside the served rows, which the writer would
   * otherwise have to. Safe on any thread.
   *
   * @throws MalformedException if it holds a key twice
   */
  @SuppressWarnings("ReferenceEquality")
  public PreparedChunk plan(PreparedChunk chunk) {
    State state = published.current;
    if (state == null) {
      Shard[] empty = firstShards;
      if (empty != null) {
        plan(chunk, empty, 0);
      }
      return chunk;
    }
    long[] pin = engine.pins.pinAnywhere(state.step());
    try {
      // As for a view: the writer publishes and then looks for pins.
      if (published.current != state) {
        return plan(chunk);
      }
      plan(chunk, state.shards(), state.step());
      if (!engine.pins.stillValid(state.step())) {
        chunk.forgetPlans();
      }
      return chunk;
    } finally {
      Pins.unpin(pin, state.step());
    }
  }

  private void plan(PreparedChunk chunk, Shard[] served, long step) {
    for (int shard = chunk.firstShard; shard < chunk.endShard; shard++) {
      if (!chunk.part(shard).entries.isEmpty()) {
        chunk.part(shard).plan = new ShardPlan(chunk, served, shard, step, engine.dictionary);
      }
    }
  }

  /**
   * Gives the table an image's names under their ids, so that its stage can take that image's
   * chunks as they are. Returns false if they must be spelled out, as it has given those ids to
   * other names, or has rows that the stage could share.
   */
  public boolean adopt(ImageNames names) {
    return rows() == 0 && engine.dictionary.adopt(names.table);
  }

  /** Whether a change has failed part-way. */
  public boolean torn() {
    return torn;
  }

  /**
   * Whether a view of this process keeps replaced rows from being freed. For those of others, see
   * {@link #awaitsAttachedViews}.
   */
  public boolean isHeldByViews() {
    return engine.reclaimer.isHeldByViews();
  }

  /** Whether a stage has switched in. Until then the numbers below are 0. */
  public boolean loaded() {
    return loaded;
  }

  public long version() {
    return version;
  }

  public long position() {
    return position;
  }

  public long rows() {
    return totals.rows();
  }

  /** The size of all served rows in their canonical encoding. */
  public long rowBytes() {
    return totals.rowBytes();
  }

  /** All that it holds: also the dictionary, indexes, staged rows and what is yet to be freed. */
  public long memoryBytes() {
    long taken = closed ? engine.allocator.residentBytes() : engine.takenBytes();
    return taken + engine.allocator.source.spareBytes();
  }

  /** The most that it may take for now. Safe on any thread. */
  public long memoryCapBytes() {
    return engine.allowance.capBytes();
  }

  /** So many bytes, beside its cap and the tables that share that. Safe on any thread. */
  public MemoryUse memoryUse(long usedBytes) {
    return engine.allowance.use(usedBytes);
  }

  /** Whether {@link #work} has yet to free what a switch replaced, or a dropped stage made. */
  public boolean folding() {
    return engine.upkeep.folding() || engine.canFreeAwaited();
  }

  /**
   * Whether the next stage should wait until views in other processes have let go of what an
   * earlier stage or writer left behind. A shared file that grew instead would never shrink. Those
   * views last only a second if memory is short, reads are refused, or the host has yet to start.
   */
  public boolean awaitsAttachedViews() {
    return engine.awaitsAttachedViews(!hasRoomToSpare() || !distrusted.isEmpty());
  }

  /** How many tag names have an id. */
  public int names() {
    return engine.dictionary.names().size();
  }

  /** Whether a snapshot's table would fit beside all that this one holds. */
  public boolean hasRoomBeside(Manifest snapshot) {
    return engine.allowance.now().holds(memoryBytes() + Footprint.memoryBytes(snapshot));
  }

  /** Whether the memory cap is still some way off. */
  public boolean hasRoomToSpare() {
    return engine
        .allowance
        .now()
        .leavesRoom(engine.takenBytes() + (engine.freeShared == null ? 0 : engine.sharedBytes));
  }

  /** Whether a snapshot's table would fit, were this one empty. */
  public boolean hasRoomInstead(Manifest snapshot) {
    return engine.allowance.now().holds(Footprint.memoryBytes(snapshot));
  }

  /** Whether it has any chance to. Short of {@link #hasRoomInstead}, only a try can tell. */
  public boolean mayHaveRoomInstead(Manifest snapshot) {
    Manifest.Table other = snapshot.table();
    return other == null || mayHaveRoomInstead(snapshot, other.rows(), other.rowBytes());
  }

  /** The same, once changes have brought the snapshot's table to this size. */
  public boolean mayHaveRoomInstead(Manifest snapshot, long laterRows, long laterRowBytes) {
    Manifest.Table other = Objects.requireNonNull(snapshot.table());
    double grown = (double) laterRowBytes / (double) Math.max(1, other.rowBytes());
    // Each chunk repeats the names that it uses, so a table with many can be smaller in memory.
    double ofOwn = Math.max((double) laterRows / rows(), (double) laterRowBytes / rowBytes());
    return grown * (double) Footprint.leastMemoryBytes(snapshot) <= memoryCapBytes()
        || ofOwn * engine.takenBytes() <= memoryCapBytes();
  }

  /**
   * Says that all rows are about to be distrusted and dropped, for this snapshot. No other table
   * can take their room, or what the snapshot needs, until this one is at the head again.
   */
  public void reserveRoomFor(Manifest snapshot) {
    engine.allowance.reserve(Footprint.memoryBytes(snapshot));
    engine.emptied = true;
  }

  /** No change past this position is among the {@link #anomalies} of its rows. Any thread. */
  public long lastAnomalyAt() {
    return lastAnomalyAt;
  }

  /** A stage has had anomalies by this position, and is about to be served. */
  void takesAnomalies(long through) {
    lastAnomalyAt = Math.max(lastAnomalyAt, through);
  }

  /** What about so many of its rows take in memory, as a share of their text; 0 if unknown. */
  public double packedShare(int sampledRows) {
    return closed || !loaded() ? 0 : Packing.share(shards, sampledRows);
  }

  /** The last position by which changes had taken a quarter off its size; 0 if there is none. */
  public long shrunkAt() {
    return shrinking.lastAt();
  }

  public Digest digest() {
    return totals.digest();
  }

  public GroupDigests groupDigests() {
    return groupSums.digests();
  }

  public List<Digest> shardDigests() {
    return Arrays.stream(shards).map(Shard::digest).toList();
  }

  /** How many changes to served rows have met a non-number, an overflow or the row limit. */
  public long anomalies() {
    return anomalies;
  }

  /** The shards in which a scrub or a change found damage. They refuse reads until replaced. */
  public BitSet damagedShards() {
    var damaged = new BitSet();
    for (int number = 0; number < Shards.COUNT; number++) {
      // A damaged shard is never listed, and the directory is far cheaper to walk than the shards.
      if ((directory == null || directory.getPlain(number) == State.UNLISTED)
          && shards[number].damaged()) {
        damaged.set(number);
      }
    }
    return damaged;
  }

  /** A closed view, to open and close any number of times. Cheap to make, and needs no disposal. */
  public TableView newView() {
    return new TableView(engine, published);
  }

  /**
   * Starts to queue what happens to some rows, once the table is loaded and sound. Safe on any
   * thread.
   *
   * @param writer runs tasks on the table's writer
   */
  public Tap tap(Tap.Request request, Executor writer) {
    var tap = new Tap(engine, published, taps, request, writer);
    tap.onWriter(() -> taps.add(tap));
    return tap;
  }

  /**
   * Shows all the changes at once. A sealed stage at the table's position takes them too.
   *
   * @throws TableFullException if they do not fit; neither table nor stage has then changed
   */
  public void apply(List<Change> changes, long through) {
    requireWhole();
    require(loaded, "the table is not loaded");
    require(through >= position, "the position would go back");

    engine.viewClock.atLeast(changes.isEmpty() ? 0 : changes.getLast().time());
    if (engine.sharing != null && changes.stream().anyMatch(each -> each.op() == Change.Op.ERASE)) {
      engine.renewal.purgeSoon();
    }
    Shard[] staged = stage != null && stage.followsTable() ? stage.shards() : shards;
    List<Change> keyed = Sweep.expand(changes, shards, staged);
    if (taps.isEmpty()) {
      applyKeyed(keyed, through);
    } else {
      taps.around(keyed, () -> applyKeyed(keyed, through));
    }
  }

  private void applyKeyed(List<Change> keyed, long through) {
    Stage spare = stage != null && stage.kept() ? stage : null;
    if (spare != null) {
      try {
        apply(RowChanges.group(keyed, groups()), through, false);
        return;
      } catch (TableFullException e) {
        spare.abandon();
        while (folding()) {
          work(1000);
        }
      }
    }
    while (true) {
      long scans = engine.reclaimer.scans();
      try {
        apply(RowChanges.group(keyed, groups()), through, true);
        return;
      } catch (TableFullException e) {
        expireScans(); // A shared file can be full short of the cap.
        if (engine.reclaimer.scans() == scans) {
          throw e;
        }
      }
    }
  }

  private void apply(List<RowChanges> rows, long through, boolean endsScans) {
    Stage level = stage != null && stage.followsTable() ? stage : null;
    var drafts = new ArrayList<ImageDraft>(rows.size());
    var stageDrafts = new ArrayList<ImageDraft>();
    var indexes = new LinkedHashMap<Shard, Long>();
    torn = true;
    engine.dictionary.allowFor(engine.allocator.usedBytes());
    try (StepHelpers helpers =
        StepHelpers.start(engine, rows, shards, level == null ? shards : level.shards())) {
      engine.drafting.allOrNone(
          endsScans ? engine::requireRoomToApply : engine::requireRoomToTidy,
          () -> {
            for (int first = 0; first < rows.size(); first += Lookahead.SHARE) {
              for (RowChanges row : readAhead(Lookahead.shareAt(first, rows), helpers)) {
                Shard sharer = stage == null ? null : stage.draftOrShare(row, stageDrafts);
                drafts.add(engine.rows.draft(row, shards[row.shard()], sharer));
              }
            }
            var all = new ArrayList<>(drafts);
            all.addAll(stageDrafts);
            engine.shards.draftIndexes(all, indexes, endsScans);
          });
    } catch (TableFullException e) {
      torn = false;
      throw e;
    }
    steps.add(position, engine.reclaimer.step());
    indexes.forEach(engine.shards::replaceIndex);
    for (int i = 0; i < drafts.size(); i++) {
      if (i % Lookahead.SHARE == 0 && drafts.size() >= StepHelpers.LEAST_ROWS) {
        engine.prefetch.links(Lookahead.shareAt(i, drafts));
      }
      ImageDraft draft = drafts.get(i);
      midway.run();
      Totals difference = engine.rows.link(draft);
      if (draft.anomalies() > 0) {
        anomalies += draft.anomalies();
        lastAnomalyAt = through;
      }
      totals = totals.plus(difference);
      groupSums.add(draft.shard().number, difference.digest());
      if (stage != null) {
        stage.onApplied(draft.shard().number, draft.sharer(), difference);
      }
    }
    if (level != null) {
      level.link(stageDrafts);
    }
    position = through;
    shrinking.observe(totals.rowBytes(), through);
    if (level != null) {
      level.advanceTo(through);
    }
    torn = false;
    publish();
    midway.run();
    engine.reclaim(2 * rows.size() + 16);
  }

  private List<RowChanges> readAhead(List<RowChanges> share, @Nullable StepHelpers helpers) {
    if (helpers != null) {
      helpers.joinUntil(share.getLast());
    }
    if (share.getLast().served != null) {
      engine.prefetch.workedOut(share, shards);
    } else {
      engine.prefetch.rows(share, shards);
    }
    return share;
  }

  /**
   * Drops a shard's tags that have expired by the horizon, and the rows whose last tags they were.
   * It is otherwise like {@link #apply}, and keeps the position. No later change may have an
   * earlier time.
   */
  public void sweep(int shard, long horizon) {

    apply(List.of(Change.sweepShards(shard, shard + 1).at(horizon)), position);
  }

  /**
   * Has the {@linkplain TableView#time time of views} count on from a Unix time, which held at this
   * reading of the table's clock. Until then it goes by the wall clock.
   */
  public void setTime(long unixMillis, long atNanos) {
    engine.viewClock.set(unixMillis, atNanos);
  }

  /** Keeps the time of views from lying before a Unix second that the log has reached. */
  public void timeIsAtLeast(long seconds) {
    engine.stageClock().atLeast(seconds);
  }

  /**
   * As {@link #setTime}, for another history that is on offer. Stages go by that time, and the
   * table does once it switches to another log, even if it is earlier than its own.
   */
  public void setOfferedTime(long unixMillis, long atNanos) {
    ViewClock offered =
        Objects.requireNonNullElseGet(engine.offeredClock, () -> new ViewClock(engine.clock));
    offered.set(unixMillis, atNanos);
    engine.offeredClock = offered;
  }

  /** No other history is on offer. */
  public void forgetOfferedTime() {
    if (engine.offeredClock != null) {
      engine.offeredClock = null;
    }
  }

  /** Tells attached readers which log it holds, and the highest version of it that is known. */
  public void describeLog(UUID logId, long highestVersion) {
    if (engine.sharing != null && !closed) {
      engine.sharing.describeLog(logId, highestVersion);
    }
  }

  /** Tells attached readers when the position was last known to be the head, whatever feeds lag. */
  public void logFreshAsOf(long nanos) {
    if (engine.sharing != null && !closed) {
      engine.sharing.logFreshAsOf(engine.pauses.earliest(nanos));
    }
  }

  /** What {@link #freshAsOf} was last told, also by the writer before. */
  public long freshAsOfNanos() {
    return freshAsOfNanos;
  }

  /** Notes that the served state was the head at this time. Later states inherit it. */
  public void freshAsOf(long nanos) {
    engine.pauses.earliest(nanos); // A step that it sees now does not count against later ticks.
    freshAsOfNanos = nanos;
    if (distrusted.isEmpty()) {
      engine.allowance.onFresh(nanos);
    }
    publish();
  }

  /**
   * Passes over the rows and changes of all other groups, where later views throw {@link
   * NotHeldException}. A table that is loaded can gain no group.
   */
  public void holdGroups(Groups groups) {
    require(!loaded || groups().hasAll(groups), "the table lacks the rows of those groups");
    engine.groups = groups.bits();
    publish();
  }

  /** Null unless the table is {@linkplain SharedTables shared}. */
  public @Nullable ResumePoint bookmark() {
    return engine.sharing == null ? null : engine.sharing.bookmark;
  }

  /**
   * Lets other processes read a shared table, as soon as it is loaded. They already do if it was
   * taken over.
   */
  public void showToReaders() {
    if (engine.sharing != null) {
      engine.sharing.show();
      publish();
    }
  }

  public Groups groups() {
    return new Groups(engine.groups);
  }

  /** Makes reads in these shards throw {@link DivergedException}, and allows them in the others. */
  public void distrust(BitSet which) {
    if (!which.isEmpty() && !torn) {
      taps.endRuns();
    }
    distrusted = (BitSet) which.clone();
    markDistrusted();
    if (which.isEmpty()) {
      engine.emptied = false;
    }
    taps.tend();
  }

  private void markDistrusted() {
    for (Shard shard : shards) {
      shard.distrust(distrusted.get(shard.number));
    }
  }

  /** Starts to stage a version, which may be the served one, from chunks as of a position. */
  public Stage stage(long stagedVersion, long stagedPosition) {
    requireWhole();
    require(!closed, "the table is closed");
    if (stage != null && stage.kept()) {
      stage.abandon();
    }
    require(stage == null, "another version is being staged");
    engine.renewal.interrupt();
    engine.awaitedStep = 0;
    engine.stagedVersion = stagedVersion;
    engine.copyBytes = FileMove.copyBytes(engine);
    engine.stageLeavesRoom = rows() > 0 && stagedVersion != version();
    engine.stageRestores =
        loaded && rows() == 0 && stagedVersion == version && stagedPosition <= position;
    stage = new Stage(this, engine, shards, stagedVersion, stagedPosition);
    return stage;
  }

  /** The same, for rows that an earlier process held, and which may have filled the cap. */
  public Stage stageCheckpoint(long stagedVersion, long stagedPosition) {
    Stage started = stage(stagedVersion, stagedPosition);
    engine.stageRestores = true;
    return started;
  }

  /**
   * Starts a repair that fits only in the place of these shards' rows, and frees those. The kept
   * digests stay right as long as no change is applied.
   */
  public Stage stageInPlaceOf(BitSet damaged, long stagedPosition) {
    require(!engine.upkeep.folding(), "an earlier stage has yet to be folded away");
    Stage started = stageCheckpoint(version, stagedPosition);
    engine.allowance.reserve(0);
    taps.closeScans();
    damaged.stream().forEach(number -> engine.shards.clear(shards[number]));
    if (!folding()) {
      Orphans.retire(engine, damaged, shards);
    }
    publish();
    return started;
  }

  /** Captures the served state, to be read at leisure on other threads. */
  public Scan scan() {
    return localScan();
  }

  /** The same once the writer has stopped, even if that was in the middle of a step. */
  public Scan scanLastState() {
    State last = published.current;
    if (!torn && totals.equals(publishedTotals)) {
      return scan();
    }
    LocalScan scan = last == null ? null : new LocalScan(engine, last, publishedTotals);
    if (scan == null || !scan.recount()) {
      throw new NotReadyException("the table stopped in a state that cannot be scanned");
    }
    engine.reclaimer.hold(scan);
    return scan;
  }

  LocalScan localScan() {
    return scan(published, totals);
  }

  LocalScan scan(State.Source source, Totals sums) {
    requireWhole();
    State state = source.current;
    if (state == null) {
      throw new NotReadyException("no version is loaded");
    }
    var scan = new LocalScan(engine, state, sums);
    engine.reclaimer.hold(scan);
    return scan;
  }

  /** Re-hashes a shard's memory. If that fails, returns false and refuses the shard's reads. */
  public boolean scrub(int number) {
    return scrub(shards[number]);
  }

  /**
   * The same at half the price, by the rows' checksums and number. That finds any rot, but not a
   * row that was written wrongly.
   */
  public boolean scrubChecksums(int number) {
    return scrub(shards[number], false, true);
  }

  /** A kept version's rows were hashed while they were served. */
  boolean scrub(Shard shard) {
    return scrub(shard, false, shard.kept);
  }

  private boolean scrub(Shard shard, boolean suspected, boolean byChecksums) {
    if (closed || shard.damaged()) {
      return !shard.damaged();
    }
    boolean sound =
        (byChecksums && scrubber.isIntact(shard.content(), shard.rows, engine.allocator::inUse))
            || scrubber.read(shard.content(), shard.digest(), engine.allocator::inUse, null);
    // Each shard has its share of the dictionary checked, and all of it if that may be the cause.
    boolean all = suspected || !sound;
    if (!engine.dictionary.scrub(all ? 0 : shard.number, all ? 1 : Shards.COUNT)) {
      for (Shard each : shards) {
        each.markDamaged();
        if (each.twin != null) {
          each.twin.markDamaged();
        }
      }
    }
    if (!sound) {
      shard.markDamaged();
    }
    engine.shards.repackIfLoose(shard);
    engine.upkeep.dropTombstonesLater(shard);
    if (engine.sharing != null) {
      engine.sharing.scrub(shard, Shards.COUNT);
    }
    return !shard.damaged();
  }

  /**
   * Folds away old versions, frees and compacts memory, expires views, and renews the dictionary.
   *
   * @param budget roughly how many rows to handle, at under a microsecond each
   * @return whether more could be done at once
   */
  public boolean work(int budget) {
    if (closed) {
      return false;
    }
    requireWhole();
    if (engine.sharing != null) {
      engine.sharing.checkPath();
      if (missedMillis != engine.clock.missedMillis()) {
        missedMillis = engine.clock.missedMillis();
        logFreshAsOf(UNKNOWN);
        publish(); // Attached readers see only a step of the wall clock by themselves.
      }
    }
    for (var suspects = engine.suspects.iterator(); suspects.hasNext(); ) {
      scrub(shards[suspects.next()], true, false);
      suspects.remove();
    }
    taps.tend();
    torn = true;
    int left = tidy(engine.reclaim(budget));
    torn = false;
    if (engine.reclaimer.hasRetired()) {
      publish();
      return true;
    }
    return left <= 0;
  }

  private int tidy(int budget) {
    try {
      int left = engine.upkeep.work(shards, budget);
      if (engine.sharing != null) {
        engine.sharing.names.catchUp();
      }
      return (stage == null || stage.kept()) && !engine.upkeep.folding()
          ? engine.renewal.work(shards, engine.rows, left, engine.clock.nanos())
          : left;
    } catch (TableFullException e) {
      // A shared file cannot grow. Each piece of this work allocates before it alters anything.
      return budget;
    }
  }

  /**
   * Injects a fault: changes the last byte of a row in memory, behind the digest's back.
   *
   * @throws IllegalArgumentException if there is no such row
   */
  public void flipByte(byte[] key) {
    long slot = shards[Shards.of(key)].find(Shards.hash(key, 0, key.length), key);
    if (closed || !Slot.live(slot)) {
      throw new IllegalArgumentException("no such row");
    }
    long last = Block.end(Slot.address(slot)) - 1;
    var value = new byte[1];
    Block.read(last, value, 0, 1);
    value[0] ^= 1;
    Block.write(last, value, 0, 1);
  }

  /** Injects a fault: {@link #apply} runs this before each row, and once views show them all. */
  public void runMidway(Runnable fault) {
    midway = fault;
  }

  /** Frees all memory. Open views and scans expire. */
  @Override
  public void close() {
    closed = true;
    withdraw();
    try {
      if (stage != null) {
        stage.abandon();
      }
    } finally {
      stage = null;
      if (engine.sharing != null) {
        Arrays.stream(shards).forEach(shard -> shard.listIn(null, null));
      }
      engine.close();
    }
  }

  /** Lets no more views open, for good, and says whether any is still open. */
  public boolean withdraw() {
    loaded = false;
    published.current = null;
    taps.close();
    return engine.pins.oldest(Long.MAX_VALUE) != Long.MAX_VALUE;
  }

  /** Ends the scans that keep replaced rows from being freed. */
  public void expireScans() {
    engine.reclaimer.expireScans();
  }

  /** Whether any scan has yet to finish. */
  public boolean isScanned() {
    return engine.reclaimer.scans() > 0;
  }

  /** Whether the view is one of this table's. Safe on any thread. */
  public boolean owns(TableView view) {
    return view.isOf(published);
  }

  /** Every change tells the time, even one that alters no row here. */
  void noteTime(List<Change> changes) {
    if (!changes.isEmpty()) {
      timeIsAtLeast(changes.getLast().time());
    }
  }

  private void requireWhole() {
    require(!torn, "an earlier change to the table failed part-way");
  }

  /** Whether no shard refuses reads, or is suspected of damage. */
  boolean isSound() {
    return distrusted.isEmpty() && engine.suspects.isEmpty() && damagedShards().isEmpty();
  }

  /** What views that open now show. */
  @Nullable State state() {
    return published.current;
  }

  Engine engine() {
    return engine;
  }

  Dictionary dictionary() {
    return engine.dictionary;
  }

  /** The served shards. */
  Shard[] shards() {
    return shards;
  }

  /** Served images made before this step show their rows as they were at that position. */
  long stepBefore(long earlier) {
    return position <= earlier ? engine.reclaimer.step() : steps.before(earlier);
  }

  void keep(Stage before) {
    stage = before;
    publish();
  }

  /** Ends the stage, leaving the served state as it is. */
  void dropStage() {
    stage = null;
    publish();
  }

  void switchTo(Shard[] staged, long stagedVersion, long stagedPosition, boolean otherLog) {
    requireWhole();
    taps.endRuns();
    torn = true;
    if (otherLog && engine.offeredClock != null) {
      engine.viewClock = engine.stageClock();
      if (engine.sharing != null) {
        engine.sharing.restartTime();
      }
    }
    forgetOfferedTime();
    if (otherLog || stagedPosition < position) {
      freshAsOfNanos = UNKNOWN;
    }
    serve(staged, stagedVersion, stagedPosition, true);
    if (!distrusted.isEmpty() && rows() == 0) {
      taps.closeScans(); // The rows were dropped to make room.
    }
    taps.tend();
  }

  /** Serves the last state of a shared file's writer before. */
  void inherit(Takeover takeover) {
    FileState last = takeover.last;

    freshAsOfNanos = engine.shared().inheritTimes(last.times());
    serve(takeover.shards, last.version(), last.position(), false);
  }

  /** A shared file turns to another directory unless these are the shards that it lists. */
  private void serve(Shard[] staged, long stagedVersion, long stagedPosition, boolean turns) {
    for (Shard shard : shards) {
      shard.listIn(null, null);
    }
    if (!loaded) {
      engine.renewal.restart();
    }
    if (engine.sharing != null) {
      engine.renewal.purgeSoon();
    }
    steps.clear();
    shards = staged;
    firstShards = null;
    markDistrusted();
    if (engine.sharing != null && turns) {
      engine.sharing.turnDirectory();
    }
    directory = new AtomicLongArray(2 * Shards.COUNT);
    for (Shard shard : shards) {
      shard.listIn(directory, engine.sharing);
    }
    totals = Totals.of(staged);
    groupSums = Totals.byGroup(staged);
    shrinking.restart(totals.rowBytes());
    version = stagedVersion;
    position = stagedPosition;
    loaded = true;
    torn = false;
    dropStage();
  }

  /** Ends a step. The one write of the new state is what readers see of all that the step did. */
  void publish() {
    if (torn) {
      return;
    }
    long step = engine.reclaimer.step();
    if (loaded) {
      var state =
          new State(step, shards, directory, version, position, totals.rows(), freshAsOfNanos);
      if (engine.sharing != null) {
        engine.sharing.publish(state, totals.digest());
      }
      published.current = state;
      publishedTotals = totals;
    }
    if (stage != null) {
      stage.publish(step, freshAsOfNanos);
    }
    engine.reclaimer.endStep();
  }

  public static void require(boolean condition, String problem) {
    if (!condition) {
      throw new IllegalStateException(problem);
    }
  }
}
