package io.tidemark.replica;

import io.tidemark.core.Tick;
import io.tidemark.store.Table;
import java.time.Duration;

/**
 * Decides when a table whose version may be served starts to serve: once it has caught up, or has
 * all that relays hold which are cut off from the origins, or once no fresh source has been in
 * reach for a while. It then stays ready, or an outage would take every host out at once. Only a
 * {@link Drain} takes it away again.
 */
final class Readiness {
  /** Caught up means as fresh as Tidemark normally is, not merely short of being behind. */
  private static final long CAUGHT_UP_NANOS = Duration.ofMillis(250).toNanos();

  private final ReplicaParts parts;
  private final Keeper keeper;
  private final Admission admission;
  private final Drain drain;
  private final Rebuilding rebuilding;
  private long sourceSeenAtNanos;
  private long replayedThrough = -1;
  private long replayedAtNanos;

  Readiness(
      ReplicaParts parts, Keeper keeper, Admission admission, Drain drain, Rebuilding rebuilding) {
    this.drain = drain;
    this.admission = admission;
    this.rebuilding = rebuilding;
    this.keeper = keeper;
    this.parts = parts;
    this.sourceSeenAtNanos = parts.env().clock().nanos();
  }

  /**
   * Looks again.
   *
   * @param refreshing whether the version of its wave is still being staged
   * @param wanted the version of its wave
   */
  void update(boolean refreshing, long wanted) {
    if (!ready() && mayStart(refreshing, wanted)) {
      parts.lifecycle().admitted();
    }
    if (ready() && !refreshing) {
      keeper.lastServed().serving();
    }
    // A drained table has stood still for as long as it took to load.
    if (parts.state().readers().warned()
        && !parts.state().incomplete()
        && (isCaughtUp() || parts.recentTick() == null || !parts.served().moving())) {
      drain.caughtUp();
    }
  }

  /** On a slow path, reaching the newest tick is as caught up as it gets. */
  private boolean isCaughtUp() {
    long freshNanos = parts.served().freshAsOfNanos();
    Tick recent = parts.recentTick();
    return freshNanos > parts.env().clock().nanos() - CAUGHT_UP_NANOS
        || (recent != null && freshNanos >= recent.atNanos());
  }

  private boolean mayStart(boolean refreshing, long wanted) {
    long now = parts.env().clock().nanos();
    Served served = parts.served();
    Tick recent = parts.recentTick();
    boolean blocked = served.foreign() || served.block() == Served.Block.MEMORY_FULL;

    if (recent != null && !blocked) {
      sourceSeenAtNanos = now;
    }
    boolean waitedOut =
        now - sourceSeenAtNanos >= parts.settings().readyWithoutSourceAfter().toNanos();
    // Beside origins that work on another log, no source of its own is to be expected.
    waitedOut |= served.foreign() && recent != null && !refreshing;
    waitedOut &= !replaysOwnLog(now);
    boolean current = isCaughtUp() && !refreshing;
    // A relay that has restarted has no tick, and cannot know how much it lost or missed.
    boolean hasAll =
        parts.feed().nothingFresherInReach()
            && served.freshAsOfNanos() != Table.UNKNOWN
            && !blocked
            && !refreshing
            && parts.table().loaded()
            && parts.table().position() >= parts.feed().head();
    if (!(current || hasAll || waitedOut)
        || !admission.admitsTable()
        || keeper.isSavingNewGroups()
        || admission.takesReadersBack()
        || parts.state().incomplete()) {
      return false;
    }
    // It settles for less than it last served only at the origins' word, or as a last resort.
    return !admission.lacksLastServed()
        || (current && parts.table().version() >= wanted)
        || (waitedOut && !rebuilding.underWay());
  }

  /** Whether the table is still gaining on its disk's log, which may have a gap. */
  private boolean replaysOwnLog(long now) {
    if (!parts.table().loaded() || !parts.served().replayingOwnLog()) {
      return false;
    }
    if (parts.table().position() != replayedThrough) {
      replayedThrough = parts.table().position();
      replayedAtNanos = now;
    }
    return now - replayedAtNanos < parts.settings().behindAfter().toNanos();
  }

  private boolean ready() {
    return parts.state().admitted();
  }
}
