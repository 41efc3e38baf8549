package io.tidemark.store;

/** Notices each time that changes take a table down by a quarter from its peak. */
public final class Shrinking {
  /** A table that is nearly empty does so all the time, and it matters to no cap. */
  private static final long MIN_BYTES = 1 << 20;

  private long peakBytes;
  private volatile long lastAt;

  /** Whether a table that went from one size to the other has shrunk by enough to count. */
  public static boolean isMarked(long peakBytes, long rowBytes) {
    return peakBytes - rowBytes > Math.max(MIN_BYTES, peakBytes / 4);
  }

  void restart(long rowBytes) {
    peakBytes = rowBytes;
  }

  void observe(long rowBytes, long position) {
    peakBytes = Math.max(peakBytes, rowBytes);
    if (isMarked(peakBytes, rowBytes)) {
      peakBytes = rowBytes;
      lastAt = position;
    }
  }

  long lastAt() {
    return lastAt;
  }
}
