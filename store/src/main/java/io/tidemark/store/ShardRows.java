package io.tidemark.store;

import io.tidemark.core.Shards;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.store.layout.BlockChecksum;
import io.tidemark.store.layout.Buckets;
import io.tidemark.store.layout.Index;
import io.tidemark.store.layout.Pages;
import io.tidemark.store.memory.Block;
import io.tidemark.store.memory.Slot;
import java.util.function.LongConsumer;

/**
 * The rows of a shard, wherever they lie: the images in its index, over its buckets.
 *
 * @param step images that were made after it are passed over
 */
record ShardRows(int shard, long index, long buckets, long step) {
  private static final long NEWEST = Long.MAX_VALUE;

  /** The images of this many slots are read ahead together. */
  private static final int GROUP = 32;

  ShardRows(int shard, long index, long buckets) {
    this(shard, index, buckets, NEWEST);
  }

  ShardRows asOf(long earlier) {
    return new ShardRows(shard, index, buckets, earlier);
  }

  /** What a slot of the index held at the step; 0 if the key had no image then. */
  private long then(long slot) {
    if (step == NEWEST) {
      return slot;
    }
    long earlier = Index.imageAt(step, slot, shard);
    return Slot.hasAddress(earlier) ? earlier : 0;
  }

  /**
   * The key's slot, whose row has passed its checks, or 0.
   *
   * @throws DivergedException if the search meets damage
   */
  long find(long keyHash, byte[] key, int offset, int length) {
    long slot = then(Index.find(index, keyHash, key, offset, length));
    return slot != 0 ? slot : Buckets.find(buckets, keyHash, key, offset, length);
  }

  /**
   * Visits the slot of each row and tombstone, once it has passed its checks.
   *
   * @throws DivergedException at one that fails them, or is not where a lookup would find it
   */
  void forEach(LongConsumer visitor) {
    for (int i = 0; i < Index.capacity(index); i++) {
      if (i % GROUP == 0) {
        Prefetch.images(index, i, Math.min(i + GROUP, Index.capacity(index)));
      }
      long slot = Index.get(index, i);
      if (slot == 0) {
        continue;
      }
      long block = Block.image(slot, shard);
      if (!BlockChecksum.holdsFor(slot) || Index.positionOf(index, slot, block) != i) {
        throw Block.damaged(shard);
      }
      long held = then(slot);
      if (held != 0) {
        visitor.accept(held);
      }
    }
    var key = new byte[1 << Byte.SIZE];
    Buckets.forEach(
        buckets,
        shard,
        slot -> {
          if (index == Index.EMPTY || !hasImage(Block.body(Slot.address(slot)), key)) {
            visitor.accept(slot);
          }
        });
  }

  /**
   * Whether a reader of these rows may come to a block. Pages and extents are moved from under
   * their readers, so they are known by the step that made them, which a copy keeps.
   */
  boolean mayLeadTo(long block) {
    long kind = Block.kind(block);
    if (Block.isImage(block)) {
      return Index.positionOf(index, Block.previous(block), block) >= 0;
    } else if (kind == Block.PAGE) {
      return hasPageLike(block);
    } else if (kind == Block.EXTENT || kind == Block.BUCKETS) {
      return buckets != Buckets.NONE && Block.born(block) == Block.born(Slot.block(buckets));
    }
    return kind != Block.NOT_AN_IMAGE || block == Index.block(index);
  }

  private boolean hasPageLike(long page) {
    try {
      for (long slot : Index.slotsOfHash(index, Pages.keyHash(page))) {
        if (Slot.kind(slot) == Slot.PAGED) {
          long image = Block.image(slot, shard);
          long list = Pages.list(Block.tags(image));
          for (int number = 0; number < Pages.count(list, Block.end(image)); number++) {
            if (Block.born(Pages.address(list, number)) == Block.born(page)) {
              return true;
            }
          }
        }
      }
      return false;
    } catch (DivergedException | MalformedException e) {
      return true;
    }
  }

  private boolean hasImage(long smallRow, byte[] key) {
    int length = Block.u8(smallRow);
    Block.read(smallRow + 1, key, 0, length);
    return then(Index.find(index, Shards.hash(key, 0, length), key, 0, length)) != 0;
  }
}
