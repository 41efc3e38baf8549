package io.tidemark.store;

import io.tidemark.core.codec.Decoder;
import io.tidemark.store.layout.Buckets;
import io.tidemark.store.memory.Block;
import io.tidemark.store.memory.Slot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a snapshot's shard compares with the served shard's {@link Buckets}. Where most rows are
 * equal, the stage shares those, and hides the others behind images and tombstones of its own.
 *
 * @param equal the entries that the buckets hold just so
 * @param lacking the keys of the buckets' rows that the snapshot does not have
 */
record BucketMatch(BitSet equal, List<byte[]> lacking) {
  /** A row in an index takes twice the memory, so one in this many may differ at most. */
  private static final int DIFFERING_SHARE = 3;

  /** So many show that a shard has been rewritten. */
  private static final int TELLING_ROWS = 64;

  /** Null if too many rows differ, or the buckets are damaged. */
  static @Nullable BucketMatch of(
      Shard served, long buckets, List<PreparedChunk.Entry> entries, byte[] rows) {
    try {
      return buckets == Buckets.NONE || served.refusesReads()
          ? null
          : compare(served.number, buckets, entries, rows);
    } catch (DivergedException e) {
      return null;
    }
  }

  private static @Nullable BucketMatch compare(
      int shard, long buckets, List<PreparedChunk.Entry> entries, byte[] rows) {
    var equal = new BitSet();
    var slots = new long[entries.size()];
    for (int i = 0; i < slots.length; i++) {
      PreparedChunk.Entry entry = entries.get(i);
      slots[i] = Buckets.find(buckets, entry.keyHash(), rows, entry.keyOffset(), entry.keyLength());
      equal.set(
          i, slots[i] != 0 && entry.small() && entry.hasBytesOf(Slot.address(slots[i]), rows));
      if (i == TELLING_ROWS && equal.isEmpty()) {
        return null;
      }
    }
    Arrays.sort(slots);
    for (int i = 1; i < slots.length; i++) {
      Decoder.require(slots[i] == 0 || slots[i] != slots[i - 1], "a key is staged twice");
    }
    var lacking = new ArrayList<byte[]>();
    Buckets.forEach(
        buckets,
        shard,
        slot -> {
          if (Arrays.binarySearch(slots, slot) < 0) {
            long row = Block.body(Slot.address(slot));
            lacking.add(new byte[Block.u8(row)]);
            Block.read(row + 1, lacking.getLast(), 0, Block.u8(row));
          }
        });
    int differing = slots.length - equal.cardinality() + lacking.size();
    return differing * DIFFERING_SHARE <= slots.length ? new BucketMatch(equal, lacking) : null;
  }
}
