package io.tidemark.store;

import io.tidemark.core.Shards;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * What a view reads: the images in these shards that were the newest at the end of a step.
 *
 * @param directory the served shards' indexes and then their buckets, packed densely enough to stay
 *     in the processor's cache, which the shards themselves do not. Null for a staged state.
 */
record State(
    long step,
    Shard[] shards,
    @Nullable AtomicLongArray directory,
    long version,
    long position,
    long rows,
    long freshAsOfNanos) {
  /** In a directory, says to ask the shard. */
  static final long UNLISTED = -1;

  /** Where the writer publishes states. Empty while there is no whole version to read. */
  static final class Source {
    volatile @Nullable State current;
  }

  /**
   * A shard's index.
   *
   * @throws DivergedException if the shard refuses reads
   */
  long index(int shard) {
    long listed = directory == null ? UNLISTED : directory.getAcquire(shard);
    if (listed != UNLISTED) {
      return listed;
    }
    if (shards[shard].refusesReads()) {
      throw new DivergedException("this copy of the row cannot be vouched for; it awaits repair");
    }
    return shards[shard].index();
  }

  /** A shard's buckets, to be asked for after its index. */
  long buckets(int shard) {
    long listed = directory == null ? UNLISTED : directory.getAcquire(Shards.COUNT + shard);
    return listed != UNLISTED ? listed : shards[shard].buckets();
  }
}
