package io.tidemark.stream.tree;

import io.tidemark.stream.log.Live;
import java.time.Duration;

/**
 * When a child polls its standbys. While ticks are fresh the primary is doing its job, and a poll
 * only shows that the standby lives. When they age, the child wants to compare at once. If they
 * stay old no parent is better, and polls thin out again, so that they feed no overload.
 */
final class Watch {
  /** Just under a second, to fall on every fifth review. */
  private static final long CALM_GAP_NANOS = Duration.ofMillis(900).toNanos();

  /** A healthy path brings a tick every 100 ms, each some tens of ms old. */
  private static final long OLD_TICK_NANOS = Duration.ofMillis(250).toNanos();

  private final Live live;
  private boolean alert;
  private long alertSinceNanos;
  private long polledNanos = Live.NEVER;

  Watch(Live live) {
    this.live = live;
  }

  /** Asked at every review. Standbys are polled together, so their replies share a wake-up. */
  boolean takeTurn(long now) {
    boolean old = now - live.newestTickNanos() > OLD_TICK_NANOS;
    if (old && !alert) {
      alertSinceNanos = now;
    }
    alert = old;
    long gap = alert ? Math.min(CALM_GAP_NANOS, (now - alertSinceNanos) / 4) : CALM_GAP_NANOS;
    if (now - polledNanos < gap) {
      return false;
    }
    polledNanos = now;
    return true;
  }
}
