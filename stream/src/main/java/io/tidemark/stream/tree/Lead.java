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

  /** Notes a frame from the standby. */
  void onFrame(Parent standby, @Nullable Parent primary, Live live, long now) {
    if (isMatched(primary, live)) {
      head = standby.head();
      tickNanos = standby.tickNanos();
      sinceNanos = now;
    }
  }

  /** For how long, by that time, the standby had shown something that has still not come. */
  long nanos(@Nullable Parent primary, Live live, long byNanos) {
    return isMatched(primary, live) ? 0 : byNanos - sinceNanos;
  }

  private boolean isMatched(@Nullable Parent primary, Live live) {
    // What a standby was asked for says nothing good of the primary.
    long delivered = primary == null ? live.head() : Math.min(live.head(), primary.head());
    return delivered >= head && live.newestTickNanos() >= tickNanos - TICK_SLACK_NANOS;
  }
}
