package io.tidemark.bulk;

import java.time.Duration;

/**
 * Allows as many bytes under way as were lately delivered within one horizon. So it opens while
 * deliveries take less than the horizon, and the queues behind it settle at that length, whatever
 * the link's speed.
 */
final class Window {
  private static final double MEMORY_NANOS = Duration.ofMillis(250).toNanos();

  private final double horizons;
  private final int leastBlocks;
  private double recentBytes;
  private long updatedAt;

  /** A window that always has room for so many blocks. */
  Window(Duration horizon, int leastBlocks) {
    this.horizons = horizon.toNanos() / MEMORY_NANOS;
    this.leastBlocks = leastBlocks;
  }

  void delivered(int bytes, long now) {
    recentBytes = recentBytes(now) + bytes;
    updatedAt = now;
  }

  long bytes(long now) {
    return (long) (recentBytes(now) * horizons);
  }

  /** Whether one more block fits beside those under way, in this share of the window. */
  boolean hasRoom(int blocks, long bytes, double share, long now) {
    return blocks < Math.max(1, leastBlocks * share)
        || bytes + bytes / blocks / 2 < bytes(now) * share;
  }

  private double recentBytes(long now) {
    return recentBytes * Math.exp((updatedAt - now) / MEMORY_NANOS);
  }
}
