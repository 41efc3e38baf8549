package io.tidemark.stream.tree;

import io.tidemark.stream.log.Live;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How long a standby must be ahead to take over. A switch makes both parents send what was in
 * flight, so when switching does not help, as when every link is full, the wait grows fourfold each
 * time.
 */
final class Patience {
  private static final long CALM_NANOS = Duration.ofSeconds(2).toNanos();
  private static final int MOST_DOUBLINGS = 8;

  private final Live live;
  private final long usualNanos;
  private int doublings;
  private long switchedNanos = Live.NEVER;

  Patience(Live live, Duration usual) {
    this.live = live;
    this.usualNanos = usual.toNanos();
  }

  long nanos(@Nullable Parent primary, long now) {
    if (primary == null || primary.isSilent(now)) {
      return usualNanos;
    }
    if (!isTroubled(now)) {
      doublings = 0;
    }
    return Math.max(usualNanos << doublings, primary.isMidFrame() ? CALM_NANOS : 0);
  }

  void onSwitch(long now) {
    doublings = isTroubled(now) ? Math.min(doublings + 2, MOST_DOUBLINGS) : 0;
    switchedNanos = now;
  }

  private boolean isTroubled(long now) {
    return now - switchedNanos < CALM_NANOS || now - live.newestTickNanos() > Parent.SILENT_NANOS;
  }
}
