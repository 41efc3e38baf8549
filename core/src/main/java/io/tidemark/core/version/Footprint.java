package io.tidemark.core.version;

import io.tidemark.core.Shards;
import org.jspecify.annotations.Nullable;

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

  /** What a row takes beside its bytes in a bucket. */
  private static final int SMALL_ROW_OVERHEAD_BYTES = 2;

  /** A shard with fewer small rows keeps them like any others. */
  public static final int MIN_BUCKETED_ROWS = 8;

  /** The headers of a shard's buckets. */
  private static final int BUCKETS_OVERHEAD_BYTES = 80;

  private Footprint() {}

  /** What rows take beside their bytes, given what one takes that is in no bucket. */
  private static long overheadBytes(
      long rows, long compactBytes, @Nullable SmallRows small, int unbucketedBytes) {
    double share =
        small != null ? small.share() : compactBytes > rows * SmallRows.MAX_BYTES ? 0 : 1;
    double bucketed = shareOfShardsWithBuckets((double) rows / Shards.COUNT, share);
    double bucketedBytes =
        rows * (share * SMALL_ROW_OVERHEAD_BYTES + (1 - share) * unbucketedBytes)
            + (long) Shards.COUNT * BUCKETS_OVERHEAD_BYTES;
    return Math.round((1 - bucketed) * rows * unbucketedBytes + bucketed * bucketedBytes);
  }

  /** A shard has them if enough of its rows are small, and most. */
  private static double shareOfShardsWithBuckets(double rowsEach, double smallShare) {
    // The number of other small rows in a row's shard has a Poisson distribution.
    double mean = rowsEach * smallShare;
    double chance = Math.exp(-mean);
    double tooFew = 0;
    for (int others = 0; others < MIN_BUCKETED_ROWS - 1; others++) {
      tooFew += chance;
      chance *= mean / (others + 1);
    }
    if (smallShare == 0 || smallShare == 1 || rowsEach == 0) {
      return 1 - tooFew;
    }
    // A logistic curve stands for the normal distribution of the shards' shares.
    double deviation = Math.sqrt(smallShare * (1 - smallShare) / rowsEach);
    return Math.min(1 - tooFew, 1 / (1 + Math.exp(1.7 * (0.5 - smallShare) / deviation)));
  }

  /** The memory of one version whose rows are all of about one size. */
  public static long memoryBytes(long rows, long compactBytes) {
    return memoryBytes(rows, compactBytes, null);
  }

  /**
   * The memory of one version. Cells are rounded up, and a few stand free.
   *
   * @param compactBytes the sum of {@link Manifest.Chunk#rawBytes} over its snapshot
   * @param small null to go by the rows' mean size
   */
  public static long memoryBytes(long rows, long compactBytes, @Nullable SmallRows small) {
    return memoryBytes(rows, compactBytes, small, 0, 0);
  }

  /** The same, with the rows of a delta staged beside it. */
  public static long memoryBytes(
      long rows, long compactBytes, @Nullable SmallRows small, long stagedRows, long stagedBytes) {
    long bytes =
        compactBytes
            + overheadBytes(rows, compactBytes, small, ROW_OVERHEAD_BYTES)
            + stagedBytes
            + stagedRows * ROW_OVERHEAD_BYTES;
    return bytes + bytes / 10 + Math.min(bytes / 6, FIXED_BYTES);
  }

  /** The memory of the version that a snapshot holds. */
  public static long memoryBytes(Manifest snapshot) {
    return memoryBytes(rows(snapshot), compactBytes(snapshot), SmallRows.in(snapshot));
  }

  /** The same if no byte were wasted. */
  public static long leastMemoryBytes(Manifest snapshot) {
    long bytes = compactBytes(snapshot);
    return bytes
        + overheadBytes(rows(snapshot), bytes, SmallRows.in(snapshot), MIN_ROW_OVERHEAD_BYTES);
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
