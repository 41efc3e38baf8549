package io.tidemark.stream.tree;

import io.tidemark.stream.log.Live;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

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
  long onFrame(Parent standby, @Nullable Parent primary, Live live, long now) {
    // What a standby was asked for says nothing good of the primary.
    long delivered = primary == null ? live.head() : Math.min(live.head(), primary.head());
    if (delivered >= head && live.newestTickNanos() >= tickNanos - TICK_SLACK_NANOS) {
      head = standby.head();
      tickNanos = standby.tickNanos();
      sinceNanos = now;
    }
    return now - sinceNanos;
  }
}
