package io.tidemark.stream.tree;

import io.tidemark.stream.log.Live;
import java.time.Duration;

/**
 * How often a child polls its standbys. While ticks are fresh the primary is doing its job, and a
 * poll only shows that the standby lives. When they age, the child wants to compare at once. If
 * they stay old no parent is better, and polls thin out again, so that they feed no overload.
 */
final class Watch {
  /** Just under a second, to fall on every fifth review. */
  private static final long CALM_GAP_NANOS = Duration.ofMillis(900).toNanos();

  /** A healthy path brings a tick every 100 ms, each some tens of ms old. */
  private static final long OLD_TICK_NANOS = Duration.ofMillis(250).toNanos();

  private final Live live;
  private boolean alert;
  private long alertSinceNanos;

  Watch(Live live) {
    this.live = live;
  }

  /** The least time between polls. Asked at every review. */
  long gapNanos(long now) {
    boolean old = now - live.newestTickNanos() > OLD_TICK_NANOS;
    if (old && !alert) {
      alertSinceNanos = now;
    }
    alert = old;
    return alert ? Math.min(CALM_GAP_NANOS, (now - alertSinceNanos) / 4) : CALM_GAP_NANOS;
  }
}
