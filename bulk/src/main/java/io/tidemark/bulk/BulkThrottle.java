package io.tidemark.bulk;

import java.time.Duration;

/** How much of its usual queue the bulk plane may build, given what it does to the stream. */
final class BulkThrottle {
  private static final long TOLERATED_NANOS = Duration.ofMillis(30).toNanos();
  private static final long CUT_EVERY_NANOS = Duration.ofMillis(200).toNanos();
  private static final double RECOVERY_NANOS = Duration.ofSeconds(3).toNanos();
  private static final double CUT = 0.6;
  private static final double MIN = 0.1;

  private double shareAtCut = 1;
  private long cutAt = -CUT_EVERY_NANOS;

  static boolean isFelt(Duration streamDelay) {
    return streamDelay.toNanos() > TOLERATED_NANOS;
  }

  void cut(long now) {
    if (now - cutAt >= CUT_EVERY_NANOS) {
      shareAtCut = Math.max(MIN, share(now) * CUT);
      cutAt = now;
    }
  }

  /** From a tenth to 1. It recovers with time, so it needs no news from a stream that has gone. */
  double share(long now) {
    return Math.min(1, shareAtCut + (now - cutAt) / RECOVERY_NANOS);
  }
}
