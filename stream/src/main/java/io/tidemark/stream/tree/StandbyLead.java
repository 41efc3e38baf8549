package io.tidemark.stream.tree;

import io.tidemark.stream.log.Live;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The oldest thing that a standby has shown and the primary has not delivered.
 *
 * <p>Under load a standby is always a little ahead, so what counts is whether the primary delivers,
 * in time, what the standby had. When the origins pause, nobody is ahead and nothing moves.
 */
final class StandbyLead {
  /** Parents that follow different origins have different ticks, up to this far apart. */
  private static final long TICK_SLACK_NANOS = Duration.ofMillis(200).toNanos();

  /** A large frame that keeps coming would take as long from any other parent, from its start. */
  private static final long MID_FRAME_NANOS = Duration.ofSeconds(10).toNanos();

  private static final long TICK_GAP_NANOS = Duration.ofMillis(100).toNanos();

  private long head;
  private long tickNanos = Live.NEVER;
  private long sinceNanos;
  private long heardNanos;

  /** Notes a frame from the standby. */
  void onFrame(Parent standby, @Nullable Parent primary, Live live, long now) {
    heardNanos = now;
    if (primary == null || isMatched(primary, live)) {
      head = standby.head();
      tickNanos = standby.tickNanos();
      sinceNanos = now;
    }
  }

  /** Gives a new primary a clean slate. */
  void forget() {
    head = 0;
    tickNanos = Live.NEVER;
  }

  /** For how long a primary may send nothing: until a tick is as late as a batch may be. */
  static long longestSilenceNanos(Parent primary, Duration patience) {
    return TICK_GAP_NANOS + patience.toNanos() + primary.intervalNanos();
  }

  /** Whether by that time the primary had owed it for the patience, beyond its own interval. */
  boolean isOverdue(Parent primary, Live live, Duration patience, long byNanos) {
    if (tickNanos > live.newestTickNanos()
        && byNanos >= heardNanos
        && primary.isFeeding()
        && !primary.isMidFrame()
        && primary.quietNanos(heardNanos) >= longestSilenceNanos(primary, patience)) {
      return true;
    }
    boolean coming = primary.isMidFrame() && !primary.isSilent(byNanos);
    long allowedNanos = coming ? MID_FRAME_NANOS : patience.toNanos() + primary.intervalNanos();
    // A large batch that began in time takes as long as the link needs.
    long judgedNanos =
        coming && primary.fragments.isUnderWay() ? primary.fragments.beganNanos() : byNanos;
    return judgedNanos - sinceNanos >= allowedNanos && !isMatched(primary, live);
  }

  private boolean isMatched(Parent primary, Live live) {
    // What came from a standby says nothing good of the primary.
    return Math.min(live.head(), primary.head()) >= head
        && live.newestTickNanos() >= tickNanos - TICK_SLACK_NANOS;
  }
}
