package io.tidemark.publish.work;

import io.tidemark.api.publish.Partitions;
import io.tidemark.core.Groups;

/** What some rows take of the heap: their text, and several objects each. */
public record Weight(long bytes, long rows) {
  public static final Weight NONE = new Weight(0, 0);

  public Weight plus(Weight other) {
    return new Weight(bytes + other.bytes, rows + other.rows);
  }

  Weight minus(Weight other) {
    return new Weight(bytes - other.bytes, rows - other.rows);
  }

  /** That of a table, of which this is so many partitions'. */
  public Weight ofAllPartitions(int seen) {
    return new Weight(bytes * Partitions.COUNT / seen, rows * Partitions.COUNT / seen);
  }

  /** That of a table, of which this is these groups'. */
  public Weight ofAll(Groups seen) {
    return new Weight(bytes * Groups.COUNT / seen.size(), rows * Groups.COUNT / seen.size());
  }

  /** With the text held this many times over. */
  public Weight copies(int copies) {
    return new Weight(copies * bytes, rows);
  }

  Weight perPartition() {
    return new Weight(bytes / Partitions.COUNT, rows / Partitions.COUNT);
  }
}
