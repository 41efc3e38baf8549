package io.tidemark.bulk;

import io.tidemark.core.Pace;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The tunables of the bulk plane.
 *
 * @param budgetBytesPerSecond the most that this node sends, and the most that it asks for
 * @param memoryBytes the bound on chunks that are under way or waiting for the disk; each download
 *     may have two, whatever their size
 * @param loadsPerSecond the pace at which a parent lets children start
 * @param shared null if each {@link Bulk} has the whole budget to itself
 */
public record BulkSettings(
    long budgetBytesPerSecond, long memoryBytes, int loadsPerSecond, @Nullable Budget shared) {
  /** What has been spent. */
  public record Budget(Pace sending, Pace fetching) {}

  public BulkSettings {
    if (budgetBytesPerSecond <= 0 || memoryBytes <= 0 || loadsPerSecond <= 0) {
      throw new IllegalArgumentException("the bulk budget, memory and pace must be above zero");
    }
  }

  public BulkSettings(long budgetBytesPerSecond, long memoryBytes, int loadsPerSecond) {
    this(budgetBytesPerSecond, memoryBytes, loadsPerSecond, null);
  }

  public static BulkSettings defaults() {
    return new BulkSettings(Long.MAX_VALUE, 24 << 20, 400);
  }

  public BulkSettings withBudget(long bytesPerSecond) {
    return new BulkSettings(bytesPerSecond, memoryBytes, loadsPerSecond);
  }

  public BulkSettings withMemory(long bytes) {
    return new BulkSettings(budgetBytesPerSecond, bytes, loadsPerSecond);
  }

  /** The same, with one budget for all the tables that are given the result. */
  public BulkSettings sharing() {
    return new BulkSettings(budgetBytesPerSecond, memoryBytes, loadsPerSecond, budget());
  }

  Budget budget() {
    Duration burst = Swarms.TICK.multipliedBy(2);
    return shared != null
        ? shared
        : new Budget(new Pace(budgetBytesPerSecond, burst), new Pace(budgetBytesPerSecond, burst));
  }
}
