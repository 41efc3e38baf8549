package io.tidemark.replica;

import io.tidemark.core.EpochHistory;
import java.time.Duration;

/**
 * How many epochs a host reports. While the origins offer another history, {@code adopt} needs all
 * of them to find where the backup's parts from it. They can take 5.6 KB, so they go only now and
 * then, and the origins remember them.
 */
final class ReportedHistory {
  private static final int RECENT_EPOCHS = 16;
  private static final long EVERY_NANOS = Duration.ofSeconds(15).toNanos();

  /** Long enough for two reports. */
  private static final long FOR_NANOS = Duration.ofSeconds(2).toNanos();

  private boolean wasForeign;
  private long sinceNanos;

  EpochHistory of(EpochHistory whole, boolean foreign, long nowNanos) {
    if (!wasForeign || nowNanos - sinceNanos >= EVERY_NANOS) {
      sinceNanos = nowNanos;
    }
    wasForeign = foreign;
    if (!foreign) {
      return whole.latest(1);
    }
    return nowNanos - sinceNanos < FOR_NANOS ? whole : whole.latest(RECENT_EPOCHS);
  }
}
