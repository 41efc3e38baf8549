package io.tidemark.origin.writes;

import io.tidemark.net.MemoryBudget;

/** The heap that the writes of all an origin's tables share. Safe on any thread. */
public final class WriteMemory {
  /**
   * A table's writes may take this part of the heap between their arrival and their outcome. Their
   * checks, entries and tables take several times as much again, and a collector that falls behind
   * stops every thread.
   */
  private static final int HEAP_DIVISOR = 12;

  /** Room for the largest write. */
  private static final long MIN_TABLE_BYTES = 84L << 20;

  private static final long MAX_TABLE_BYTES = 192L << 20;

  final SetAsideRoom setAside = new SetAsideRoom();

  private final long tableBytes;
  private final MemoryBudget queued;
  private final MemoryBudget recent;

  public WriteMemory(long heapBytes) {
    tableBytes = Math.clamp(heapBytes / HEAP_DIVISOR, MIN_TABLE_BYTES, MAX_TABLE_BYTES);
    // One table's flood leaves another all of its room.
    queued = new MemoryBudget(tableBytes * 9 / 4);
    // A lone table can take four fifths of this, which is an eighth of the heap.
    recent = new MemoryBudget(heapBytes / 32 * 5);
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
