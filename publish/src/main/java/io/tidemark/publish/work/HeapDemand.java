package io.tidemark.publish.work;

/** What an origin's work calls for as its {@link HeapTarget}. */
final class HeapDemand {
  private static final long USUAL_BYTES = 512L << 20;
  static final long BUSY_BYTES = 2L << 30;

  /** About 50,000 changes. */
  private static final long FLOOD_BYTES_PER_SECOND = 2 << 20;

  private static final int CALM_SECONDS = 30;

  private long logBytes = Long.MAX_VALUE;
  private int floodSecondsLeft;
  private int jobs;
  private long heldBytes;

  /** A second has passed, and the log now has this size. */
  void onSecond(long newLogBytes) {
    boolean flood = newLogBytes - logBytes > FLOOD_BYTES_PER_SECOND;
    floodSecondsLeft = flood ? CALM_SECONDS : Math.max(0, floodSecondsLeft - 1);
    logBytes = newLogBytes;
  }

  void addJobs(int more) {
    jobs += more;
  }

  /** Counts what jobs' tasks hold, which would otherwise leave the collector no room to work in. */
  void addHeld(long bytes) {
    heldBytes += bytes;
  }

  long bytes() {
    return jobs > 0 || floodSecondsLeft > 0 ? Math.max(BUSY_BYTES, 2 * heldBytes) : USUAL_BYTES;
  }
}
