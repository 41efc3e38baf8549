package io.tidemark.consensus.raft;

import static java.util.Collections.nCopies;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * A member's time, in nanoseconds. Time in which the member itself did not run says nothing about
 * its peers or its disk, so every timer counts only the time for which it was awake.
 */
final class Time {
  static final long MS = 1_000_000;
  static final long SECOND = 1000 * MS;
  static final long TICK = 10 * MS;

  /** Earlier than any timer looks back. */
  static final long LONG_AGO = Long.MIN_VALUE / 2;

  /** Ticks that are further apart than this show a stall. */
  static final long STALL = TICK + 5 * MS;

  /** A calm machine has such a stall now and then, but not several within seconds. */
  private static final long LONG_STALL = TICK + 25 * MS;

  private static final long STARVED_WITHIN = 5 * SECOND;

  /** When the last few long stalls ended, the oldest first. */
  private final Deque<Long> longStalls = new ArrayDeque<>(nCopies(3, LONG_AGO));

  private long clock;
  private long tickedAt;
  private long wokeAt;
  private long now;
  private long worstStall;
  private long worstStallAt = LONG_AGO;

  Time(long clock) {
    this.clock = clock;
    this.tickedAt = clock;
    this.wokeAt = clock;
  }

  void tick(long to) {
    advance(to);
    tickedAt = to;
  }

  void advance(long to) {
    if (to - tickedAt > STALL) {
      wokeAt = to;
    }
    if (to - clock > STALL && (to - clock > worstStall || to - worstStallAt > SECOND)) {
      worstStall = to - clock;
      worstStallAt = to;
    }
    now += Math.clamp(to - clock, 0, STALL);
    if (to - clock > LONG_STALL) {
      longStalls.removeFirst();
      longStalls.addLast(to);
    }
    clock = Math.max(clock, to);
  }

  /** The time spent awake. */
  long now() {
    return now;
  }

  long since(long then) {
    return now - then;
  }

  /** The machine's monotonic clock. */
  long clock() {
    return clock;
  }

  /** Whether it keeps having to wait for a core. Among such waits, some are far longer. */
  boolean isStarved() {
    return clock - longStalls.getFirst() < STARVED_WITHIN;
  }

  /** The longest stall of about the last second; 0 if there was none. */
  long recentStall() {
    return clock - worstStallAt > SECOND ? 0 : worstStall;
  }

  /** For how long the member has run without a stall. */
  long unbroken() {
    return clock - wokeAt;
  }
}
