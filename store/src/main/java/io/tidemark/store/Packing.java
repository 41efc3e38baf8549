package io.tidemark.store;

import io.tidemark.core.codec.MalformedException;
import io.tidemark.store.layout.Pages;
import io.tidemark.store.memory.Block;
import io.tidemark.store.memory.Slot;

/** Measures how well a table's rows are packed. Keys are hashed, so any shards are a sample. */
final class Packing {
  private long storedBytes;

  private Packing() {}

  /** What about so many rows take in memory, as a share of their text; 0 if that is not known. */
  static double share(Shard[] shards, int sampledRows) {
    var sample = new Packing();
    long rows = 0;
    long rowBytes = 0;
    try {
      for (int i = 0; i < shards.length && rows < sampledRows; i++) {
        if (shards[i].rows > 0) {
          shards[i].content().forEach(sample::add);
          rows += shards[i].rows;
          rowBytes += shards[i].rowBytes;
        }
      }
    } catch (DivergedException | MalformedException e) {
      return 0; // The scrub reports it.
    }
    return rowBytes == 0 ? 0 : (double) sample.storedBytes / rowBytes;
  }

  private void add(long slot) {
    if (Slot.live(slot)) {
      long image = Slot.address(slot);
      storedBytes += Block.end(image) - Block.body(image);
      long list = Pages.paged(image) ? Pages.list(Block.tags(image)) : 0;
      for (int i = 0; list != 0 && i < Pages.count(list, Block.end(image)); i++) {
        long page = Pages.page(list, i);
        storedBytes += Block.end(page) - Pages.tags(page);
      }
    }
  }
}
