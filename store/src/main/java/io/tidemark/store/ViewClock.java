package io.tidemark.store;

import io.tidemark.core.io.Clock;
import io.tidemark.store.layout.BlockChecksum;
import java.util.concurrent.atomic.AtomicLong;

/** The time by which views hide expired tags. Once set, it never falls. Any thread may read it. */
final class ViewClock {
  static final long UNSET = Long.MIN_VALUE;

  /** A wall clock that proves to be further ahead than this is wrong, and not merely inexact. */
  private static final long MOST_SKEW_SECONDS = 60;

  /** Ten times what a kernel's may last. */
  private static final long LONGEST_TICK_MILLIS = 100;

  private final Clock clock;
  private final AtomicLong highestSeconds = new AtomicLong();

  /** The wall clock stands in until the log's time is known. */
  private final AtomicLong guessedSeconds = new AtomicLong();

  /** By how much Unix time leads the monotonic clock. */
  private volatile long leadMillis = UNSET;

  /** A tick, mixed with a lead, throughout which the second stays as it is. */
  private volatile long settled = UNSET;

  ViewClock(Clock clock) {
    this.clock = clock;
  }

  /** Counts on from a Unix time, which held at this reading of the monotonic clock. */
  void set(long unixMillis, long atNanos) {
    leadMillis = unixMillis - Math.floorDiv(atNanos, 1_000_000);
  }

  /** Raises it to this time, and returns the time that it then has. */
  long atLeast(long seconds) {
    long highest = highestSeconds.get();
    return seconds <= highest ? highest : highestSeconds.accumulateAndGet(seconds, Math::max);
  }

  long leadMillis() {
    return leadMillis;
  }

  long seconds() {
    return seconds(leadMillis);
  }

  /** The same, by the lead that another process has set. */
  long seconds(long lead) {
    if (lead == UNSET) {
      return Math.max(
          atLeast(0), guessedSeconds.accumulateAndGet(clock.wallMillis() / 1000, Math::max));
    }
    long moment = clock.tick() ^ (lead * BlockChecksum.MULTIPLIER);
    return moment == settled ? highestSeconds.get() : readClock(lead, moment);
  }

  private long readClock(long lead, long moment) {
    long millis = clock.nanos() / 1_000_000 + lead;
    long known = millis / 1000;
    long guessed = guessedSeconds.get();
    if (guessed != 0) {
      atLeast(guessed - known <= MOST_SKEW_SECONDS ? guessed : 0);
      guessedSeconds.set(0);
    }
    long seconds = atLeast(known);
    if (millis % 1000 < 1000 - LONGEST_TICK_MILLIS) {
      settled = moment;
    }
    return seconds;
  }

  /** Whether it is so far ahead of a shared state's time that it must come from another history. */
  boolean isFarAheadOf(FileState.Times times) {
    long lead = times.logLeadMillis();
    long limit = highestSeconds.get() - MOST_SKEW_SECONDS;
    return lead != UNSET
        && times.leastSeconds() < limit
        && (clock.nanos() / 1_000_000 + lead) / 1000 < limit;
  }

  /** The time, as far as it comes from the log. */
  long knownSeconds() {
    return leadMillis == UNSET ? atLeast(0) : seconds();
  }
}
