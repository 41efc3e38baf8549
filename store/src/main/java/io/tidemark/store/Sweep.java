package io.tidemark.store;

import io.tidemark.core.Change;
import io.tidemark.core.Shards;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.row.RowLayout;
import io.tidemark.store.memory.Block;
import io.tidemark.store.memory.Slot;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/** Turns the sweep of some shards into changes to rows, which then take the way of all others. */
public final class Sweep {
  /** A sweep covers about as many rows as a host changes in a millisecond, or else one shard. */
  private static final int STEP_ROWS = 500;

  private static final int STEP_SHARDS = 256;

  /**
   * The shards that one sweep may cover.
   *
   * @param frees whether they hold an expired tag
   */
  public record Step(int endShard, boolean frees) {}

  private Sweep() {}

  /** The step that starts at a shard. For the table's writer. */
  public static Step next(Table table, int firstShard, long horizon) {
    var found = new ArrayList<Change>();
    int end = firstShard;
    int limit = Math.min(Shards.COUNT, firstShard + STEP_SHARDS);
    for (long rows = 0; end < limit && rows < STEP_ROWS; end++) {
      Shard shard = table.shards()[end];
      rows += shard.rows + shard.rowBytes / RowLayout.MAX_BYTES;
      collect(shard, horizon, found);
    }
    return new Step(end, !found.isEmpty());
  }

  /**
   * The same changes, with one in the place of each sweep for every row that it may alter in either
   * set of shards.
   */
  @SuppressWarnings("ReferenceEquality")
  static List<Change> expand(List<Change> changes, Shard[] shards, Shard[] others) {
    if (!anyIn(changes)) {
      return changes;
    }
    var expanded = new ArrayList<Change>();
    for (int i = 0; i < changes.size(); i++) {
      Change change = changes.get(i);
      if (change.op() != Change.Op.SWEEP) {
        expanded.add(change);
        continue;
      }
      for (int number = change.firstShard(); number < change.endShard(); number++) {
        collect(shards[number], change.time(), expanded);
        if (others[number] != shards[number]) {
          collect(others[number], change.time(), expanded);
        }
      }
      // The shards do not show these yet.
      for (Change earlier : changes.subList(0, i)) {
        int number = Shards.of(earlier.key());
        if (number >= change.firstShard()
            && number < change.endShard()
            && earlier.earliestDeadline() <= change.time()) {
          expanded.add(Change.sweep(earlier.key(), change.time()));
        }
      }
    }
    return expanded;
  }

  public static boolean anyIn(List<Change> changes) {
    for (Change change : changes) {
      if (change.op() == Change.Op.SWEEP) {
        return true;
      }
    }
    return false;
  }

  private static void collect(Shard shard, long horizon, List<Change> changes) {
    try {
      if (!shard.damaged()) {
        forEachExpiring(
            shard.content(),
            horizon,
            image -> changes.add(Change.sweep(Block.key(image), horizon)));
      }
    } catch (DivergedException | MalformedException e) {
      shard.markDamaged();
    }
  }

  /** Visits the image of each row that has a tag expired by the horizon. */
  static void forEachExpiring(ShardRows rows, long horizon, LongConsumer visitor) {
    var finder = new TagFinder();
    rows.forEach(slot -> {
      long image = Slot.address(slot);
      if (finder.anyExpired(Block.tags(image), Block.end(image), horizon)) {
        visitor.accept(image);
      }
    });
  }
}
