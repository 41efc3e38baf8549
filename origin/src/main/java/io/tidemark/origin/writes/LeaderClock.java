package io.tidemark.origin.writes;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tidemark.core.Majority;
import io.tidemark.core.io.Clock;
import java.util.Arrays;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * The time that a leader puts in its entries, by which holds, the log, versions and writers' ids
 * expire. It goes on from the ledger's time by the monotonic clock, so no one wall clock can move
 * it. It steps forward, as after an outage, only to a time that a majority of the members' wall
 * clocks have reached, and at least two. It never falls, but runs slow while as many are behind it.
 */
public final class LeaderClock {

  private final Clock clock;
  private final IntSupplier voters;
  private final Supplier<long[]> peerClocks;
  private long timeNanos = Long.MIN_VALUE;

  /** The moment at which the time was {@code timeNanos}. */
  private long atNanos;

  /** See {@link #downMillis}; below zero until it is worked out. */
  private long downMillis = -1;

  public LeaderClock(Clock clock, IntSupplier voters, Supplier<long[]> peerClocks) {
    this.clock = clock;
    this.voters = voters;
    this.peerClocks = peerClocks;
  }

  /** The ledger's time is 0 before its first entry, when nothing is there to expire. */
  long millis(long ledgerMillis) {
    long now = clock.nanos();
    long own = clock.wallMillis();
    long[] peers = peerClocks.get();
    long[] walls = Arrays.copyOf(peers, peers.length + 1);
    walls[peers.length] = own;
    Arrays.sort(walls);
    int witnesses = Math.max(2, Majority.of(voters.getAsInt()));
    boolean witnessed = walls.length >= witnesses;
    if (ledgerMillis > NANOSECONDS.toMillis(timeNanos)) {
      // Another member has led since.
      timeNanos = MILLISECONDS.toNanos(ledgerMillis > 0 || witnessed ? ledgerMillis : own);
      atNanos = now;
    }
    long elapsed = now - atNanos;
    atNanos = now;
    timeNanos += elapsed;
    if (witnessed) {
      long slowest = timeNanos - elapsed / 10;
      long reached = MILLISECONDS.toNanos(walls[walls.length - witnesses]);
      long notPassed = MILLISECONDS.toNanos(walls[witnesses - 1]);
      timeNanos = Math.max(Math.max(reached, slowest), Math.min(timeNanos, notPassed));
    }
    return NANOSECONDS.toMillis(timeNanos);
  }

  /**
   * By how much Unix time leads this time of its own. A lone origin has no witness to step forward
   * by, but tags must expire while it is down. So for them it reads its wall clock, once.
   */
  long downMillis(long millis, long ledgerUnixMillis) {
    if (voters.getAsInt() > 1) {
      downMillis = -1;
      return 0;
    }
    if (downMillis < 0) {
      downMillis = Math.max(0, Math.max(clock.wallMillis(), ledgerUnixMillis) - millis);
    }
    return downMillis;
  }
}
