package io.tidemark.store;

import io.tidemark.core.Digest;
import io.tidemark.core.Encoder;
import io.tidemark.core.MalformedException;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.TagCursor;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * A delta's tag edits to rows that have changed since its position, waiting for their stage to draw
 * level with the table.
 *
 * <p>Until then an edited key is staged as a partial row, which takes every logged change. As
 * changes act tag by tag, the whole row is then the edited names from the partial row and all other
 * tags from the served one.
 */
final class Edits {
  /** One chunk's edits, off the heap. The hash guards them, as no scrub does. */
  private record Pending(long block, int length, Digest hash) {}

  private final Engine engine;
  private final Deque<Pending> pending = new ArrayDeque<>();
  private final Encoder partialRow = new Encoder(0);
  private final Encoder servedRow = new Encoder(0);
  private final Encoder merged = new Encoder(0);
  private final TagCursor set = new TagCursor();
  private final TagCursor removed = new TagCursor();
  private final TagCursor partial = new TagCursor();
  private final TagCursor served = new TagCursor();
  private byte[] entries = {};
  private RowChunk.@Nullable Cursor next;

  Edits(Engine engine) {
    this.engine = engine;
  }

  void add(Encoder edits) {
    if (edits.length() > 0) {
      long block = engine.shards.newBlock(0, edits.length());
      Block.write(Block.body(block), edits.array(), 0, edits.length());
      pending.add(
          new Pending(block, edits.length(), Digest.ofBytes(edits.array(), 0, edits.length())));
    }
  }

  boolean isEmpty() {
    return next == null && pending.isEmpty();
  }

  /** Merges about {@code budget} rows. The two sets of shards must be at the same position. */
  void merge(Shard[] staged, Shard[] live, int budget) {
    for (int left = budget; left > 0 && !isEmpty(); left--) {
      RowChunk.Cursor edit = next == null ? takeChunk() : next;
      long keyHash = Shards.hash(entries, edit.keyOffset(), edit.keyLength());
      Shard shard = staged[Shards.of(keyHash)];
      try {
        merge(edit, keyHash, shard, live[shard.number]);
        left -= Block.cost(merged.length()) - 1;
      } catch (DivergedException | MalformedException e) {
        shard.markDamaged();
      }
      next = edit.next() ? edit : null;
    }
  }

  private RowChunk.Cursor takeChunk() {
    Pending chunk = pending.element();
    entries = new byte[chunk.length];
    Block.read(Block.body(chunk.block), entries, 0, chunk.length);
    if (!Digest.ofBytes(entries, 0, chunk.length).equals(chunk.hash)) {
      throw new DivergedException("the memory of a staged delta is damaged");
    }
    engine.reclaimer.retire(pending.remove().block);
    var cursor = new RowChunk(0, Shards.COUNT, entries).cursor();
    cursor.next();
    return cursor;
  }

  private void merge(RowChunk.Cursor edit, long keyHash, Shard shard, Shard live) {
    long partialSlot = shard.find(keyHash, entries, edit.keyOffset(), edit.keyLength());
    long servedSlot = live.find(keyHash, entries, edit.keyOffset(), edit.keyLength());
    if (!Slot.live(servedSlot)) {
      return;
    }
    engine.rows.read(partialSlot, partialRow);
    combine(entries, edit, servedSlot);
    // Expiry may have taken the partial row, but not the tags that it lacked.
    if (Slot.live(partialSlot) || merged.length() > edit.tagsOffset() - edit.rowOffset()) {
      put(shard, keyHash, partialSlot);
    }
  }

  /** Edits a row that stands at the delta's position, and returns its new size. */
  int applyNow(byte[] chunk, RowChunk.Cursor edit, long keyHash, Shard shard, long slot) {
    partialRow.length(0).raw(chunk, edit.rowOffset(), edit.rowLength());
    combine(chunk, edit, slot);
    put(shard, keyHash, slot);
    return merged.length();
  }

  private void combine(byte[] chunk, RowChunk.Cursor edit, long servedSlot) {
    engine.rows.read(servedSlot, servedRow);
    int keyBytes = edit.tagsOffset() - edit.rowOffset();
    boolean morePartial = open(partial, partialRow, keyBytes);
    boolean moreServed = open(served, servedRow, keyBytes);
    boolean moreSet = set.reset(chunk, edit.tagsOffset(), edit.tagsLength()).next();
    boolean moreRemoved = removed.reset(chunk, edit.removedOffset(), edit.removedLength()).next();
    merged.length(0).raw(chunk, edit.rowOffset(), keyBytes);
    int copied = keyBytes;
    while (moreSet || moreRemoved) {
      int order = !moreRemoved ? -1 : !moreSet ? 1 : set.compareName(removed);
      TagCursor name = order <= 0 ? set : removed;
      while (moreServed && served.compareName(name) < 0) {
        moreServed = served.next();
      }
      merged.raw(servedRow.array(), copied, served.start() - copied);
      if (moreServed && served.compareName(name) == 0) {
        moreServed = served.next();
      }
      copied = served.start();
      while (morePartial && partial.compareName(name) < 0) {
        morePartial = partial.next();
      }
      if (morePartial && partial.compareName(name) == 0) {
        partial.copyTo(merged);
      }
      moreSet = order <= 0 ? set.next() : moreSet;
      moreRemoved = order >= 0 ? removed.next() : moreRemoved;
    }
    merged.raw(servedRow.array(), copied, servedRow.length() - copied);
  }

  private void put(Shard shard, long keyHash, long previous) {
    engine.requireRoomToStage(merged.length());
    engine.rows.put(shard, keyHash, previous, merged.array(), merged.length());
  }

  private static boolean open(TagCursor tags, Encoder row, int keyBytes) {
    return tags.reset(row.array(), keyBytes, row.length() - keyBytes).next();
  }

  void discard() {
    pending.forEach(chunk -> engine.reclaimer.retire(chunk.block));
    pending.clear();
    next = null;
  }
}
