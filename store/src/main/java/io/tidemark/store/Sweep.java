package io.tidemark.store;

import io.tidemark.core.Change;
import io.tidemark.core.MalformedException;
import java.util.ArrayList;
import java.util.List;

/** Turns the sweep of a shard into changes, which then take the way of all others. */
final class Sweep {
  private Sweep() {}

  /** A change for each row that has a tag expired by the horizon, in the shard or in its twin. */
  static List<Change> changes(Shard shard, long horizon) {
    var changes = new ArrayList<Change>();
    collect(shard, horizon, changes);
    if (shard.twin != null) {
      collect(shard.twin, horizon, changes);
    }
    return changes;
  }

  private static void collect(Shard shard, long horizon, List<Change> changes) {
    var finder = new TagFinder();
    try {
      shard
          .content()
          .forEach(slot -> {
            long image = Slot.address(slot);
            if (finder.anyExpired(Block.tags(image), Block.end(image), horizon)) {
              changes.add(Change.sweep(Block.key(image), horizon));
            }
          });
    } catch (DivergedException | MalformedException e) {
      shard.markDamaged();
    }
  }
}
