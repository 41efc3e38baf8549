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
    long index = shard.index();
    for (int position = 0; position < Index.capacity(index); position++) {
      long slot = Index.get(index, position);
      try {
        long image = Slot.live(slot) ? Block.image(slot, shard.number) : 0;
        if (image != 0 && finder.anyExpired(Block.tags(image), Block.end(image), horizon)) {
          if (!Seal.holdsFor(slot)) {
            throw Block.damaged(shard.number);
          }
          changes.add(Change.sweep(Block.key(image), horizon));
        }
      } catch (DivergedException | MalformedException e) {
        shard.markDamaged();
      }
    }
  }
}
