package io.tidemark.stream.tree;

import io.tidemark.stream.log.Live;
import java.time.Duration;

/**
 * What a child holds against a candidate: a wait that doubles each time that it is lost, dropped or
 * overtaken. Until the wait is over it is neither dialled nor moved to.
 *
 * @param askedNanos what is added to the wait, as when a refusal names a time
 * @param luck from 0.5 to 1.5, so that children that failed together do not return together
 */
record Penalty(int count, long atNanos, long askedNanos, double luck) {
  static final Penalty NONE = new Penalty(0, Live.NEVER, 0, 1);

  private static final long FIRST_NANOS = Duration.ofMillis(250).toNanos();
  private static final int MAX_DOUBLINGS = 5;
  private static final int MAX_DOUBLINGS_IN_NEED = 2;

  Penalty doubled(Duration asked, double newLuck, long now) {
    return new Penalty(count + 1, now, asked.toNanos(), newLuck);
  }

  /** A child that is in need of a standby waits about a second at most, and others about eight. */
  boolean isOver(long now, boolean inNeed) {
    int doublings = Math.clamp(count - 1, 0, inNeed ? MAX_DOUBLINGS_IN_NEED : MAX_DOUBLINGS);
    return now - atNanos >= (long) (((FIRST_NANOS << doublings) + askedNanos) * luck);
  }
}
