package io.tidemark.origin.writes;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tidemark.core.Majority;
import io.tidemark.core.io.Clock;
import java.util.Arrays;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The time that a leader puts in its entries, by which holds, the log, versions and writers' ids
 * expire. It goes on from the ledger's time by the monotonic clock, so no one wall clock can move
 * it. It steps forward, as after an outage, only to a time that a majority of the members' wall
 * clocks have reached, and at least two. It never falls, but runs slow while as many are behind it.
 */
public final class LeaderClock {

  /** Clocks this close agree, given the time that a report takes. */
  private static final long AGREED_MILLIS = 10_000;

  private static final long DOUBTFUL_NANOS = MILLISECONDS.toNanos(2_000);

  private final Clock clock;
  private final IntSupplier voters;
  private final Supplier<long[]> peerClocks;
  private long timeNanos = Long.MIN_VALUE;

  /** The moment at which the time was {@code timeNanos}. */
  private long atNanos;

  private long downMillis;
  private long inheritedDownMillis;

  /** The ledger's time, and what it comes to when the monotonic clock is added. */
  private long seenMillis;

  private long carriedOffsetNanos = Long.MIN_VALUE / 2;

  /** Whether this process has known the log's time, and so can tell how long any outage took. */
  private boolean isSure;

  private volatile boolean mayStep;
  private volatile boolean lacksDowntime;
  private volatile long countedMillis;

  public LeaderClock(Clock clock, IntSupplier voters, Supplier<long[]> peerClocks) {
    this.clock = clock;
    this.voters = voters;
    this.peerClocks = peerClocks;
  }

  /**
   * Sets the time for a new term. Until that has succeeded, no entry may be dated.
   *
   * @return false if too few of the voters' clocks have been heard
   */
  public boolean takeOver(long ledgerMillis, long ledgerUnixMillis) {
    long[] peers = peerClocks.get();
    if (voters.getAsInt() != 1 && peers.length + 1 < witnesses()) {
      return false;
    }
    inheritDowntime(ledgerMillis, ledgerUnixMillis);
    millis(ledgerMillis, peers);
    return true;
  }

  /** A lone origin was down, and has yet to learn for how long. */
  public void doubtDowntime() {
    lacksDowntime = true;
  }

  /** A lone origin goes on from this Unix time, as tags must expire while it is down. */
  public void reach(long unixMillis, long ledgerMillis) {
    downMillis = Math.max(downMillis, unixMillis - millis(ledgerMillis));
    countedMillis = downMillis - inheritedDownMillis;
    lacksDowntime = false;
  }

  /**
   * A lone origin with no time service may have believed its wall clock before that was set. It
   * follows it forward once most of its subscribers' and relays' agree with it.
   */
  public void compareWith(long[] fleetClocks, long ledgerMillis) {
    long own = clock.wallMillis();
    long agreeing =
        Arrays.stream(fleetClocks).filter(other -> Math.abs(other - own) < AGREED_MILLIS).count();
    if (voters.getAsInt() == 1 && !lacksDowntime && 2 * agreeing > fleetClocks.length) {
      long behind = own - millis(ledgerMillis) - downMillis;
      downMillis += behind > 2 * AGREED_MILLIS ? behind : 0;
    }
  }

  /**
   * Is shown the ledger's time often, on every member. Carried on by the monotonic clock, that
   * vouches for a wall clock after an outage.
   */
  public void follow(long ledgerMillis, long ledgerUnixMillis) {
    inheritDowntime(ledgerMillis, ledgerUnixMillis);
    long[] walls = walls(peerClocks.get());
    boolean witnessed = walls.length >= witnesses();
    if (ledgerMillis > seenMillis) {
      // A time that runs slow takes ten seconds for nine. It does so only while it is ahead of the
      // clocks: a ledger that is behind them has a leader in doubt.
      long ahead = witnessed ? carriedOffsetNanos + clock.nanos() - notPassedNanos(walls) : 0;
      long slowed = Math.clamp(ahead, 0, MILLISECONDS.toNanos(ledgerMillis - seenMillis) / 9);
      carriedOffsetNanos =
          Math.max(MILLISECONDS.toNanos(ledgerMillis) - clock.nanos(), carriedOffsetNanos - slowed);
      seenMillis = ledgerMillis;
    }
    isSure = isSure || (witnessed && confirm(walls, carriedOffsetNanos + clock.nanos()));
  }

  /** The ledger's time as this process has carried it through any outage; 0 if it has not. */
  public long sureMillis() {
    long led =
        NANOSECONDS.toMillis(timeNanos) >= seenMillis ? timeNanos - atNanos : carriedOffsetNanos;
    long nanos = Math.max(led, carriedOffsetNanos) + clock.nanos();
    return isSure ? Math.max(0, NANOSECONDS.toMillis(nanos)) : 0;
  }

  /** Takes a peer's {@link #sureMillis}, which ends any doubt. */
  public void vouch(long sureMillis) {
    if (!isSure && sureMillis > 0) {
      carriedOffsetNanos =
          Math.max(carriedOffsetNanos, MILLISECONDS.toNanos(sureMillis) - clock.nanos());
      isSure = true;
    }
  }

  private void inheritDowntime(long ledgerMillis, long ledgerUnixMillis) {
    if (ledgerMillis > NANOSECONDS.toMillis(timeNanos)) {
      downMillis = Math.max(0, ledgerUnixMillis - ledgerMillis);
      inheritedDownMillis = downMillis;
    }
  }

  private long[] walls(long[] peers) {
    long[] walls = Arrays.copyOf(peers, peers.length + 1);
    walls[peers.length] = clock.wallMillis();
    Arrays.sort(walls);
    return walls;
  }

  /** The earliest time that a majority of the clocks has not passed. */
  private long notPassedNanos(long[] walls) {
    return MILLISECONDS.toNanos(walls[witnesses() - 1] - downMillis);
  }

  /**
   * Whether these clocks show that a time lacks no outage. The latest must be at that time, or else
   * a majority must agree with each other, and not have passed it. Clocks that are behind the log
   * may be the wrong ones, so they prove nothing against one that has passed it.
   */
  private boolean confirm(long[] walls, long nanos) {
    int last = witnesses() - 1;
    boolean agree =
        IntStream.range(last, walls.length)
            .anyMatch(i -> walls[i] - walls[i - last] < AGREED_MILLIS);
    long passed = notPassedNanos(walls) - nanos;
    long latest = MILLISECONDS.toNanos(walls[walls.length - 1] - downMillis) - nanos;
    boolean areBehind = passed < -MILLISECONDS.toNanos(AGREED_MILLIS);
    return Math.abs(latest) < DOUBTFUL_NANOS
        || (agree && (areBehind ? latest : passed) < DOUBTFUL_NANOS);
  }

  /** Whether the time by which tags expire may lack part of an outage. Safe on any thread. */
  public boolean isInDoubt() {
    return mayStep || lacksDowntime;
  }

  /**
   * Whether the ledger's time may lack it too, as only clocks that disagree can tell its length. It
   * never counts a lone origin's. Safe on any thread.
   */
  public boolean mayStep() {
    return mayStep;
  }

  /** The most that the ledger's time may lack of the last outage. Safe on any thread. */
  public long missedMillis() {
    return isInDoubt() ? Long.MAX_VALUE : countedMillis;
  }

  /** Why the time is in doubt, and what ends that. Safe on any thread. */
  public String doubt() {
    return lacksDowntime
        ? "the only origin cannot tell how long it was down, as its clock is not synchronised. Start NTP, or, if the clock is right, restart the origin with a --max-downtime that covers the outage. None covers a clock that is behind the log's time"
        : "the origins' clocks disagree on how long an outage took. Set the clocks, or start another origin";
  }

  private int witnesses() {
    return Math.max(2, Majority.of(voters.getAsInt()));
  }

  /** The ledger's time is 0 before its first entry, when nothing is there to expire. */
  long millis(long ledgerMillis) {
    return millis(ledgerMillis, peerClocks.get());
  }

  private long millis(long ledgerMillis, long[] peers) {
    long now = clock.nanos();
    long own = clock.wallMillis();
    long[] walls = walls(peers);
    int witnesses = witnesses();
    boolean witnessed = walls.length >= witnesses;
    if (ledgerMillis > NANOSECONDS.toMillis(timeNanos)) {
      // Another member has led since.
      timeNanos = MILLISECONDS.toNanos(ledgerMillis > 0 || witnessed ? ledgerMillis : own);
      atNanos = now;
    }
    if (lacksDowntime && voters.getAsInt() > 1) {
      // The others' clocks can now tell it.
      isSure = false;
      mayStep = true;
      lacksDowntime = false;
    }
    long elapsed = now - atNanos;
    atNanos = now;
    timeNanos += elapsed;
    if (witnessed) {
      long slowest = timeNanos - elapsed / 10;
      long reached = MILLISECONDS.toNanos(walls[walls.length - witnesses] - downMillis);
      long notPassed = notPassedNanos(walls);
      long counted = Math.max(timeNanos, carriedOffsetNanos + now);
      timeNanos = Math.max(Math.max(reached, slowest), Math.min(counted, notPassed));
      isSure = isSure || confirm(walls, timeNanos);
    }
    isSure |= voters.getAsInt() == 1;
    mayStep = !isSure;
    return NANOSECONDS.toMillis(timeNanos);
  }

  /** The time by which tags expire. */
  public long unixMillis(long ledgerMillis) {
    return millis(ledgerMillis) + downMillis;
  }

  /** By how much Unix time leads this time: all the downtime from when there was one origin. */
  long downMillis() {
    return downMillis;
  }
}
