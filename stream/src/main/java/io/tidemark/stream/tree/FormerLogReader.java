package io.tidemark.stream.tree;

import io.tidemark.core.EpochHistory;

/** Whoever may need a log that the origins have lost. Asked on the loop. */
public interface FormerLogReader {
  /** While this holds, the log is not given up for one that has replaced it. */
  boolean isReading();

  /** It has yet to read the log after this position; {@link Long#MAX_VALUE} if it needs none. */
  long needsAfter();

  /** The origins have parted from the log that an earlier process left, which ends so. */
  default void onForked(EpochHistory ofDisk) {}

  /**
   * When its table was last known to be of the origins' history. The former log stays on the disk
   * until that is later than its replacement.
   */
  long provenAsOfNanos();
}
