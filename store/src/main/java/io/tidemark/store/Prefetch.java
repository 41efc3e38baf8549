package io.tidemark.store;

import java.util.Collection;

/**
 * Reads ahead what a step is about to need. Each row costs a chain of cache misses, from the shard
 * to the slot to the image. Taken a link at a time for all the rows, the misses overlap.
 */
final class Prefetch {
  private static final int LINE_BYTES = 64;

  /** Past this, the processor has seen that a row is read in order. */
  private static final int ROW_BYTES = 256;

  /** Keeps the compiler from dropping the reads. */
  @SuppressWarnings("UnusedVariable")
  private long sum;

  void rows(Collection<RowChanges> changed, Shard[] shards) {
    RowChanges[] rows = changed.toArray(new RowChanges[0]);
    var found = new long[rows.length];
    for (int i = 0; i < rows.length; i++) {
      found[i] = shards[rows[i].shard()].index();
    }
    for (int i = 0; i < rows.length; i++) {
      found[i] = Index.first(found[i], rows[i].keyHash);
    }
    for (int at = 0; at < ROW_BYTES; at += LINE_BYTES) {
      for (long slot : found) {
        sum += Block.word(Slot.address(slot) + at);
      }
    }
  }
}
