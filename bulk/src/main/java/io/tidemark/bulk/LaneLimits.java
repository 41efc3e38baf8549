package io.tidemark.bulk;

import io.tidemark.core.Pace;
import io.tidemark.core.Role;
import java.time.Duration;

/**
 * The limits on what is requested over {@link Lanes}. A {@link RequestWindow} would stay shut
 * there, as a block takes far longer than its horizon with no queue on the way. So there are enough
 * blocks under way to keep every lane busy, TCP finds what the path will carry, and a pace keeps a
 * short, clean path from filling the sender's link.
 */
final class LaneLimits {
  /** One being sent on each lane, and one being requested. */
  static final int BLOCKS = 2 * Lanes.COUNT;

  /** At most 34 MB/s, so a region's two gateways together leave an origin half of 1 Gbit/s. */
  private static final int BLOCKS_A_SECOND = 256;

  /** A commit waits for a table server's copy, which crosses no origin's link. */
  private static final int SERVERS_BLOCKS_A_SECOND = 4 * BLOCKS_A_SECOND;

  /** A new connection needs four round trips for its first block. */
  static final Duration PATIENCE = Duration.ofSeconds(3);

  private final Pace pace;
  private final BulkThrottle backoff;

  LaneLimits(Role fetcher, BulkThrottle backoff) {
    pace =
        new Pace(
            100L * (fetcher == Role.TABLE_SERVER ? SERVERS_BLOCKS_A_SECOND : BLOCKS_A_SECOND),
            Duration.ofMillis(200));
    this.backoff = backoff;
  }

  boolean hasRoom(int blocks, long now) {
    return blocks < BLOCKS * backoff.share(now) && pace.waitNanos(now) == 0;
  }

  void requested(long now) {
    pace.spend((long) (100 / backoff.share(now)), now);
  }
}
