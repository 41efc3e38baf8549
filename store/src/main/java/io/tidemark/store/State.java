package io.tidemark.store;

import org.jspecify.annotations.Nullable;

/** What a view reads: the images in these shards that were the newest at the end of a step. */
record State(long step, Shard[] shards, long version, long position, long freshAsOfNanos) {
  /** Where the writer publishes states. Empty while there is no whole version to read. */
  static final class Source {
    volatile @Nullable State current;
  }
}
