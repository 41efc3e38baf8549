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

  private Footprint() {}

  /**
   * The memory of one version. Cells are rounded up, and a few stand free.
   *
   * @param compactBytes the sum of {@link Manifest.Chunk#rawBytes} over its snapshot
   */
  public static long memoryBytes(long rows, long compactBytes) {
    long bytes = compactBytes + rows * ROW_OVERHEAD_BYTES;
    return bytes + bytes / 10 + Math.min(bytes / 6, FIXED_BYTES);
  }

  /** The memory of the version that a snapshot holds. */
  public static long memoryBytes(Manifest snapshot) {
    return memoryBytes(rows(snapshot), compactBytes(snapshot));
  }

  /** The same if no byte were wasted. */
  public static long leastMemoryBytes(Manifest snapshot) {
    return compactBytes(snapshot) + rows(snapshot) * MIN_ROW_OVERHEAD_BYTES;
  }

  private static long rows(Manifest snapshot) {
    return snapshot.table() == null ? 0 : snapshot.table().rows();
  }

  private static long compactBytes(Manifest snapshot) {
    return snapshot.chunks().stream().mapToLong(Manifest.Chunk::rawBytes).sum();
  }

  /** How far the dictionary may grow beside rows of this size. */
  public static long dictionaryBytes(long tableBytes) {
    return Math.clamp(tableBytes / 32, MIN_DICTIONARY_BYTES, MAX_DICTIONARY_BYTES);
  }
}
