package io.tidemark.origin.writes;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The rows that a check reads. For one thread at a time. */
interface CheckedRows extends AutoCloseable {
  /** The Unix second by which expired tags are hidden. */
  long time();

  /** The position as of which this row is shown. */
  long position(RowWrite row);

  /** The size of its tags, with the expired ones that await their sweep; 0 for no row. */
  int storedBytes(RowWrite row);

  /** Whether so much of it has expired that it cannot wait for the next round of sweeps. */
  boolean isOvergrown(RowWrite row);

  /** Its encoded tags: all, or at least these counters. Null for no row. */
  byte @Nullable [] tags(RowWrite row, @Nullable Set<byte[]> counters);

  @Override
  void close();
}
