package io.tidemark.publish.audit;

import io.tidemark.core.Change;
import io.tidemark.core.TagCursor;
import io.tidemark.core.row.Deadlines;
import java.time.Duration;
import java.time.Instant;

/**
 * Tells whether a tag proves nothing about a stamp, as expiry may explain what a build has of it.
 */
final class Expiring {
  /** As a deadline: the table lacks the tag. */
  static final long ABSENT = -1;

  /** A job may drop what will have expired by the time that its build is live. */
  private static final Duration MARGIN = Duration.ofDays(1);

  private boolean setToExpire;

  /** The earliest deadline among its increments. */
  private long earliest = Deadlines.NEVER;

  /** Its deadlines in the live table and in the build. */
  long live = ABSENT;

  long built = ABSENT;

  /** Whether a change to the tag can make it so. */
  static boolean mayBe(Change change, TagCursor tag) {
    return tag.deadline() != Deadlines.NEVER
        && (change.op() == Change.Op.INCREMENT
            || tag.deadline() <= Math.max(change.time(), now()) + MARGIN.toSeconds());
  }

  /** Takes a change for which {@link #mayBe} holds. */
  void see(Change change, TagCursor tag) {
    if (change.op() == Change.Op.INCREMENT) {
      earliest = Math.min(earliest, tag.deadline());
    } else {
      setToExpire = true;
    }
  }

  /**
   * A counter is worked out by adding its increments up, which is right within one window. So it
   * counts if the live window is open, and the build stands in that window or has no counter. A job
   * may work out its own deadlines, so any window of the build's that is open is that one.
   */
  boolean provesNothing(boolean overwritten) {
    if (setToExpire || earliest == Deadlines.NEVER) {
      return setToExpire;
    }
    boolean oneWindow = earliest >= live;
    long now = now();
    return live <= now || !(built > now ? oneWindow || !overwritten : built == ABSENT && oneWindow);
  }

  private static long now() {
    return Instant.now().getEpochSecond();
  }
}
