package io.tidemark.stream.tree;

import io.tidemark.stream.log.Live;
import java.time.Duration;

/**
 * Tells when a standby is ahead of the primary for long enough to replace it.
 *
 * <p>Under load a standby is always a little ahead, so what counts is whether the primary delivers,
 * in time, what the standby had. When the origins pause, nobody is ahead and nothing moves.
 */
final class Lead {
  /** Parents that follow different origins have different ticks, up to this far apart. */
  private static final long TICK_SLACK_NANOS = Duration.ofMillis(200).toNanos();

  private long head;
  private long tickNanos = Live.NEVER;
  private long sinceNanos;

  /**
   * Notes a frame from the standby. Returns for how long it has shown something that has not come.
   */
  long onFrame(Parent standby, Live live, long now) {
    if (live.head() >= head && live.newestTickNanos() >= tickNanos - TICK_SLACK_NANOS) {
      head = standby.head();
      tickNanos = standby.tickNanos();
      sinceNanos = now;
    }
    return now - sinceNanos;
  }
}
