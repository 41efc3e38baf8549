package io.tidemark.bulk;

/**
 * The tunables of the bulk plane.
 *
 * @param budgetBytesPerSecond the most that this node sends, and the most that it asks for
 */
public record BulkSettings(long budgetBytesPerSecond) {
  public static BulkSettings defaults() {
    return new BulkSettings(Long.MAX_VALUE);
  }

  public BulkSettings withBudget(long bytesPerSecond) {
    return new BulkSettings(bytesPerSecond);
  }
}
