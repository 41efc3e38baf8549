package io.tidemark.origin.parts;

import io.tidemark.core.Catalog;
import io.tidemark.origin.control.Control;
import io.tidemark.origin.control.Placement;
import java.util.HashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Says whether a table server has room for another part, counting all its tables. Without that, the
 * parts of a lost server could bring down the one that takes them. Thread-safe.
 */
public final class Capacity {
  /**
   * What one table takes.
   *
   * @param joining how many of its parts are still being copied
   * @param memoryBytes of one part, as are the other sizes
   * @param retainedBytes of all its snapshots and deltas
   * @param snapshotBytes of the largest
   */
  record Need(int parts, int joining, long memoryBytes, long retainedBytes, long snapshotBytes) {
    static Need of(Control control, int parts, int joining, long memoryBytes) {
      LongSummaryStatistics stored =
          control.history().all().stream()
              .flatMap(version -> Stream.ofNullable(version.chain()))
              .flatMap(chain -> chain.links().stream())
              .distinct()
              .mapToLong(Catalog.Transfer::bytes)
              .summaryStatistics();
      return new Need(
          parts,
          joining,
          memoryBytes,
          stored.getSum() / Placement.PARTS,
          Math.max(0, stored.getMax()) / Placement.PARTS);
    }

    Need plusOne() {
      return new Need(parts + 1, joining + 1, memoryBytes, retainedBytes, snapshotBytes);
    }
  }

  private final long memoryBytes;
  private final Map<Object, Need> tables = new HashMap<>();

  /** {@code memoryBytes} is what the rows of all tables may take. */
  public Capacity(long memoryBytes) {
    this.memoryBytes = memoryBytes;
  }

  synchronized void note(Object table, Need need) {
    tables.put(table, need);
  }

  synchronized void forget(Object table) {
    tables.remove(table);
  }

  /** Counts one more part of a table, if that fits. */
  synchronized boolean claim(Object table, Need now, long freeDiskBytes) {
    boolean fits = fitsAnother(table, now, freeDiskBytes);
    note(table, fits ? now.plusOne() : now);
    return fits;
  }

  /** It leaves room for any one table's next version, in memory and on the disk. */
  synchronized boolean fitsAnother(Object table, Need now, long freeDiskBytes) {
    var all = new HashMap<>(tables);
    all.put(table, now.plusOne());
    LongSummaryStatistics memory = each(all, need -> need.parts * need.memoryBytes);
    long toCopy = each(all, need -> need.joining * need.retainedBytes).getSum();
    long nextSnapshot = each(all, need -> need.parts * need.snapshotBytes).getMax();
    return memory.getSum() + memory.getMax() <= memoryBytes
        && toCopy + nextSnapshot <= freeDiskBytes;
  }

  private static LongSummaryStatistics each(Map<Object, Need> all, ToLongFunction<Need> bytes) {
    return all.values().stream().mapToLong(bytes).summaryStatistics();
  }
}
