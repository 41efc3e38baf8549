package io.tidemark.api.write;

import io.tidemark.core.Change;
import io.tidemark.core.Limits;

/** Counts changes against the limits on one write. */
public final class WriteSize {
  public static final String TOO_LARGE =
      "a write may hold at most %d changes and %d bytes; split this one"
          .formatted(Limits.WRITE_CHANGES, Limits.WRITE_BYTES);

  /**
   * More than the lists of any binary write hold: its changes, a part for each, and its sources.
   */
  public static final int MAX_ITEMS = 5 * Limits.WRITE_CHANGES / 2;

  private long changes;
  private long bytes;

  /** Counts the change, and says whether the write is still within its limits. */
  public boolean add(Change change) {
    changes++;
    bytes += change.size();
    return changes <= Limits.WRITE_CHANGES && bytes <= Limits.WRITE_BYTES;
  }

  public long bytes() {
    return bytes;
  }
}
