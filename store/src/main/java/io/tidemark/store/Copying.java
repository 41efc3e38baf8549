package io.tidemark.store;

import io.tidemark.store.layout.BlockChecksum;
import io.tidemark.store.layout.Index;
import io.tidemark.store.memory.Block;
import io.tidemark.store.memory.Slot;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * A chunk's rows on their way into a stage. The writer only allocates their blocks, and later
 * {@linkplain #link links} each shard's index. In between any thread {@linkplain #copy fills} them,
 * as nothing else leads to them yet.
 */
abstract sealed class Copying permits ImageFilling, SnapshotCopying {
  /**
   * One shard's memory.
   *
   * @param blocks for each row; 0 for one that the writer places itself
   */
  record Reserved(int number, long index, long[] blocks) {}

  private enum Phase {
    RESERVED,
    COPIED,
    ENDED
  }

  final Engine engine;

  /** Those that no stage has taken yet. */
  final List<Reserved> shards = new ArrayList<>();

  private final long step;

  /** Changes under the lock, which is held while the blocks are filled. */
  private volatile Phase phase = Phase.RESERVED;

  private boolean handedOut;

  Copying(Engine engine) {
    this.engine = engine;
    step = engine.reclaimer.step();
  }

  /** Takes memory for an index of so many keys. The caller fills in the blocks. */
  final Reserved reserve(int number, int rows, int keys) {
    engine.requireRoomToStage(2L * Long.BYTES * keys);
    long index = keys == 0 ? Index.EMPTY : engine.shards.newIndex(number, keys);
    shards.add(new Reserved(number, index, new long[rows]));
    return shards.getLast();
  }

  final long allocate(int rowBytes) {
    engine.requireRoomToStage(rowBytes);
    return engine.drafting.allocate(Block.HEADER_BYTES + rowBytes);
  }

  /** Whether its {@link #copy} has yet to be given to a thread, which the caller then does. */
  final boolean handOut() {
    boolean first = !handedOut;
    handedOut = true;
    return first;
  }

  /** Does nothing if it has been done, or the blocks have been given up. Safe on any thread. */
  final synchronized void copy() {
    if (phase == Phase.RESERVED) {
      for (Reserved shard : shards) {
        Index.cleared(shard.index);
        for (int row = 0; row < shard.blocks.length; row++) {
          if (shard.blocks[row] != 0) {
            copy(shard, row);
          }
        }
      }
      phase = Phase.COPIED;
    }
  }

  /** Has one row {@linkplain #write written}. */
  abstract void copy(Reserved shard, int row);

  final void write(
      Reserved shard, int row, long keyHash, byte[] bytes, int offset, int length, long sum) {
    long block = shard.blocks[row];
    long hashed = Slot.ofHash(keyHash);
    Block.writeHeader(block, step, hashed, shard.number, length);
    Block.write(Block.body(block), bytes, offset, length);
    BlockChecksum.write(block, Slot.ROW, sum);
    long slot = Slot.withAddress(hashed | Slot.ROW, block);
    int position = Index.positionOf(shard.index, slot, 0);
    if (position < 0) {
      throw Block.damaged(shard.number);
    }
    Index.set(shard.index, position, slot);
  }

  final boolean isCopied() {
    return phase == Phase.COPIED;
  }

  /** Whether it reads this chunk. */
  abstract boolean isOf(Prepared chunk);

  /** Gives the stage its shards. If that throws, it must be discarded. */
  abstract void link(Shard[] served, Shard[] staged, BitSet replaced);

  /** Gives up what it has not linked, once no thread is filling that. */
  final synchronized void discard() {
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
