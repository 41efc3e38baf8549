package io.tidemark.store;

/** Notices each time that changes take a table down by a quarter from its peak. */
final class Shrinking {
  /** A table that is nearly empty does so all the time, and it matters to no cap. */
  private static final long MIN_BYTES = 1 << 20;

  private long peakBytes;
  private volatile long lastAt;

  void restart(long rowBytes) {
    peakBytes = rowBytes;
  }

  void observe(long rowBytes, long position) {
    peakBytes = Math.max(peakBytes, rowBytes);
    if (peakBytes - rowBytes > Math.max(MIN_BYTES, peakBytes / 4)) {
      peakBytes = rowBytes;
      lastAt = position;
    }
  }

  long lastAt() {
    return lastAt;
  }
}
