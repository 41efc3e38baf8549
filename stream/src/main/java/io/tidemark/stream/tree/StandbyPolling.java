package io.tidemark.stream.tree;

import io.tidemark.stream.log.Live;
import java.time.Duration;

/**
 * When a child polls its standbys. While ticks are fresh the primary is doing its job, and a poll
 * only shows that the standby lives. When they age, the child wants to compare at once. If they
 * stay old no parent is better, and polls thin out again, so that they feed no overload.
 */
final class StandbyPolling {
  /** Just under a second, to fall on every fifth review. */
  private static final long CALM_GAP_NANOS = Duration.ofMillis(900).toNanos();

  /**
   * Parents that space their frames out have thousands of children, and stand by for twice as many.
   * Polls then thin out in step, and stay a twentieth of a parent's work.
   */
  private static final int FRAMES_A_POLL = 45;

  private static final long IDLE_GAP_NANOS = Duration.ofMillis(3500).toNanos();

  private static final int FRAMES_AN_ALERT_POLL = 9;

  /**
   * A healthy path brings a tick every 100 ms, which may then wait for a frame at an origin and at
   * a relay.
   */
  private static final long OLD_TICK_NANOS = Duration.ofMillis(210).toNanos();

  private final Live live;
  private boolean alert;
  private long alertSinceNanos;
  private long polledNanos = Live.NEVER;

  StandbyPolling(Live live) {
    this.live = live;
  }

  boolean ticksAreOld(long intervalNanos, long now) {
    return now - live.newestTickNanos() > OLD_TICK_NANOS + 2 * intervalNanos;
  }

  /** Asked at every review. Standbys are polled together, so their replies share a wake-up. */
  boolean takeTurn(long intervalNanos, double luck, boolean idle, long now) {
    boolean old = ticksAreOld(intervalNanos, now);
    if (old && !alert) {
      alertSinceNanos = now;
    }
    alert = old;
    long calmNanos =
        CALM_GAP_NANOS
            + (long) (luck * Math.max(0, FRAMES_A_POLL * intervalNanos - CALM_GAP_NANOS));
    long gap =
        alert
            ? Math.clamp(
                (now - alertSinceNanos) / 4, FRAMES_AN_ALERT_POLL * intervalNanos, calmNanos)
            : Math.max(calmNanos, idle ? IDLE_GAP_NANOS : 0);
    if (now - polledNanos < gap) {
      return false;
    }
    polledNanos = now;
    return true;
  }
}
