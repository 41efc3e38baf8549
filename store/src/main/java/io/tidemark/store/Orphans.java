package io.tidemark.store;

import io.tidemark.core.codec.MalformedException;
import io.tidemark.store.layout.Index;
import io.tidemark.store.layout.Pages;
import io.tidemark.store.memory.Allocator;
import io.tidemark.store.memory.Block;
import io.tidemark.store.memory.Slot;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;

/** The pages that are left behind when a shard is cleared, as rot has cut the way to them. */
final class Orphans {
  private Orphans() {}

  /** Reads every block's header, so it is only for a table that has no other room. */
  static void retire(Engine engine, BitSet cleared, Shard[] shards) {
    Allocator memory = engine.allocator;
    var nameless = new HashSet<Long>();
    for (long block = memory.takenFrom(0); block != 0; block = memory.takenFrom(block + 1)) {
      if (!memory.inUse(block) || Block.kind(block) != Block.PAGE) {
        continue;
      }
      if (!Block.sound(block, Block.shard(block))) {
        nameless.add(block);
      } else if (cleared.get(Block.shard(block))) {
        engine.reclaimer.retire(block);
      }
    }
    for (int number = 0; number < shards.length && !nameless.isEmpty(); number++) {
      removePagesOf(shards[number], nameless);
    }
    nameless.forEach(engine.reclaimer::retire);
  }

  private static void removePagesOf(Shard shard, Set<Long> pages) {
    for (int position = 0; position < Index.capacity(shard.index()); position++) {
      long slot = Index.get(shard.index(), position);
      if (Slot.kind(slot) == Slot.PAGED && Block.soundImage(slot, shard.number)) {
        long list = Pages.list(Block.tags(Slot.block(slot)));
        for (int page = 0; page < Pages.count(list, Block.end(Slot.block(slot))); page++) {
          try {
            pages.remove(Pages.address(list, page));
          } catch (MalformedException e) {
            // No reader follows that entry either.
          }
        }
      }
    }
  }
}
