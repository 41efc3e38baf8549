package io.tidemark.store;

import static io.tidemark.store.Table.require;

import io.tidemark.core.BatchIndex;
import io.tidemark.core.Change;
import io.tidemark.core.Groups;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.digest.GroupDigests;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A version being built beside the served one. Belongs to the table's writer.
 *
 * <p>First come its chunks, all as of one position. Then it is sealed, and {@link #replay} brings
 * it level with the table, from where {@link Table#apply} advances both. It ends in {@link
 * #switchOver} or {@link #abandon}. After any exception from a chunk or from {@link #work}, it must
 * be abandoned.
 *
 * <p>A shard that no chunk touched is the served one itself. A <em>replaced</em> shard stands
 * wholly at the stage's position. In an <em>overlaid</em> one, only the keys whose images differ
 * from the served ones do, and all others follow the table.
 */
public final class Stage {
  private enum Phase {
    LOADING,
    SEALED,
    SPOILED,
    ENDED
  }

  /** A whole stage's counts, all as of one position. */
  public record Counts(long position, long anomalies, long rows, long rowBytes) {}

  private final Table table;
  private final Engine engine;
  private final Shard[] served;
  private final Shard[] shards;
  private final BitSet replaced = new BitSet();
  private final Edits edits;
  private final State.Source published = new State.Source();
  private long version;
  private long position;
  private final AtomicLong anomalies = new AtomicLong();
  private volatile @Nullable Counts counts;
  private boolean overlaid;
  private boolean awaitsDeltas;
  private boolean kept;
  private @Nullable StagedKeys overlaidKeys;
  private Digest formerExcess = Digest.ZERO;
  private @Nullable Filling filling;
  private @Nullable Editing editing;
  private @Nullable Replay replay;

  /** Chunks that other threads may copy, and that have yet to be linked. */
  private final List<Copying> copies = new ArrayList<>();

  /** The last of those, until it has all its memory. */
  private @Nullable SnapshotCopying reserving;

  /** What a {@link Replay} has done to the digests. */
  private GroupDigests.Sums replayedSums = new GroupDigests.Sums();

  /** Summed when it is first whole, and kept in step from then on. */
  private @Nullable Totals totals;

  private GroupDigests.Sums groupSums = new GroupDigests.Sums();
  private Phase phase = Phase.LOADING;

  Stage(Table table, Engine engine, Shard[] served, long version, long position) {
    this.table = table;
    this.engine = engine;
    this.served = served;
    this.version = version;
    this.position = position;
    shards = served.clone();
    edits = new Edits(engine, shards, served);
  }

  public long version() {
    return version;
  }

  public long position() {
    return position;
  }

  /** As {@link Table#anomalies}, in the rows that it does not share. Safe on any thread. */
  public long anomalies() {
    return anomalies.get();
  }

  /** As of when it was last {@link #whole}; null if it has never been. Safe on any thread. */
  public @Nullable Counts counts() {
    return counts;
  }

  /** Takes a snapshot's chunk and places all its rows. */
  public void replace(RowChunk chunk) {
    startReplacing(table.prepare(chunk));
    while (fill(Integer.MAX_VALUE)) {}
  }

  /** Takes a delta's chunk and places all its rows. */
  public void overlay(RowChunk chunk) {
    startOverlaying(table.prepare(chunk));
    while (fill(Integer.MAX_VALUE)) {}
  }

  /**
   * Takes a snapshot's chunk, for {@link #fill} to place: its shards hold exactly these rows. One
   * that equals the served row costs no memory.
   */
  public void startReplacing(PreparedChunk prepared) {
    startReplacing(prepared, _ -> true);
  }

  /**
   * The same for some of the chunk's shards. The others need no room. An image's chunk needs a
   * table that {@linkplain Table#adopt has taken its names}.
   */
  public void startReplacing(Prepared chunk, IntPredicate wanted) {
    switch (chunk) {
      case PreparedChunk prepared -> {
        requireBetweenChunks();
        reserving = SnapshotCopying.of(engine, prepared, served, wanted);
        if (reserving == null) {
          start(prepared, wanted, false);
        } else {
          copies.add(reserving);
        }
        engine.allocator.expect(prepared.forAllShards(prepared.rows.length()));
        formerExcess = formerExcess.plus(prepared.formerExcess);
      }
      case ImageChunk image -> {
        requireBetweenChunks();
        Groups held = table.groups();
        long tableBytes = image.bytesFor(held.shareOf(Shards.COUNT));
        engine.allocator.expect(tableBytes);
        engine.dictionary.allowFor(tableBytes);
        var copy = new ImageFilling(engine, image);
        copies.add(copy);
        alter(Phase.LOADING, () -> copy.reserve(wanted.and(held::hasShard)));
      }
    }
  }

  /**
   * Takes a delta's chunk, for {@link #fill} to place. The table must serve the delta's base, at or
   * past the stage's position.
   */
  public void startOverlaying(PreparedChunk prepared) {
    require(table.loaded() && table.position() >= position, "the table has not reached the delta");
    start(prepared, _ -> true, true);
    overlaid = true;
    engine.allocator.expect(0);
    noteKeys(prepared);
    editing =
        new Editing(
            engine,
            served,
            shards,
            edits,
            editsOf(prepared),
            table.stepBefore(position),
            replaced,
            true);
  }

  /**
   * While deltas are awaited, the stage moves only by {@link #replay}, even beside a level table.
   */
  public void awaitDeltas(boolean awaits) {
    awaitsDeltas = awaits;
  }

  /**
   * Takes a chunk of a delta from the staged version, for {@link #fill} to place. The stage must
   * stand at exactly the delta's position. If it has replaced some shards, the others are left as
   * they are.
   */
  public void startAmending(PreparedChunk prepared) {
    require(awaitsDeltas && replay == null, "the stage awaits no delta");
    phase = phase == Phase.SEALED ? Phase.LOADING : phase;
    requireBetweenChunks();
    totals = null;
    anomalies.set(0);
    formerExcess = Digest.ZERO;
    overlaid = replaced.isEmpty();
    if (overlaid) {
      noteKeys(prepared);
    }
    require(!overlaid || table.position() >= position, "the table has not reached the delta");
    filling =
        new Filling(
            engine,
            served,
            shards,
            replaced,
            prepared,
            overlaid ? _ -> true : replaced::get,
            true,
            edits);
    editing =
        new Editing(
            engine,
            served,
            shards,
            edits,
            editsOf(prepared),
            table.stepBefore(position),
            replaced,
            false);
  }

  private void noteKeys(PreparedChunk delta) {
    if (overlaidKeys == null) {
      overlaidKeys = new StagedKeys(table.rows());
    }
    overlaidKeys.add(delta);
  }

  private static RowChunk editsOf(PreparedChunk prepared) {
    return new RowChunk(0, Shards.COUNT, prepared.edits.array(), prepared.edits.length());
  }

  private void start(PreparedChunk prepared, IntPredicate wanted, boolean delta) {
    requireBetweenChunks();
    filling = new Filling(engine, served, shards, replaced, prepared, wanted, delta, null);
  }

  private void requireBetweenChunks() {
    requirePhase(Phase.LOADING);
    require(
        filling == null && editing == null && reserving == null, "a chunk has rows left to place");
  }

  /**
   * Places about {@code budget} rows of the chunk at hand. The table may move between calls.
   *
   * @return whether the chunk has more
   * @throws TableFullException if the rows do not fit
   * @throws MalformedException if the chunk holds a key twice, or is a snapshot's and holds
   *     anything but rows
   */
  public boolean fill(int budget) {
    Filling rows = filling;
    Editing changed = editing;
    SnapshotCopying copy = reserving;
    if (copy != null) {
      alter(Phase.LOADING, () -> reserving = copy.reserve(budget) ? copy : null);
    } else if (rows != null) {
      alter(Phase.LOADING, () -> filling = rows.advance(budget) ? rows : null);
    } else if (changed != null) {
      alter(Phase.LOADING, () -> editing = changed.advance(budget) ? changed : null);
    }
    return filling != null || editing != null || reserving != null;
  }

  /**
   * Takes the shards that {@linkplain #nextTask tasks} have copied, and says how many chunks are
   * still out. Sealing it finishes those. Throws as {@link #fill} does.
   */
  public int linkCopies() {
    if (!copies.isEmpty()) {
      copies.stream().filter(Copying::isCopied).toList().forEach(this::link);
    }
    return copies.size();
  }

  /**
   * Whether it still reads a chunk that it has been given, though {@link #fill} is done with it.
   */
  public boolean isCopying(Prepared chunk) {
    return copies.stream().anyMatch(copy -> copy.isOf(chunk));
  }

  private void link(Copying copy) {
    alter(Phase.LOADING, () -> copy.link(served, shards, replaced));
    copies.remove(copy);
  }

  /** Says that the last chunk has come. Every call below does so too. */
  public void seal() {
    if (phase != Phase.SEALED) {
      requireBetweenChunks();
      List.copyOf(copies).forEach(this::link);
      phase = Phase.SEALED;
      table.publish();
    }
  }

  /**
   * Applies the changes after the stage's position to the stage alone. A stage with a delta must
   * not pass the table.
   *
   * @throws TableFullException if they do not fit; the stage has then not changed
   */
  public void replay(List<Change> changes, long through) {
    seal();
    require(replay == null, "the stage is being replayed");
    requireMayReach(through);
    table.noteTime(changes);
    List<RowChanges> rows = RowChanges.group(Sweep.expand(changes, shards, shards), table.groups());
    engine.prefetch.rows(rows, shards);
    replayRows(rows, through);
  }

  /** Adds those of a batch's changes that may concern the stage, which has all its chunks. */
  public void pick(BatchIndex batch, List<Change> picked) {
    seal();
    requireGroups(batch);
    LongPredicate concerns = concerns();
    for (int i = 0; i < batch.size(); i++) {
      if (batch.op(i) == Change.Op.SWEEP || concerns.test(batch.keyHash(i))) {
        picked.add(batch.change(i));
      }
    }
  }

  void requireGroups(BatchIndex batch) {
    Decoder.require(
        batch.selection().groups().hasAll(table.groups()), "the batch lacks some of the groups");
  }

  /** By its hash, whether a key may be staged. Until it is sealed, any that is held may be. */
  private LongPredicate concerns() {
    Groups held = table.groups();
    StagedKeys keys = overlaidKeys;
    boolean all = phase != Phase.SEALED;
    return hash ->
        held.hasShard(Shards.of(hash))
            && (all || replaced.get(Shards.of(hash)) || (keys != null && keys.mayHold(hash)));
  }

  /**
   * Starts to replay a long stretch of the log. Unless the stage is sealed, it must be taking a
   * snapshot of all the table's groups.
   */
  public Replay startReplay() {
    require(replay == null, "the stage is being replayed");
    require(phase == Phase.SEALED || !overlaid, "a delta's stage has chunks to come");
    replayedSums = new GroupDigests.Sums();
    replay = new Replay(this, table, concerns());
    return replay;
  }

  /** The shards that no chunk will alter any more. */
  BitSet placedShards() {
    var placed = (BitSet) replaced.clone();
    if (phase == Phase.SEALED) {
      placed.set(0, Shards.COUNT);
    } else if (filling != null) {
      filling.clearUnplaced(placed);
    }
    return placed;
  }

  void requireMayReach(long through) {
    require(through >= position, "the position would go back");
    require(!overlaid || through <= table.position(), "a delta's stage would pass the table");
  }

  /** Takes some rows of its {@link Replay}, or else none of them. */
  void replayAhead(List<RowChanges> rows) {
    require(phase == Phase.LOADING || phase == Phase.SEALED, "the stage is spoiled or has ended");
    engine.prefetch.workedOut(rows, shards);
    replayRows(rows, position);
  }

  void onReplayed(long through) {
    replay = null;
    position = through;
    table.publish();
  }

  /**
   * A task that another thread may run, to leave {@link #fill} or {@link #work} less to do; null if
   * there is none for now.
   */
  public @Nullable Runnable nextTask() {
    for (Copying copy : copies) {
      if (!copy.equals(reserving) && copy.handOut()) {
        return copy::copy;
      }
    }
    LookaheadQueue rows = queue();
    return rows == null ? null : rows.handOut();
  }

  /** Whether {@link #fill} or {@link #work} would repeat a task that is under way. */
  public boolean awaitsTask() {
    LookaheadQueue rows = queue();
    return filling == null && rows != null && rows.isWaiting();
  }

  private @Nullable LookaheadQueue queue() {
    return editing != null ? editing.rows : followsTable() ? edits.rows : null;
  }

  Shard[] shards() {
    return shards;
  }

  private void replayRows(List<RowChanges> changed, long through) {
    var rows = new ArrayList<>(changed);
    rows.removeIf(row -> !staged(row));
    var drafts = new ArrayList<ImageDraft>(rows.size());
    var indexes = new LinkedHashMap<Shard, Long>();
    engine.drafting.allOrNone(
        engine::requireRoomToReplay,
        () -> {
          rows.forEach(row -> drafts.add(draftAlone(row)));
          engine.shards.draftIndexes(drafts, indexes);
        });
    indexes.forEach(engine.shards::replaceIndex);
    link(drafts);
    if (replay != null) {
      drafts.forEach(draft -> replayedSums.add(draft.shard().number, draft.difference().digest()));
    }
    position = through;
    table.publish();
    engine.reclaim(2 * rows.size());
  }

  /**
   * As {@link Table#sweep}, for the stage alone: a sweep in its place among the replayed changes.
   */
  public void sweep(int shard, long horizon) {

    replay(List.of(Change.sweepShards(shard, shard + 1).at(horizon)), position);
  }

  /**
   * Merges about {@code budget} of a delta's edits, if the stage is level with the table.
   *
   * @return whether more could be merged at once
   * @throws TableFullException if the merged rows do not fit
   */
  public boolean work(int budget) {
    seal();
    if (!followsTable() || edits.isEmpty()) {
      return false;
    }
    alter(Phase.SEALED, () -> edits.merge(budget));
    engine.reclaim(2 * budget);
    return !edits.isEmpty();
  }

  /** Whether it holds one whole state: level with the table with no work left, or all replaced. */
  public boolean whole() {
    return phase == Phase.SEALED
        && replay == null
        && edits.isEmpty()
        && (followsTable() || replaced.cardinality() == Shards.COUNT);
  }

  /** The digest of the staged state, which must be {@link #whole}. */
  public Digest digest() {
    requireWhole();
    return totals().digest();
  }

  /** The same by group. */
  public GroupDigests groupDigests() {
    requireWhole();
    totals();
    return groupSums.digests();
  }

  /**
   * Whether a snapshot or chain that was just loaded has the digest that its manifest states for
   * these groups, by today's rules or by those of the release that wrote its chunks. What an open
   * {@link Replay} has done does not count.
   */
  public boolean loadedAs(Digest stated, Groups groups) {
    seal();
    require(replay != null || whole(), "the stage has work left");
    totals();
    GroupDigests sums = groupSums.digests();
    Digest loaded =
        Objects.requireNonNull(
            (replay == null ? sums : sums.minus(replayedSums.digests())).of(groups));
    return loaded.equals(stated) || (groups.isAll() && loaded.plus(formerExcess).equals(stated));
  }

  private Totals totals() {
    if (totals == null) {
      totals = Totals.of(shards);
      groupSums = Totals.byGroup(shards);
    }
    return totals;
  }

  private void count(int shard, Totals difference) {
    if (totals != null) {
      totals = totals.plus(difference);
      groupSums.add(shard, difference.digest());
    }
  }

  private ImageDraft draftAlone(RowChanges row) {
    ImageDraft draft = engine.rows.draft(row, shards[row.shard()], null);
    edits.onDrafted(row, draft);
    return draft;
  }

  /** Takes drafts that are the stage's alone. */
  void link(List<ImageDraft> drafts) {
    for (ImageDraft draft : drafts) {
      count(draft.shard().number, engine.rows.link(draft));
      if (draft.anomalies() > 0) {
        anomalies.addAndGet(draft.anomalies());
      }
    }
  }

  /** A view of the staged state, which opens only while the stage is {@link #whole}. */
  public TableView newView() {
    seal();
    return newViewIfWhole();
  }

  /** The same for any thread, which must not seal it. */
  public TableView newViewIfWhole() {
    return new TableView(engine, published);
  }

  /** While this is set and the stage lasts, views expire only when memory is short. */
  public void keepViews(boolean keep) {
    engine.keepsViews = keep;
  }

  /** As {@link Table#scan}, of the staged state, which must be {@link #whole}. */
  public Scan scan() {
    requireWhole();
    return table.scan(published, totals());
  }

  /** A shard in which staging has met damage, if there is one. */
  public OptionalInt damagedShard() {
    for (int number = 0; number < Shards.COUNT; number++) {
      if (shards[number].damaged()) {
        return OptionalInt.of(number);
      }
    }
    return OptionalInt.empty();
  }

  /** As {@link Table#scrub}, of a staged shard. */
  public boolean scrub(int number) {
    if (followsTable() && whole()) {
      shards[number].level = true;
      served[number].level = true;
    }
    return (kept && !forked(number)) || table.scrub(shards[number]);
  }

  /** Serves the staged state, which must be {@link #whole}. Open views keep their own. */
  public void switchOver() {
    switchOver(false);
  }

  /**
   * As {@link #switchOver()}.
   *
   * @param otherLog whether the state is of another log, so that the table's freshness says nothing
   *     of it
   */
  public void switchOver(boolean otherLog) {
    requireWhole();
    handOverAnomalies();
    end(served);
    table.switchTo(shards, version, position, otherLog);
  }

  /**
   * As {@link #switchOver()}, for a level stage. The version that was served becomes the table's
   * stage, and goes on following it. That stage ends by itself when the table needs its memory or
   * stages another.
   */
  public Stage switchOverKeepingServed() {
    requireWhole();
    require(followsTable(), "the stage is not level with the table");
    handOverAnomalies();
    var before = new Stage(table, engine, shards, table.version(), position);
    for (int i = 0; i < Shards.COUNT; i++) {
      before.shards[i] = served[i];
      served[i].kept = true;
      shards[i].kept = false;
    }
    before.kept = true;
    before.phase = Phase.SEALED;
    close();
    table.switchTo(shards, version, position, false);
    table.keep(before);
    return before;
  }

  private void handOverAnomalies() {
    if (anomalies() > 0) {
      table.takesAnomalies(position);
    }
  }

  /** Gives the staged state another version's number. */
  public void renumber(long other) {
    version = other;
    table.publish();
  }

  public boolean ended() {
    return phase == Phase.ENDED;
  }

  /** Whether it holds a version that has been served. */
  boolean kept() {
    return kept;
  }

  /** Drops the stage. Does nothing once it has ended. */
  public void abandon() {
    if (phase != Phase.ENDED) {
      if (editing != null) {
        editing.rows.close();
      }
      edits.discard();
      copies.forEach(Copying::discard);
      copies.clear();
      end(shards);
      table.dropStage();
    }
  }

  private void close() {
    if (replay != null) {
      replay.close();
      replay = null;
    }
    phase = Phase.ENDED;
    published.current = null;
    engine.keepsViews = false;
    engine.allocator.endStaging();
  }

  private void end(Shard[] losers) {
    close();
    for (int i = 0; i < Shards.COUNT; i++) {
      if (forked(i)) {
        engine.upkeep.discardLater(losers[i]);
      }
    }
  }

  private void requireWhole() {
    seal();
    require(whole(), "the stage is not level with the table, or has work left");
  }

  private void requirePhase(Phase expected) {
    if (phase != expected) {
      throw new IllegalStateException("the stage is " + phase.name().toLowerCase(Locale.ROOT));
    }
  }

  /** Runs one step, which spoils the stage if it fails half way. */
  private void alter(Phase expected, Runnable step) {
    requirePhase(expected);
    phase = Phase.SPOILED;
    try {
      step.run();
      phase = expected;
    } finally {
      table.publish();
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean forked(int shard) {
    return shards[shard] != served[shard];
  }

  /** Whether the stage and the table have one image of the row between them, or neither has any. */
  private boolean shared(RowChanges row) {
    try {
      return shards[row.shard()].find(row.keyHash, row.key)
          == served[row.shard()].find(row.keyHash, row.key);
    } catch (DivergedException e) {
      // A replacement does not depend on the served shard; an overlay is as damaged as its base.
      if (!replaced.get(row.shard())) {
        shards[row.shard()].markDamaged();
      }
      return false;
    }
  }

  /** Whether the row stands at the stage's position rather than following the table. */
  private boolean staged(RowChanges row) {
    return replaced.get(row.shard()) || (forked(row.shard()) && !shared(row));
  }

  boolean followsTable() {
    return phase == Phase.SEALED
        && replay == null
        && !awaitsDeltas
        && table.loaded()
        && position == table.position();
  }

  /**
   * Drafts the stage's part of changes that the table is about to apply. Returns the staged shard
   * instead if it is to share the table's new image.
   */
  @Nullable Shard draftOrShare(RowChanges row, List<ImageDraft> own) {
    int number = row.shard();
    boolean level = followsTable();
    if (!forked(number) || (replaced.get(number) && !level)) {
      return null;
    }
    if (shared(row)) {
      return shards[number];
    }
    if (level) {
      own.add(draftAlone(row));
    }
    return null;
  }

  /** The table has changed a row, in this shard and in any that {@link #draftOrShare} returned. */
  void onApplied(int shard, @Nullable Shard sharer, Totals difference) {
    if (sharer != null || !forked(shard)) {
      count(shard, difference);
    }
  }

  void advanceTo(long through) {
    position = through;
  }

  void publish(long step, long freshAsOfNanos) {
    published.current =
        whole()
            ? new State(
                step,
                shards,
                null,
                version,
                position,
                totals().rows(),
                followsTable() ? freshAsOfNanos : Table.UNKNOWN)
            : null;
    if (published.current != null) {
      counts = new Counts(position, anomalies(), totals().rows(), totals().rowBytes());
    }
  }
}
