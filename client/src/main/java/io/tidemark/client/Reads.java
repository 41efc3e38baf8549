package io.tidemark.client;

import java.util.concurrent.atomic.LongAdder;

/** Counts the lookups in a table's views. A view adds its own when it is closed or reopened. */
public final class Reads {
  private final LongAdder keys = new LongAdder();
  private final LongAdder misses = new LongAdder();

  Reads() {}

  void add(long moreKeys, long moreMisses) {
    keys.add(moreKeys);
    if (moreMisses > 0) {
      misses.add(moreMisses);
    }
  }

  /** How many keys were looked up. */
  public long keys() {
    return keys.sum();
  }

  /** How many of those had no row. */
  public long misses() {
    return misses.sum();
  }
}
