package io.tidemark.store;

import io.tidemark.core.Decoder;
import io.tidemark.core.RowLayout;
import io.tidemark.core.Shards;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Puts an {@link ImageChunk} into a stage's shards. The writer only {@linkplain #reserve allocates}
 * the blocks, and later {@linkplain #link links} each shard's index. In between any thread
 * {@linkplain #copy fills} them, as nothing else leads to them yet.
 */
final class ImageFilling {
  /**
   * One shard's memory.
   *
   * @param blocks for each row; 0 for one in pages, which the writer places itself
   */
  private record Reserved(int number, ImageChunk.Part part, long index, long[] blocks) {}

  private enum Phase {
    RESERVED,
    COPIED,
    ENDED
  }

  private final Engine engine;
  private final ImageChunk chunk;
  private final long step;
  private final List<Reserved> shards = new ArrayList<>();

  /** Changes under the lock, which is held while the blocks are filled. */
  private volatile Phase phase = Phase.RESERVED;

  private boolean handedOut;

  ImageFilling(Engine engine, ImageChunk chunk) {
    this.engine = engine;
    this.chunk = chunk;
    step = engine.reclaimer.step();
  }

  /** Takes memory for these shards. If that throws, it must be {@linkplain #discard discarded}. */
  void reserve(IntPredicate wanted) {
    for (int number = chunk.firstShard; number < chunk.endShard; number++) {
      if (!wanted.test(number)) {
        continue;
      }
      ImageChunk.Part part = chunk.part(number);
      var blocks = new long[part.lengths().length];
      engine.requireRoomToStage(2L * Long.BYTES * blocks.length);
      long index = blocks.length == 0 ? Index.EMPTY : engine.shards.newIndex(number, blocks.length);
      shards.add(new Reserved(number, part, index, blocks));
      for (int row = 0; row < blocks.length; row++) {
        if (!part.paged().get(row)) {
          engine.requireRoomToStage(part.lengths()[row]);
          blocks[row] = engine.drafting.allocate(Block.HEADER_BYTES + part.lengths()[row]);
        }
      }
    }
  }

  /** Whether its {@link #copy} has yet to be given to a thread, which the caller then does. */
  boolean handOut() {
    boolean first = !handedOut;
    handedOut = true;
    return first;
  }

  /** Does nothing if it has been done, or the blocks have been given up. Safe on any thread. */
  synchronized void copy() {
    if (phase == Phase.RESERVED) {
      shards.forEach(this::copy);
      phase = Phase.COPIED;
    }
  }

  /** Rows come in the order of the index, so it is filled from front to back. */
  private void copy(Reserved shard) {
    Index.cleared(shard.index);
    for (int row = 0; row < shard.blocks.length; row++) {
      long block = shard.blocks[row];
      if (block != 0) {
        int offset = shard.part.offsets()[row];
        int length = shard.part.lengths()[row];
        long hashed = Slot.ofHash(keyHash(shard.number, offset, length));
        Block.writeHeader(block, step, hashed, shard.number, length);
        Block.write(Block.body(block), chunk.bytes, offset, length);
        Seal.write(block, Slot.ROW, chunk.sealOf(offset, length));
        long slot = Slot.withAddress(hashed | Slot.ROW, block);
        int position = Index.positionOf(shard.index, slot, 0);
        if (position < 0) {
          throw Block.damaged(shard.number);
        }
        Index.set(shard.index, position, slot);
      }
    }
  }

  private long keyHash(int shard, int row, int length) {
    int tags = RowLayout.tagsOffset(chunk.bytes, row, length);
    int key = row + (chunk.bytes[row] < 0 ? 2 : 1);
    long hash = Shards.hash(chunk.bytes, key, tags - key);
    Decoder.require(Shards.of(hash) == shard, "key outside its shard");
    return hash;
  }

  boolean isCopied() {
    return phase == Phase.COPIED;
  }

  /** Gives the stage its shards. If that throws, it must be discarded. */
  void link(Shard[] served, Shard[] staged, BitSet replaced) {
    copy();
    while (!shards.isEmpty()) {
      int number = shards.getLast().number;
      Decoder.require(!replaced.get(number), "a shard is staged twice");
      staged[number] = engine.shards.emptyTwin(served[number]);
      replaced.set(number);
      link(shards.removeLast(), staged[number]);
    }
  }

  private void link(Reserved reserved, Shard shard) {
    ImageChunk.Part part = reserved.part;
    shard.index(reserved.index);
    shard.slots = reserved.blocks.length - part.paged().cardinality();
    shard.looseSlots = part.smallRows();
    shard.count(part.totals());
    if (part.buckets().length > 0) {
      engine.drafting.allOrNone(
          engine::requireRoomToReplay,
          () ->
              shard.buckets(
                  BucketPacker.copy(
                      engine.shards, shard.number, part.buckets(), chunk.bytes, part.bucketsAt())));
    }
    part.paged().stream()
        .forEach(row -> placePages(shard, part.offsets()[row], part.lengths()[row]));
  }

  private void placePages(Shard shard, int offset, int length) {
    long keyHash = keyHash(shard.number, offset, length);
    engine.requireRoomToStage(length);
    engine.shards.link(
        shard, 0, engine.shards.newImage(keyHash, 0, true, chunk.bytes, offset, length, 0));
  }

  /** Gives up what it has not linked, once no thread is filling that. */
  synchronized void discard() {
    phase = Phase.ENDED;
    for (Reserved shard : shards) {
      if (shard.index != Index.EMPTY) {
        engine.reclaimer.retire(Index.block(shard.index));
      }
      for (long block : shard.blocks) {
        if (block != 0) {
          engine.reclaimer.retire(block);
        }
      }
    }
    shards.clear();
  }
}
