package io.tidemark.store;

import static io.tidemark.store.Space.MEMORY;

import io.tidemark.core.Shards;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;

/** Every way in which the writer alters a shard's memory, under the eyes of views and scans. */
final class ShardWriter {
  private static final int FULL_PERCENT = 75;
  private static final int REBUILT_PERCENT = 55;

  private final Allocator allocator;
  private final Reclaimer reclaimer;

  /** Shards in which tombstones have piled up. */
  final BitSet untidy = new BitSet();

  ShardWriter(Allocator allocator, Reclaimer reclaimer) {
    this.allocator = allocator;
    this.reclaimer = reclaimer;
  }

  /** Allocates a block that is not a row's image, for the caller to fill. */
  long newBlock(int shard, int length) {
    return newBlock(shard, Block.NOT_AN_IMAGE, length);
  }

  private long newBlock(int shard, long previous, int length) {
    long block = allocator.allocate(Block.HEADER_BYTES + length);
    Block.writeHeader(block, reclaimer.step(), previous, shard, length);
    return block;
  }

  /** Writes a row's next image, after the one in slot {@code previous}, and returns its slot. */
  long newImage(long keyHash, long previous, boolean exists, byte[] row, int offset, int length) {
    long hashed = Slot.ofHash(keyHash);
    long block = newBlock(Shards.of(keyHash), hashed | previous, length);
    Block.write(Block.body(block), row, offset, length);
    return Slot.withImage(hashed, block, !exists);
  }

  /** Puts a slot in the place of {@code previous}, which is 0 for a new key. */
  void link(Shard shard, long previous, long slot) {
    if (previous == 0
        && (shard.slots + 1L) * 100 > (long) Index.capacity(shard.index()) * FULL_PERCENT) {
      rebuild(shard, 1);
    } else if (reclaimer.frozen(shard)) {
      moveIndex(shard);
    }
    int position = Index.positionOf(shard.index(), slot, Slot.address(previous));
    if (position < 0) {
      shard.markDamaged();
      return;
    }
    Index.set(shard.index(), position, slot);
    if (previous == 0) {
      shard.slots++;
    } else {
      letGo(shard, previous);
    }
    if (Slot.tombstone(slot)) {
      shard.lastTombstoneStep = reclaimer.step();
      untidy.set(shard.number);
    }
  }

  /** Whether a slot leads to its own image, in use. A rotted one must not free or share another. */
  boolean genuine(long slot, int shard) {
    return Block.soundImage(slot, shard) && allocator.inUse(Slot.address(slot));
  }

  private void letGo(Shard shard, long slot) {

    if ((shard.twin == null || !Index.holds(shard.twin.index(), slot))
        && genuine(slot, shard.number)) {
      reclaimer.retire(Slot.address(slot));
    }
  }

  /**
   * Gives the shard a new index with room for {@code more} keys. Tombstones that no view needs are
   * dropped, except beside a twin, where they mark the staged keys.
   */
  void rebuild(Shard shard, int more) {
    long old = shard.index();
    var kept = new Longs();
    int count = 0;
    for (int i = 0; i < Index.capacity(old); i++) {
      long slot = Index.get(old, i);
      if (Slot.tombstone(slot) && shard.twin == null && unseen(Slot.address(slot), shard.number)) {
        letGo(shard, slot);
      } else if (slot != 0) {
        kept.push(slot);
        count++;
      }
    }
    long index = Index.EMPTY;
    if (count + more > 0) {
      int capacity = (int) ((count + more) * 100L / REBUILT_PERCENT) + 2;
      index = Index.of(newBlock(shard.number, capacity * Long.BYTES), capacity);
      MEMORY.asSlice(Block.body(Index.block(index)), (long) capacity * Long.BYTES).fill((byte) 0);
    }
    while (!kept.isEmpty()) {
      long slot = kept.pop();
      Index.set(index, Index.positionOf(index, slot, 0), slot);
    }
    shard.slots = count;
    replaceIndex(shard, index);
  }

  private boolean unseen(long tombstone, int shard) {
    return Block.sound(tombstone, shard) && Block.born(tombstone) <= reclaimer.horizon();
  }

  /** Gives the shard a copy of its index, in another block. */
  void moveIndex(Shard shard) {
    replaceIndex(shard, copyOfIndex(shard));
  }

  private void replaceIndex(Shard shard, long index) {
    if (shard.index() != Index.EMPTY) {
      reclaimer.retire(Index.block(shard.index()));
    }
    shard.index(index);
  }

  private long copyOfIndex(Shard shard) {
    int capacity = Index.capacity(shard.index());
    if (capacity == 0) {
      return Index.EMPTY;
    }
    int bytes = capacity * Long.BYTES;
    long block = newBlock(shard.number, bytes);
    MemorySegment.copy(
        MEMORY, Block.body(Index.block(shard.index())), MEMORY, Block.body(block), bytes);
    return Index.of(block, capacity);
  }

  /** Moves a block, if it is an index or a newest image of the shard or its twin. */
  void move(Shard shard, long block) {
    long copy = moveWithin(shard, block, 0);
    if (shard.twin != null) {
      moveWithin(shard.twin, block, copy);
    }
  }

  private long moveWithin(Shard shard, long block, long existingCopy) {
    if (Index.block(shard.index()) == block) {
      moveIndex(shard);
      return 0;
    }
    int position = Index.positionOf(shard.index(), Block.previous(block), block);
    if (position < 0) {
      return 0;
    }
    long copy = existingCopy;
    if (copy == 0) {
      // The header goes along, so views take the copy for the image itself.
      int bytes = Block.HEADER_BYTES + Block.length(block);
      copy = allocator.allocate(bytes);
      MemorySegment.copy(MEMORY, block, MEMORY, copy, bytes);
    }
    long slot = Index.get(shard.index(), position);
    link(shard, slot, Slot.withImage(slot, copy, Slot.tombstone(slot)));
    return copy;
  }

  /** A twin with no rows. */
  Shard emptyTwin(Shard shard) {
    if (shard.twin != null) {
      discard(shard.twin);
    }
    var twin = new Shard(shard.number);
    twin.twin = shard;
    shard.twin = twin;
    return twin;
  }

  /** A twin with the same rows. */
  Shard equalTwin(Shard shard) {
    Shard twin = emptyTwin(shard);
    twin.index(copyOfIndex(shard));
    twin.slots = shard.slots;
    if (shard.damaged()) {
      twin.markDamaged();
    }
    twin.count(shard.totals());
    return twin;
  }

  /** Retires all that a shard does not share with its twin. Open views go on reading it. */
  void discard(Shard shard) {
    if (shard.discarded) {
      return;
    }
    shard.discarded = true;
    long index = shard.index();
    for (int i = 0; i < Index.capacity(index); i++) {
      long slot = Index.get(index, i);
      if (slot != 0) {
        letGo(shard, slot);
      }
    }
    if (index != Index.EMPTY) {
      reclaimer.retire(Index.block(index));
    }
    if (shard.twin != null) {
      shard.twin.twin = null;
      shard.twin = null;
    }
  }
}
