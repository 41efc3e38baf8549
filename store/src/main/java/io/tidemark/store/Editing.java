package io.tidemark.store;

import io.tidemark.core.Change;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Tags;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.row.RowLayout;
import io.tidemark.store.layout.Index;
import io.tidemark.store.memory.Block;
import io.tidemark.store.memory.Slot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One chunk's tag edits on their way into a stage's shards, a few at a time.
 *
 * <p>Most rows have not changed since the delta's position, so the served image is the one that the
 * edit was made for, and takes it like any change. The edits of other rows wait in {@link Edits}.
 */
final class Editing {
  /**
   * What an edit takes from a budget of rows that are only copied, if no other thread has worked it
   * out.
   */
  private static final int COST = 5;

  final LookaheadQueue rows;

  private final Engine engine;
  private final Shard[] served;
  private final Shard[] staged;
  private final Edits edits;
  private final long unchangedBefore;
  private final BitSet replaced;
  private final boolean first;
  private final byte[] entries;
  private final RowChunk.Cursor ahead;
  private final RowChunk.Cursor entry;

  /**
   * Served images made before the step {@code unchangedBefore} are as of the delta's position.
   *
   * @param replaced if the stage has replaced any shards, only those take the delta
   * @param first whether the stage has taken nothing before this delta
   */
  Editing(
      Engine engine,
      Shard[] served,
      Shard[] staged,
      Edits edits,
      RowChunk chunk,
      long unchangedBefore,
      BitSet replaced,
      boolean first) {
    this.replaced = replaced;
    this.first = first;
    this.engine = engine;
    this.served = served;
    this.staged = staged;
    this.edits = edits;
    this.unchangedBefore = unchangedBefore;
    entries = chunk.entries();
    ahead = chunk.cursor();
    entry = chunk.cursor();
    rows = new LookaheadQueue(this::nextGroup, this::prefetch);
  }

  private void prefetch(List<RowChanges> share) {
    if (share.getLast().staged == null || !first) {
      engine.prefetch.rows(share, staged);
    }
  }

  private @Nullable Lookahead nextGroup() {
    var group = new ArrayList<RowChanges>();
    while (group.size() < LookaheadQueue.GROUP && ahead.next()) {
      group.add(asChanges(ahead));
    }
    return group.isEmpty() ? null : new Lookahead(engine, this::workOut).of(group);
  }

  /** Leaves the writer no image of a row that has changed since a first delta's position. */
  private void workOut(Lookahead.Tools tools, List<RowChanges> share) {
    tools.prefetch().images(share, staged);
    for (RowChanges row : share) {
      long slot = staged[row.shard()].find(row.keyHash, row.key);
      if (!row.changes.isEmpty() && Slot.live(slot) && (!first || isUnchanged(slot))) {
        row.staged = tools.rows().workOut(row, slot);
      }
    }
  }

  private boolean isUnchanged(long servedSlot) {
    return Block.born(Slot.address(servedSlot)) < unchangedBefore;
  }

  /**
   * What another thread has made of the image that both twins still have, or null. That thread has
   * checked the image, so the writer need not read it at all.
   */
  private @Nullable NextImage workedOut(RowChanges row, Shard shard) {
    NextImage seen = row.staged;
    NextImage next = first && seen != null ? row.after(seen.previous()) : null;
    return next != null
            && next.exists()
            && !Slot.inline(next.previous())
            && Index.holds(shard.index(), next.previous())
            && ShardWriter.sharedWithTwin(shard, next.previous())
        ? next
        : null;
  }

  /** Places edits for about {@code budget} rows, and says whether any may be left. */
  boolean advance(int budget) {
    int left = budget;
    do {
      RowChanges row = rows.poll();
      if (row == null) {
        edits.flush();
        return false;
      }
      entry.next();
      boolean wanted = replaced.isEmpty() || replaced.get(row.shard());
      left -=
          wanted ? fork(row.shard()) + (row.staged == null ? COST : 1) * Block.cost(place(row)) : 1;
    } while (left > 0 && !rows.isWaiting());
    return true;
  }

  /** A large edit gets no changes, as it might be over their limit. */
  private RowChanges asChanges(RowChunk.Cursor edit) {
    var row = new RowChanges(copy(edit.keyOffset(), edit.keyLength()));
    if (edit.tagsLength() + edit.removedLength() <= RowLayout.MAX_BYTES) {
      row.changes.add(
          change(Change.Op.REMOVE_TAGS, row, edit.removedOffset(), edit.removedLength()));
      row.changes.add(change(Change.Op.SET_TAGS, row, edit.tagsOffset(), edit.tagsLength()));
    }
    return row;
  }

  /** Gives the shard a twin if it has none yet, and returns what that cost. */
  @SuppressWarnings("ReferenceEquality")
  private int fork(int number) {
    if (staged[number] != served[number]) {
      return 0;
    }
    engine.requireRoomToStage((long) Long.BYTES * Index.capacity(served[number].index()));
    staged[number] = engine.shards.equalTwin(served[number], 0);
    return 1 + staged[number].slots / 256;
  }

  /** Places the edit at which {@code entry} stands, and returns about how many bytes it wrote. */
  private int place(RowChanges row) {
    Shard shard = staged[row.shard()];
    try {
      NextImage ready = workedOut(row, shard);
      if (ready != null) {
        return edits.put(shard, row, ready);
      }
      long slot = shard.find(row.keyHash, row.key);
      // A row that the stage has of its own stands at the delta's position.
      boolean own =
          replaced.get(shard.number) || slot != served[shard.number].find(row.keyHash, row.key);
      Decoder.require(!own || !first, "a key is staged twice");
      Decoder.require(
          replaced.isEmpty() || Slot.live(slot), "a delta edits a row that its base lacks");
      if (!Slot.live(slot) || (!own && (!isUnchanged(slot) || row.changes.isEmpty()))) {
        return placePartial(shard, row, slot);
      }
      if (own && replaced.isEmpty()) {
        edits.note(Edits.Note.EDITED, row.key, EditMerger.names(entries, entry));
      }
      if (row.changes.isEmpty()) {
        return edits.applyNow(entries, entry, row, shard, slot);
      }
      long usedBefore = engine.allocator.usedBytes();
      var drafts = new ArrayList<ImageDraft>(1);
      engine.drafting.allOrNone(
          engine::requireRoomToReplay, () -> drafts.add(engine.rows.draft(row, shard, null)));
      engine.rows.link(drafts.getFirst());
      return (int) Math.max(0, engine.allocator.usedBytes() - usedBefore);
    } catch (DivergedException e) {
      shard.markDamaged();
      return 0;
    }
  }

  private int placePartial(Shard shard, RowChanges row, long previous) {
    byte[] partial = copy(entry.rowOffset(), entry.rowLength());
    engine.requireRoomToStage(partial.length);
    engine.rows.put(shard, row.keyHash, previous, partial, partial.length);
    edits.notePartial(row.key, entries, entry);
    return partial.length;
  }

  private Change change(Change.Op op, RowChanges row, int offset, int length) {
    return new Change(op, row.key, Tags.fromEncoded(copy(offset, length)), 0);
  }

  private byte[] copy(int offset, int length) {
    return Arrays.copyOfRange(entries, offset, offset + length);
  }
}
