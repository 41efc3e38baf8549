package io.tidemark.store;

import io.tidemark.core.Change;
import io.tidemark.core.MalformedException;
import io.tidemark.core.RowEditor;
import org.jspecify.annotations.Nullable;

/** Turns changes into new images, and keeps the shards' totals in step. */
final class RowWriter {
  private final ShardWriter shards;
  private final RowEditor editor = new RowEditor();
  private long anomalies;

  RowWriter(ShardWriter shards) {
    this.shards = shards;
  }

  /** How many changes have met a non-number, an overflow or the row limit, in any version. */
  long anomalies() {
    return anomalies;
  }

  /**
   * Applies a row's changes, and returns the difference that they make. A row that cannot be read
   * marks its shard as damaged.
   *
   * @param sharer a twin that holds the same image, and is to get the same new one
   */
  Totals apply(RowChanges row, Shard shard, @Nullable Shard sharer) {
    try {
      long previous = shard.find(row.keyHash, row.key);
      if (previous != 0 && !shards.genuine(previous, shard.number)) {
        throw Block.damaged(shard.number);
      }
      Totals before = load(previous, row.key);
      for (Change change : row.changes) {
        if (editor.apply(change) != RowEditor.Outcome.APPLIED) {
          anomalies++;
        }
      }
      if (!editor.exists() && !Slot.live(previous)) {
        return Totals.NONE;
      }
      Totals after =
          editor.exists() ? Totals.ofRow(editor.array(), 0, editor.length()) : Totals.NONE;
      long slot =
          shards.newImage(
              row.keyHash, previous, editor.exists(), editor.array(), 0, editor.length());
      shards.link(shard, previous, slot);
      Totals difference = after.minus(before);
      shard.count(difference);
      if (sharer != null) {
        shards.link(sharer, previous, slot);
        sharer.count(difference);
      }
      return difference;
    } catch (DivergedException | MalformedException e) {
      shard.markDamaged();
      if (sharer != null) {
        sharer.markDamaged();
      }
      return Totals.NONE;
    }
  }

  /** Sets a row outright. */
  void put(Shard shard, long keyHash, long previous, byte[] row, int length) {
    Totals before = totalsOf(previous);
    shards.link(shard, previous, shards.newImage(keyHash, previous, true, row, 0, length));
    shard.count(Totals.ofRow(row, 0, length).minus(before));
  }

  /** What the slot's row amounts to, if it has one. */
  Totals totalsOf(long slot) {
    return Slot.live(slot) ? load(slot) : Totals.NONE;
  }

  private Totals load(long slot, byte[] key) {
    if (Slot.live(slot)) {
      return load(slot);
    }
    editor.loadAbsent(key);
    return Totals.NONE;
  }

  /** Hashes what memory really holds, so that rot in a row shows in the digest when it changes. */
  private Totals load(long slot) {
    long block = Slot.address(slot);
    int length = Block.length(block);
    Block.read(Block.body(block), editor.buffer(length), 0, length);
    return Totals.ofRow(editor.loaded(length).array(), 0, length);
  }
}
