package io.tidemark.store;

import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.row.Deadlines;
import io.tidemark.store.layout.Pages;
import io.tidemark.store.memory.Block;
import io.tidemark.store.memory.Slot;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The tag edits of deltas to rows that have changed since their positions, waiting for their stage
 * to draw level with the table.
 *
 * <p>Until then an edited key is staged as a partial row, which takes every logged change and any
 * later delta. As changes act tag by tag, the whole row is then the edited names from the partial
 * row and all other tags from the served one.
 */
final class Edits {
  /** What a delta has done to a key. */
  enum Note {
    /** It has staged a partial row with these names. */
    PARTIAL,
    /** It has edited these names in a row that an earlier delta staged, which may be partial. */
    EDITED,
    /** It has replaced such a row with a whole one, or deleted it. */
    REPLACED
  }

  /** Some notes of one shard, off the heap. The hash guards them, as no scrub does. */
  private record Pending(long block, int length, Digest hash) {}

  private static final List<Note> NOTES = List.of(Note.values());

  /** What a merge takes from a budget of rows, if no other thread has worked it out. */
  private static final int COST = 10;

  private final Engine engine;
  private final NavigableMap<Integer, List<Pending>> pending = new TreeMap<>();
  private final Encoder notes = new Encoder(0);
  private int notesShard;
  private final Deque<RowChanges> merges = new ArrayDeque<>();
  private final Shard[] staged;
  private final Shard[] served;
  final LookaheadQueue rows;
  private final EditMerger merger = new EditMerger();
  private final EmptiedRows emptied = new EmptiedRows();
  private boolean doubtful;

  Edits(Engine engine, Shard[] staged, Shard[] served) {
    this.engine = engine;
    this.staged = staged;
    this.served = served;
    rows =
        new LookaheadQueue(
            this::nextGroup,
            share -> {
              engine.prefetch.rows(share, staged);
              engine.prefetch.rows(share, served);
            });
  }

  /** The caller must {@link #flush} after its last. */
  void note(Note what, byte[] key, byte[] names) {
    note(what, key, names, Deadlines.NEVER);
  }

  /** An edit sets its row's first tag to expire, so no other has an earlier deadline. */
  void notePartial(byte[] key, byte[] entries, RowChunk.Cursor edit) {
    long first =
        Deadlines.earliest(entries, edit.tagsOffset(), edit.tagsOffset() + edit.tagsLength());
    note(Note.PARTIAL, key, EditMerger.names(entries, edit), first);
  }

  /** The log has changed a row that may be partial. */
  void onDrafted(RowChanges row, ImageDraft draft) {
    if (!Slot.live(draft.slot() == 0 ? draft.previous() : draft.slot()) && !isEmpty()) {
      emptied.leftAbsent(row);
    }
  }

  private void note(Note what, byte[] key, byte[] names, long firstDeadline) {
    int shard = Shards.of(key);
    if (shard != notesShard) {
      flush();
      notesShard = shard;
    }
    notes.u8(NOTES.indexOf(what)).bytes(key).bytes(names).varint(firstDeadline);
  }

  void flush() {
    if (notes.length() > 0) {
      long block = engine.shards.newBlock(0, notes.length());
      Block.write(Block.body(block), notes.array(), 0, notes.length());
      pending
          .computeIfAbsent(notesShard, _ -> new ArrayList<>())
          .add(
              new Pending(block, notes.length(), Digest.ofBytes(notes.array(), 0, notes.length())));
      notes.length(0);
    }
  }

  boolean isEmpty() {
    return rows.isEmpty() && merges.isEmpty() && pending.isEmpty();
  }

  /**
   * Merges about {@code budget} rows. The two sets of shards must be at the same position.
   *
   * @throws DivergedException if only the version's chain can give one of them
   */
  void merge(int budget) {
    int left = budget;
    for (RowChanges row; left > 0 && (row = rows.poll()) != null; ) {
      try {
        left -= (row.staged == null ? COST : 1) * Block.cost(merge(row));
      } catch (DivergedException | MalformedException e) {
        staged[row.shard()].markDamaged();
      }
      left = rows.isWaiting() ? 0 : left;
    }
    if (doubtful) {
      throw new DivergedException(
          "a row has since lost all its tags, and the delta does not show whether it is empty or absent");
    }
    if (isEmpty()) {
      rows.close();
      emptied.clear();
    }
  }

  private @Nullable Lookahead nextGroup() {
    while (merges.size() < LookaheadQueue.GROUP && !pending.isEmpty()) {
      takeShard();
    }
    List<RowChanges> group =
        Stream.generate(merges::remove)
            .limit(Math.min(merges.size(), LookaheadQueue.GROUP))
            .toList();
    return group.isEmpty() ? null : new Lookahead(engine, this::workOut).of(group);
  }

  private void workOut(Lookahead.Tools tools, List<RowChanges> share) {
    tools.prefetch().images(share, staged);
    tools.prefetch().images(share, served);
    for (RowChanges row : share) {
      long servedSlot = served[row.shard()].find(row.keyHash, row.key);
      NextImage next =
          Slot.live(servedSlot) && !Pages.paged(Slot.address(servedSlot))
              ? merged(
                  tools.rows(),
                  tools.merger(),
                  row,
                  staged[row.shard()].find(row.keyHash, row.key),
                  servedSlot)
              : null;
      if (next != null) {
        row.mergedFrom = servedSlot;
        row.staged = row.keep(next);
      }
    }
  }

  private void takeShard() {
    var partial = new LinkedHashMap<RowChanges, byte[]>();
    for (Pending each : pending.firstEntry().getValue()) {
      var bytes = new byte[each.length];
      Block.read(Block.body(each.block), bytes, 0, each.length);
      if (!Digest.ofBytes(bytes, 0, each.length).equals(each.hash)) {
        throw new DivergedException("the memory of a staged delta is damaged");
      }
      for (var in = new Decoder(bytes); in.hasMore(); ) {
        Note what = NOTES.get(in.u8());
        var row = new RowChanges(in.bytes());
        byte[] names = in.bytes();
        row.firstDeadline = in.varint();
        switch (what) {
          case PARTIAL -> partial.merge(row, names, EditMerger::union);
          case EDITED ->
              partial.computeIfPresent(row, (_, earlier) -> EditMerger.union(earlier, names));
          case REPLACED -> partial.remove(row);
        }
      }
    }
    retire(pending.pollFirstEntry().getValue());
    partial.forEach((row, names) -> {
      row.names = names;
      merges.add(row);
    });
  }

  /** Returns the size of the merged row. */
  private int merge(RowChanges row) {
    Shard shard = staged[row.shard()];
    long partialSlot = shard.find(row.keyHash, row.key);
    long servedSlot = served[row.shard()].find(row.keyHash, row.key);
    NextImage next = row.after(partialSlot);
    if (next == null || row.mergedFrom != servedSlot) {
      next =
          Slot.live(servedSlot) || Slot.live(partialSlot)
              ? merged(engine.rows, merger, row, partialSlot, servedSlot)
              : null;
    }
    if (!emptied.isCertain(row, Slot.live(partialSlot), engine.viewClock.atLeast(0))) {
      doubtful |= hasNoTags(row, partialSlot, servedSlot);
    }
    return next == null ? 0 : put(shard, row, next);
  }

  private boolean hasNoTags(RowChanges row, long partialSlot, long servedSlot) {
    int keyBytes = merger.servedRow.length(0).bytes(row.key).length();
    return whole(engine.rows, merger, row, partialSlot, servedSlot).length() == keyBytes;
  }

  /**
   * Also with no served row, only the edited names count. An increment of another has given the
   * partial row a tag whose true deadline may have passed.
   */
  private static Encoder whole(
      RowWriter rows, EditMerger merger, RowChanges row, long partialSlot, long servedSlot) {
    rows.read(partialSlot, merger.partialRow);
    if (Slot.live(servedSlot)) {
      rows.read(servedSlot, merger.servedRow);
    } else {
      merger.servedRow.length(0).bytes(row.key);
    }
    return merger.merge(row.key.length, row.names);
  }

  /** Null if the row does not exist. */
  private static @Nullable NextImage merged(
      RowWriter rows, EditMerger merger, RowChanges row, long partialSlot, long servedSlot) {
    Encoder whole = whole(rows, merger, row, partialSlot, servedSlot);
    // Expiry may have taken the partial row, but not the tags that it lacked.
    return Slot.live(partialSlot) || whole.length() > merger.partialRow.length()
        ? rows.pack(row.keyHash, partialSlot, whole.array(), whole.length())
        : null;
  }

  /** Edits a row that stands at the delta's position, and returns its new size. */
  int applyNow(byte[] entries, RowChunk.Cursor edit, RowChanges row, Shard shard, long slot) {
    merger.partialRow.length(0).raw(entries, edit.rowOffset(), edit.rowLength());
    engine.rows.read(slot, merger.servedRow);
    Encoder whole = merger.merge(row.key.length, EditMerger.names(entries, edit));
    return put(shard, row, engine.rows.pack(row.keyHash, slot, whole.array(), whole.length()));
  }

  int put(Shard shard, RowChanges row, NextImage next) {
    engine.requireRoomToStage(next.length());
    engine.rows.put(shard, row.keyHash, next);
    return next.length();
  }

  void discard() {
    pending.values().forEach(this::retire);
    pending.clear();
    merges.clear();
    rows.close();
  }

  private void retire(List<Pending> blocks) {
    blocks.forEach(each -> engine.reclaimer.retire(each.block));
  }
}
