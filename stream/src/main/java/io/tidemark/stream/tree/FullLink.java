package io.tidemark.stream.tree;

import io.tidemark.core.io.Clock;
import io.tidemark.stream.log.Live;
import java.time.Duration;
import java.util.Collection;

/**
 * Whether a relay's own link is full: whether the frames of most of a few children have long waited
 * for TCP's acknowledgement. It looks only as rounds of frames go out, so it needs no timer.
 */
final class FullLink {
  private static final int SAMPLE = 8;

  /** The delays of fewer say more of them than of the relay. */
  private static final int LEAST_CHILDREN = 16;

  private static final long LOOK_EVERY_NANOS = Duration.ofMillis(50).toNanos();
  private static final long LATE_NANOS = Duration.ofMillis(75).toNanos();

  /** A link that has just drained would be filled again by those that came. */
  private static final long LASTS_NANOS = Duration.ofSeconds(2).toNanos();

  private final Clock clock;
  private long lookedNanos = Live.NEVER;
  private long fullNanos = Live.NEVER;

  FullLink(Clock clock) {
    this.clock = clock;
  }

  void beforeRound(Collection<Child> children) {
    long now = clock.nanos();
    if (children.size() < LEAST_CHILDREN || now - lookedNanos < LOOK_EVERY_NANOS) {
      return;
    }
    lookedNanos = now;
    int stride = children.size() / SAMPLE;
    int place = 0;
    int late = 0;
    for (Child child : children) {
      boolean sampled = place % stride == 0 && place < SAMPLE * stride;
      late += sampled && child.sendDelayNanos() > LATE_NANOS ? 1 : 0;
      place++;
    }
    if (late >= SAMPLE * 3 / 4) {
      fullNanos = now;
    }
  }

  boolean isFull() {
    return clock.nanos() - fullNanos < LASTS_NANOS;
  }
}
