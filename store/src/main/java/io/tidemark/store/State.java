package io.tidemark.store;

import io.tidemark.core.Shards;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * A state of a table of this process.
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
    long freshAsOfNanos)
    implements ViewState {
  /** In a directory, says to ask the shard. */
  static final long UNLISTED = -1;

  /** Where the writer publishes states. Empty while there is no whole version to read. */
  static final class Source {
    volatile @Nullable State current;
  }

  @Override
  public long index(int shard) {
    long listed = directory == null ? UNLISTED : directory.getAcquire(shard);
    if (listed != UNLISTED) {
      return listed;
    }
    if (shards[shard].refusesReads()) {
      throw ViewState.refusal();
    }
    return shards[shard].index();
  }

  @Override
  public long buckets(int shard) {
    long listed = directory == null ? UNLISTED : directory.getAcquire(Shards.COUNT + shard);
    return listed != UNLISTED ? listed : shards[shard].buckets();
  }
}
