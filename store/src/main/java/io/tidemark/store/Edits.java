package io.tidemark.store;

import io.tidemark.core.Decoder;
import io.tidemark.core.Digest;
import io.tidemark.core.Encoder;
import io.tidemark.core.MalformedException;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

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

  /** A partial row, and the names in which it is right. */
  private record Merge(RowChanges row, byte[] names) {}

  private static final List<Note> NOTES = List.of(Note.values());

  private final Engine engine;
  private final NavigableMap<Integer, List<Pending>> pending = new TreeMap<>();
  private final Encoder notes = new Encoder(0);
  private int notesShard;
  private final Deque<Merge> merges = new ArrayDeque<>();
  private final EditMerger merger = new EditMerger();

  Edits(Engine engine) {
    this.engine = engine;
  }

  /** The caller must {@link #flush} after its last. */
  void note(Note what, byte[] key, byte[] names) {
    int shard = Shards.of(key);
    if (shard != notesShard) {
      flush();
      notesShard = shard;
    }
    notes.u8(NOTES.indexOf(what)).bytes(key).bytes(names);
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
    return merges.isEmpty() && pending.isEmpty();
  }

  /** Merges about {@code budget} rows. The two sets of shards must be at the same position. */
  void merge(Shard[] staged, Shard[] live, int budget) {
    for (int left = budget; left > 0 && !isEmpty(); left--) {
      Merge next = merges.poll();
      if (next == null) {
        takeShard();
        next = merges.poll();
      }
      if (next == null) {
        continue;
      }
      Shard shard = staged[next.row.shard()];
      try {
        left -= Block.cost(merge(next, shard, live[shard.number])) - 1;
      } catch (DivergedException | MalformedException e) {
        shard.markDamaged();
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
        switch (what) {
          case PARTIAL -> partial.merge(row, names, EditMerger::union);
          case EDITED ->
              partial.computeIfPresent(row, (_, earlier) -> EditMerger.union(earlier, names));
          case REPLACED -> partial.remove(row);
        }
      }
    }
    retire(pending.pollFirstEntry().getValue());
    partial.forEach((row, names) -> merges.add(new Merge(row, names)));
  }

  /** Returns the size of the merged row. */
  private int merge(Merge merge, Shard shard, Shard live) {
    RowChanges row = merge.row;
    long partialSlot = shard.find(row.keyHash, row.key);
    long servedSlot = live.find(row.keyHash, row.key);
    if (!Slot.live(servedSlot)) {
      return 0;
    }
    engine.rows.read(partialSlot, merger.partialRow);
    engine.rows.read(servedSlot, merger.servedRow);
    Encoder merged = merger.merge(row.key.length, merge.names);
    // Expiry may have taken the partial row, but not the tags that it lacked.
    boolean exists = Slot.live(partialSlot) || merged.length() > merger.partialRow.length();
    return exists ? put(shard, row, partialSlot, merged) : 0;
  }

  /** Edits a row that stands at the delta's position, and returns its new size. */
  int applyNow(byte[] entries, RowChunk.Cursor edit, RowChanges row, Shard shard, long slot) {
    merger.partialRow.length(0).raw(entries, edit.rowOffset(), edit.rowLength());
    engine.rows.read(slot, merger.servedRow);
    return put(shard, row, slot, merger.merge(row.key.length, EditMerger.names(entries, edit)));
  }

  private int put(Shard shard, RowChanges row, long previous, Encoder merged) {
    engine.requireRoomToStage(merged.length());
    engine.rows.put(shard, row.keyHash, previous, merged.array(), merged.length());
    return merged.length();
  }

  void discard() {
    pending.values().forEach(this::retire);
    pending.clear();
    merges.clear();
  }

  private void retire(List<Pending> blocks) {
    blocks.forEach(each -> engine.reclaimer.retire(each.block));
  }
}
