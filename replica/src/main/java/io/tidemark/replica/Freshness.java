package io.tidemark.replica;

import io.tidemark.core.Tick;
import io.tidemark.store.Table;

/**
 * As of when the served state is known to lack nothing. Three things hold that time back: the log,
 * the continuous feeds before it, and a version that the replica has been left without. Views get
 * the earliest of the three. Used on the loop, except where a method says otherwise.
 */
final class Freshness {
  private final Table table;
  private volatile long logNanos = Table.UNKNOWN;
  private long feedLagNanos;

  /** The last tick at which no newer version was due. */
  private long versionNanos;

  /** The last writer may have been left behind, for as long as a newer version is due. */
  private boolean versionInherited;

  /** What the last writer of a shared table told its views, which holds until the first tick. */
  private long inheritedNanos;

  private boolean withheld;
  private boolean outdated;
  private volatile boolean leftBehind;

  Freshness(Table table) {
    this.table = table;
    inheritedNanos = table.freshAsOfNanos();
    versionNanos = inheritedNanos;
    versionInherited = table.loaded();
  }

  /** Takes a tick that the table has reached, and that is later than the last. */
  void accept(Tick tick) {
    inheritedNanos = Table.UNKNOWN;
    logNanos = tick.atNanos();
    feedLagNanos = tick.feedLagNanos();
    versionNanos = outdated ? versionNanos : logNanos;
    publish();
  }

  /**
   * Notes how the served version stands. It must hear of a newer version before any later tick.
   *
   * <p>A refresh that is taking its ordinary course costs no freshness, or the whole fleet would be
   * stale every night. Once it has failed, or the fleet has gone on, all the time since the version
   * was due counts.
   *
   * @param due whether its wave has been given a newer version
   * @param lapsed whether it is not on its way to that version, or the rollout ended without it
   */
  void version(boolean due, boolean lapsed) {
    outdated = due;
    versionNanos = due ? versionNanos : logNanos;
    boolean left = due && (lapsed || leftBehind);
    if (left != leftBehind || (versionInherited && !due)) {
      versionInherited &= due;
      leftBehind = left;
      publish();
    }
  }

  /** While this is on, views are told that their staleness is unknown. */
  void withhold(boolean on) {
    if (on != withheld) {
      withheld = on;
      publish();
    }
  }

  /** The table has moved to another history, of which nothing is known yet. */
  void forget() {
    inheritedNanos = Table.UNKNOWN;
    logNanos = Table.UNKNOWN;
    versionNanos = Table.UNKNOWN;
    publish();
  }

  private void publish() {
    boolean known = logNanos != Table.UNKNOWN && feedLagNanos != Tick.UNPROVED;
    long fedNanos = withheld ? Table.UNKNOWN : known ? logNanos - feedLagNanos : inheritedNanos;
    boolean lacksVersion = leftBehind || (versionInherited && outdated);
    table.logFreshAsOf(withheld ? Table.UNKNOWN : logNanos);
    table.freshAsOf(lacksVersion ? Math.min(fedNanos, versionNanos) : fedNanos);
  }

  /** When the served position was last known to be the head. Safe on any thread. */
  long logNanos() {
    return logNanos;
  }

  /** Safe on any thread. */
  boolean leftBehind() {
    return leftBehind;
  }
}
