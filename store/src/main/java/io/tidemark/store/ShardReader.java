package io.tidemark.store;

import io.tidemark.core.Digest;
import io.tidemark.core.Encoder;
import io.tidemark.core.RowChunk;
import java.util.function.LongPredicate;

/** Reads a whole shard out of memory and checks it on the way: for scans, and for the scrub. */
final class ShardReader {
  private ShardReader() {}

  /**
   * Whether every row is where a lookup would find it, and the rows hash to the expected digest.
   *
   * @param inUse whether a block is allocated, for a caller that can tell
   * @param keep whether to leave the rows in {@code out} as a chunk's entries
   */
  static boolean read(
      int shard, long index, Digest expected, LongPredicate inUse, Encoder out, boolean keep) {
    Digest sum = Digest.ZERO;
    int start = out.length();
    for (int i = 0; i < Index.capacity(index); i++) {
      long slot = Index.get(index, i);
      if (slot == 0) {
        continue;
      }
      long block = Slot.address(slot);
      if (!Block.soundImage(slot, shard)
          || !inUse.test(block)
          || Index.positionOf(index, slot, block) != i) {
        return false;
      }
      if (!Slot.tombstone(slot)) {
        int length = Block.length(block);
        Block.appendTo(out.constant(RowChunk.Kind.ROW).varint(length), block, length);
        sum = sum.plus(Digest.ofRow(out.array(), out.length() - length, length));
        if (!keep) {
          out.length(start);
        }
      }
    }
    return sum.equals(expected);
  }
}
