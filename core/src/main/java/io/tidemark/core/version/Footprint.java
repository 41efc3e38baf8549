package io.tidemark.core.version;

import io.tidemark.core.Shards;

/** Forecasts the memory that a table takes in a node. */
public final class Footprint {
  /** A row's header and its share of an index. */
  private static final int ROW_OVERHEAD_BYTES = 48;

  /** The same, with the index full. */
  private static final int MIN_ROW_OVERHEAD_BYTES = 40;

  /** The dictionary, spare pages, and the last slab of each size. */
  private static final long FIXED_BYTES = 128 << 20;

  private static final long MIN_DICTIONARY_BYTES = 1 << 20;
  private static final long MAX_DICTIONARY_BYTES = 32 << 20;

  /**
   * Rows of up to this size on average are taken to lie in buckets, where this is their overhead.
   */
  private static final int SMALL_ROW_BYTES = 96;

  private static final int SMALL_ROW_OVERHEAD_BYTES = 2;

  /** A shard with fewer small rows keeps them like any others. */
  public static final int MIN_BUCKETED_ROWS = 8;

  /** The headers of a shard's buckets. */
  private static final int BUCKETS_OVERHEAD_BYTES = 80;

  private Footprint() {}

  /** What rows take beside their bytes, given what one takes that is in no bucket. */
  private static long overheadBytes(long rows, long compactBytes, int unbucketedBytes) {
    if (compactBytes > rows * SMALL_ROW_BYTES) {
      return rows * unbucketedBytes;
    }
    // The number of others in a row's shard has a Poisson distribution.
    double mean = (double) rows / Shards.COUNT;
    double chance = Math.exp(-mean);
    double unbucketed = 0;
    for (int others = 0; others < MIN_BUCKETED_ROWS - 1; others++) {
      unbucketed += chance;
      chance *= mean / (others + 1);
    }
    long bucketedBytes =
        rows * SMALL_ROW_OVERHEAD_BYTES + (long) Shards.COUNT * BUCKETS_OVERHEAD_BYTES;
    return Math.round(unbucketed * rows * unbucketedBytes + (1 - unbucketed) * bucketedBytes);
  }

  /**
   * The memory of one version. Cells are rounded up, and a few stand free.
   *
   * @param compactBytes the sum of {@link Manifest.Chunk#rawBytes} over its snapshot
   */
  public static long memoryBytes(long rows, long compactBytes) {
    return memoryBytes(rows, compactBytes, 0, 0);
  }

  /** The same, with the rows of a delta staged beside it. */
  public static long memoryBytes(long rows, long compactBytes, long stagedRows, long stagedBytes) {

    long bytes =
        compactBytes
            + overheadBytes(rows, compactBytes, ROW_OVERHEAD_BYTES)
            + stagedBytes
            + stagedRows * ROW_OVERHEAD_BYTES;
    return bytes + bytes / 10 + Math.min(bytes / 6, FIXED_BYTES);
  }

  /** The memory of the version that a snapshot holds. */
  public static long memoryBytes(Manifest snapshot) {
    return memoryBytes(rows(snapshot), compactBytes(snapshot));
  }

  /** The same if no byte were wasted. */
  public static long leastMemoryBytes(Manifest snapshot) {
    long bytes = compactBytes(snapshot);
    return bytes + overheadBytes(rows(snapshot), bytes, MIN_ROW_OVERHEAD_BYTES);
  }

  private static long rows(Manifest snapshot) {
    return snapshot.table() == null ? 0 : snapshot.table().rows();
  }

  /** What the rows of a snapshot take as a node holds them. */
  public static long compactBytes(Manifest snapshot) {
    return snapshot.chunks().stream().mapToLong(Manifest.Chunk::rawBytes).sum();
  }

  /** How far the dictionary may grow beside rows of this size. */
  public static long dictionaryBytes(long tableBytes) {
    return Math.clamp(tableBytes / 32, MIN_DICTIONARY_BYTES, MAX_DICTIONARY_BYTES);
  }
}
