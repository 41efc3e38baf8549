package io.tidemark.origin.writes;

import io.tidemark.core.HeapShare;
import io.tidemark.net.MemoryBudget;

/** The heap that the writes of all an origin's tables share. Safe on any thread. */
public final class WriteMemory {
  /**
   * All tables' queues may take this many times one's, so a flood leaves another all its room.
   * Their checks, entries and tables take several times as much again, and a collector that falls
   * behind stops every thread.
   */
  private static final double TABLES = 2.25;

  /** Room for the largest write. */
  private static final long MIN_TABLE_BYTES = 84L << 20;

  private static final long MAX_TABLE_BYTES = 192L << 20;

  final SetAsideRoom setAside = new SetAsideRoom();

  private final long tableBytes;
  private final MemoryBudget queued;
  private final MemoryBudget recent;

  public WriteMemory(long heapBytes) {
    tableBytes =
        Math.clamp(
            (long) (HeapShare.QUEUED_WRITES.of(heapBytes) / TABLES),
            MIN_TABLE_BYTES,
            MAX_TABLE_BYTES);
    queued = new MemoryBudget((long) (tableBytes * TABLES));
    // A lone table can take four fifths of this.
    recent = new MemoryBudget(HeapShare.RECENT_WRITES.of(heapBytes));
  }

  /** One table's part, for its {@link WriterQueues} and its {@link RecentWrites}. */
  record Part(MemoryBudget queues, MemoryBudget.Share queued, MemoryBudget.Share recent) {
    void close() {
      queued.close();
      recent.close();
    }
  }

  Part newPart() {
    MemoryBudget.Share share = queued.share();
    return new Part(new MemoryBudget(tableBytes, share), share, recent.share());
  }
}
