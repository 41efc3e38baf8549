package io.tidemark.core.io;

import java.time.Duration;

/**
 * Lets a few events pass at once after a quiet spell, and then one in each period. An event that is
 * a little late does not put off those after it. For one thread at a time.
 */
public final class TokenBucket {
  private final long periodNanos;
  private final long depthNanos;
  private long fullAtNanos;

  /** It starts full. */
  public TokenBucket(Duration period, int burst, long nowNanos) {
    periodNanos = period.toNanos();
    depthNanos = burst * periodNanos;
    fullAtNanos = nowNanos;
  }

  /** How long until there is a token; zero if there is one. */
  public long waitNanos(long nowNanos) {
    return Math.max(0, fullAtNanos - nowNanos + periodNanos - depthNanos);
  }

  /** Takes a token, or what there is of one. */
  public void take(long nowNanos) {
    fullAtNanos =
        nowNanos + Math.clamp(fullAtNanos - nowNanos + periodNanos, periodNanos, depthNanos);
  }
}
