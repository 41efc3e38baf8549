package io.tidemark.core;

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
  private static final int SMALL_ROW_BYTES = 80;

  private static final int SMALL_ROW_OVERHEAD_BYTES = 2;

  /** A table with fewer rows has too few in a shard for buckets. */
  private static final int MIN_BUCKETED_ROWS = 16 * Shards.COUNT;

  private Footprint() {}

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
    boolean small = rows >= MIN_BUCKETED_ROWS && compactBytes <= rows * SMALL_ROW_BYTES;
    long bytes =
        compactBytes
            + rows * (small ? SMALL_ROW_OVERHEAD_BYTES : ROW_OVERHEAD_BYTES)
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
    boolean mayBeSmall =
        bytes <= 2L * SMALL_ROW_BYTES * rows(snapshot) && rows(snapshot) >= MIN_BUCKETED_ROWS / 4;
    return bytes + (mayBeSmall ? 0 : rows(snapshot) * MIN_ROW_OVERHEAD_BYTES);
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
