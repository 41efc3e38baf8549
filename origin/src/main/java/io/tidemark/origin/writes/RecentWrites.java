package io.tidemark.origin.writes;

import io.tidemark.api.write.Receipt;
import io.tidemark.core.Limits;
import io.tidemark.net.MemoryBudget;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The writes that this leader has proposed and its table does not show yet, in log order. Laid over
 * the table they give any row as it will be, so no check waits for the table.
 */
final class RecentWrites {
  /** A table that is this far behind is stuck or catching up, and is not waited for. */
  private static final Duration OLDEST = Duration.ofSeconds(10);

  /** A parsed change and its place in the checks, besides its bytes. */
  static final int HEAP_BYTES_PER_CHANGE = 400;

  /** One write. Until it is saved, it is expected to follow the one before. */
  static final class Entry {
    private final String writer;
    private final List<RowWrite> rows;
    private final long cost;
    private final long atNanos;
    private int count;
    private long heapBytes;
    private long widestBytes;
    private long growth;
    private long through = -1;

    private Entry(String writer, List<RowWrite> rows, long cost, long atNanos) {
      this.writer = writer;
      this.rows = rows;
      this.cost = cost;
      this.atNanos = atNanos;
    }
  }

  private final MemoryBudget.Share memory;
  private final SequencedSet<Entry> entries = new LinkedHashSet<>();
  private final Map<RowWrite, RowWrite> newest = new HashMap<>();
  private final Map<String, Long> costs = new HashMap<>();
  private long heapBytes;
  private int inFlight;
  private long savedThrough;
  private long missedThrough;
  private long passedBytes;
  private long growth;

  private long after;

  RecentWrites(MemoryBudget.Share memory) {
    this.memory = memory;
  }

  Entry add(String writer, List<RowWrite> rows, long cost, long mostGrowth, long nowNanos) {
    var entry = new Entry(writer, rows, cost, nowNanos);
    entry.growth = mostGrowth;
    for (RowWrite write : rows) {
      // A map keeps its first key, which must not outlive its write.
      write.older = newest.remove(write);
      newest.put(write, write);
      if (write.older != null) {
        write.older.newer = write;
      }
      entry.widestBytes = Math.max(entry.widestBytes, write.bytes());
      entry.count += write.changes.size();
      entry.heapBytes += write.bytes() + (long) HEAP_BYTES_PER_CHANGE * write.changes.size();
    }
    entries.add(entry);
    costs.merge(writer, cost, Long::sum);
    heapBytes += entry.heapBytes;
    growth += entry.growth;
    inFlight++;
    return entry;
  }

  /** Notes where a write was saved; null if it was not, or if that is unknown. */
  void settle(Entry entry, @Nullable Receipt receipt) {
    inFlight--;
    if (receipt == null || receipt.after() < savedThrough) {
      remove(entry);
    } else {
      missed(receipt.after());
      savedThrough = receipt.after() + receipt.count();
      entry.through = savedThrough;
      entry.rows.forEach(row -> row.through = entry.through);
    }
  }

  /** Notes the log's head, which shows what another leader has saved. */
  void headIs(long head) {
    if (inFlight == 0) {
      missed(head);
    }
  }

  private void missed(long through) {
    if (through > savedThrough) {
      after = Math.max(after, through);
      savedThrough = through;
      missedThrough = through;
      passedBytes += Limits.ROW_BYTES;
    }
  }

  /**
   * Drops what a table at this position shows.
   *
   * @return whether the rest is all that the table lacks
   */
  boolean trim(long position, long nowNanos) {
    while (!entries.isEmpty()) {
      Entry first = entries.getFirst();
      boolean saved = first.through >= 0;
      long through = saved ? first.through : after + first.count;
      boolean overdue = nowNanos - first.atNanos > OLDEST.toNanos();
      if (through > position && !(saved && (overdue || !memory.resize(heapBytes)))) {
        break;
      }
      after = Math.max(after, through);
      remove(first);
    }
    memory.resize(heapBytes);
    return position >= after;
  }

  /** Drops all that is saved, when there is no table to wait for. */
  void trimSaved(long nowNanos) {
    trim(savedThrough, nowNanos);
  }

  private void remove(Entry entry) {
    if (!entries.remove(entry)) {
      return;
    }
    heapBytes -= entry.heapBytes;
    growth -= entry.growth;
    passedBytes += entry.widestBytes;
    costs.computeIfPresent(
        entry.writer, (_, cost) -> cost == entry.cost ? null : cost - entry.cost);
    entry.rows.forEach(this::unlink);
  }

  private void unlink(RowWrite write) {
    RowWrite older = write.older;
    if (older != null) {
      older.newer = write.newer;
    }
    if (write.newer != null) {
      write.newer.older = older;
    } else {
      newest.remove(write);
      if (older != null) {
        newest.put(older, older);
      }
    }
  }

  /** Rises by at least as much as any row grows through writes that are not here any more. */
  long passedBytes() {
    return passedBytes;
  }

  /** The last position of a write that was never here, such as another leader's. */
  long missedThrough() {
    return missedThrough;
  }

  /** Every change after this position is here. */
  long after() {
    return after;
  }

  /** Each write up to this position is known to be saved, and where. */
  long savedThrough() {
    return savedThrough;
  }

  /** The most that they add to the table: see {@link Headroom}. */
  long mostGrowth() {
    return growth;
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  /** What the table has yet to spend on this writer, as {@link RowCheck#applyBytes} counts it. */
  long cost(String writer) {
    return costs.getOrDefault(writer, 0L);
  }

  /** The writes to the same row after a position, oldest first, from the last that replaces it. */
  List<RowWrite> before(RowWrite next, long position) {
    RowWrite write = newest.get(next);
    if (write == null) {
      return List.of();
    }
    var found = new ArrayList<RowWrite>();
    for (;
        write != null && write.through > position;
        write = write.replaces() ? null : write.older) {
      found.add(write);
    }
    Collections.reverse(found);
    return found;
  }
}
