package io.tidemark.bulk;

/**
 * The tunables of the bulk plane.
 *
 * @param budgetBytesPerSecond the most that this node sends, and the most that it asks for
 * @param memoryBytes the bound on chunks that are under way or waiting for the disk; each download
 *     may have two, whatever their size
 * @param loadsPerSecond the pace at which a parent lets children start
 */
public record BulkSettings(long budgetBytesPerSecond, long memoryBytes, int loadsPerSecond) {
  public BulkSettings {
    if (budgetBytesPerSecond <= 0 || memoryBytes <= 0 || loadsPerSecond <= 0) {
      throw new IllegalArgumentException("the bulk budget, memory and pace must be above zero");
    }
  }

  public static BulkSettings defaults() {
    return new BulkSettings(Long.MAX_VALUE, 24 << 20, 400);
  }

  public BulkSettings withBudget(long bytesPerSecond) {
    return new BulkSettings(bytesPerSecond, memoryBytes, loadsPerSecond);
  }
}
