package io.tidemark.stream.tree;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Measures how much later than usual a parent's frames arrive. The least delay of a period counts,
 * as that is the queue that stands on the link; a single late frame is just a busy thread.
 */
final class DelayMeter {
  /** The usual delay creeps up by this share of the time, to follow clocks that drift. */
  private static final long CREEP_DIVISOR = 2000;

  private long usual = Long.MAX_VALUE;
  private long least = Long.MAX_VALUE;
  private long lastNanos;

  /** The two times are on different clocks, so only changes in their difference mean anything. */
  void onFrame(long sentNanos, long nowNanos) {
    long difference = nowNanos - sentNanos;
    usual =
        usual == Long.MAX_VALUE
            ? difference
            : Math.min(difference, usual + (nowNanos - lastNanos) / CREEP_DIVISOR);
    least = Math.min(least, difference);
    lastNanos = nowNanos;
  }

  /** Ends a period; null if no frame came in it. */
  @Nullable Duration take() {
    Duration delay = least == Long.MAX_VALUE ? null : Duration.ofNanos(Math.max(0, least - usual));
    least = Long.MAX_VALUE;
    return delay;
  }
}
