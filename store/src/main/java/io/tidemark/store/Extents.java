package io.tidemark.store;

import static io.tidemark.store.memory.Space.MEMORY;

import io.tidemark.store.layout.Buckets;
import io.tidemark.store.memory.Allocator;
import io.tidemark.store.memory.Block;
import io.tidemark.store.memory.Slot;
import java.lang.foreign.MemorySegment;

/** Moves and retires the blocks of {@link Buckets}. Belongs to the writer. */
final class Extents {
  private final Allocator allocator;
  private final Drafting drafting;
  private final Reclaimer reclaimer;
  private final Renewal renewal;

  Extents(Allocator allocator, Drafting drafting, Reclaimer reclaimer, Renewal renewal) {
    this.allocator = allocator;
    this.drafting = drafting;
    this.reclaimer = reclaimer;
    this.renewal = renewal;
  }

  /** Retires a shard's buckets. An extent that cannot be told from another's is left alone. */
  void retire(Shard shard) {
    long buckets = shard.buckets();
    if (buckets == Buckets.NONE) {
      return;
    }
    long retired = 0;
    long retiredEnd = 0;
    for (int number = 0; number < Buckets.count(buckets); number++) {
      long bucket = Buckets.address(buckets, Buckets.entry(buckets, number));
      if (retired < bucket && bucket < retiredEnd) {
        continue;
      }
      long extent = allocator.blockAround(bucket);
      if (allocator.inUse(extent)
          && Block.sound(extent, shard.number)
          && Block.kind(extent) == Block.EXTENT) {
        reclaimer.retire(extent);
        retired = extent;
        retiredEnd = Block.end(extent);
      }
    }
    reclaimer.retire(Slot.block(buckets));
  }

  /** Moves a block if it is part of the shard's buckets, and says whether it was. */
  boolean move(Shard shard, long block) {
    long buckets = shard.buckets();
    if (block != Slot.block(buckets)) {
      return moveExtent(buckets, block);
    }
    long moved = Slot.withAddress(buckets, copyAndRetire(block));
    for (int number = 0; number < Buckets.count(buckets); number++) {
      long entry = Buckets.entry(buckets, number);
      Buckets.setEntry(moved, number, Buckets.address(buckets, entry), Buckets.bytes(entry));
    }
    renewal.onWritten(Slot.block(moved));
    shard.buckets(moved);
    if (shard.twin != null && shard.twin.buckets() == buckets) {
      shard.twin.buckets(moved);
    }
    return true;
  }

  /** The entries change in place. Whoever read an old one still holds the old extent. */
  private boolean moveExtent(long buckets, long extent) {
    long copy = 0;
    for (int number = 0; number < Buckets.count(buckets); number++) {
      long entry = Buckets.entry(buckets, number);
      long bucket = Buckets.address(buckets, entry);
      if (extent < bucket && bucket < Block.end(extent)) {
        copy = copy == 0 ? copyAndRetire(extent) : copy;
        Buckets.setEntry(buckets, number, bucket - extent + copy, Buckets.bytes(entry));
      }
    }
    return copy != 0;
  }

  private long copyAndRetire(long block) {
    int bytes = Block.HEADER_BYTES + Block.length(block);
    long copy = drafting.allocate(bytes);
    MemorySegment.copy(MEMORY, block, MEMORY, copy, bytes);
    reclaimer.retire(block);
    return copy;
  }
}
