package io.tidemark.store;

import java.time.Duration;

/**
 * The limits of one table.
 *
 * @param memoryCapBytes the off-heap memory past which changes and staged rows are refused
 * @param viewLifetime how long a view may keep replaced rows from being freed before it expires
 */
public record TableSettings(long memoryCapBytes, Duration viewLifetime) {
  public TableSettings {
    if (memoryCapBytes <= 0 || !viewLifetime.isPositive()) {
      throw new IllegalArgumentException("the memory cap and the view lifetime must be positive");
    }
  }

  /** Caps the table at nine tenths of the container's memory, less what the heap may take. */
  public static TableSettings defaults() {
    long limit = Space.machineBytes();
    long cap = Math.max(limit / 10 * 9 - Runtime.getRuntime().maxMemory(), limit / 4);
    return new TableSettings(cap, Duration.ofSeconds(10));
  }

  public TableSettings withMemoryCapBytes(long bytes) {
    return new TableSettings(bytes, viewLifetime);
  }

  public TableSettings withViewLifetime(Duration lifetime) {
    return new TableSettings(memoryCapBytes, lifetime);
  }
}
