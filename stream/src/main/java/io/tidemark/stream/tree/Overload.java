package io.tidemark.stream.tree;

import io.tidemark.stream.log.Live;
import java.time.Duration;

/**
 * Judges from its frames' delay whether an origin can feed more subscribers, or must feed fewer.
 * The stream cannot slow down, so a delay that stands and does not fall means too many. One that
 * passes is a pause or a large write. See journal/no-relay-left.md.
 */
final class Overload {
  /** The delays of so few say more of them than of the origin, unless Raft meets them too. */
  static final int FEW = 16;

  /** Writes and ticks share the link and wait as long, so past this nobody is added. */
  static final long TARGET_NANOS = Duration.ofMillis(25).toNanos();

  /** Above the queue that a download keeps in a switch, as that gives way to the stream. */
  private static final long SHED_NANOS = Duration.ofMillis(75).toNanos();

  private static final long STANDING_NANOS = Duration.ofMillis(150).toNanos();
  private static final long MAX_DRAIN_NANOS = Duration.ofMillis(400).toNanos();
  private static final int SHED_ONE_IN = 5;

  /** A false alarm costs the first. A true limit is tried ever more seldom, as each try delays. */
  private static final long FIRST_HOLD_NANOS = Duration.ofMillis(500).toNanos();

  private static final long MAX_HOLD_NANOS = Duration.ofSeconds(32).toNanos();
  private static final int HOLD_GROWTH = 4;

  private long highSinceNanos = Live.NEVER;
  private long highDelayNanos;

  /**
   * When what was queued before the last shedding will have left. Until then, delays say nothing.
   */
  private long drainedNanos = Live.NEVER;

  private int limit;
  private long holdNanos;
  private long heldUntilNanos = Live.NEVER;

  /** Takes a measurement, and returns how many of those that are fed must stop. */
  int onDelay(long delayNanos, int fed, int floor, long now) {
    if (delayNanos < SHED_NANOS || fed <= floor || now < drainedNanos) {
      highSinceNanos = Live.NEVER;
      return 0;
    }
    if (now - highSinceNanos < STANDING_NANOS) {
      return 0;
    }
    boolean stands = highSinceNanos != Live.NEVER && delayNanos >= highDelayNanos;
    highSinceNanos = now;
    highDelayNanos = delayNanos;
    if (!stands) {
      return 0;
    }
    drainedNanos = now + Math.min(delayNanos, MAX_DRAIN_NANOS);
    holdAt(Math.max(floor, fed - Math.ceilDiv(fed, SHED_ONE_IN)), now);
    return fed - limit;
  }

  /** Adds nobody past this count for a while. */
  void holdAt(int count, long now) {
    // Within a hold nobody was added, so it is the load that has grown, and it may soon shrink.
    long longer = now < heldUntilNanos ? 0 : holdNanos * HOLD_GROWTH;
    holdNanos = Math.clamp(longer, FIRST_HOLD_NANOS, MAX_HOLD_NANOS);
    heldUntilNanos = now + holdNanos;
    limit = count;
  }

  boolean isAtLimit(int fed, long now) {
    return fed >= limit && now < heldUntilNanos;
  }

  /** Everyone has been fed in good time for a while, so earlier limits say nothing any more. */
  void forget() {
    holdNanos = 0;
    heldUntilNanos = Live.NEVER;
  }
}
