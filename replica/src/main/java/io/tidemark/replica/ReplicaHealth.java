package io.tidemark.replica;

import io.tidemark.core.EpochHistory;
import io.tidemark.core.Health;
import io.tidemark.core.Point;
import io.tidemark.core.Problem;
import io.tidemark.core.VersionId;
import io.tidemark.core.io.Clock;
import io.tidemark.store.Table;
import io.tidemark.store.TableView;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Answers for a replica's health on any thread. The loop posts what it knows; version, position and
 * staleness come from a view at the moment of asking, so they match reads and age through a pause.
 */
final class ReplicaHealth {
  /** A failover leaves a node without a parent for a moment; that is not being cut off. */
  private static final long CUT_OFF_MILLIS = 1000;

  static final VersionId NO_VERSION = new VersionId(Health.NONE, Point.NONE);

  /**
   * What only the loop knows.
   *
   * @param wanted the version that should be served
   * @param loadingAt the position of the transfer that is being fetched
   */
  record Facts(
      @Nullable UUID logId,
      EpochHistory history,
      long lastErasure,
      boolean ready,
      boolean draining,
      long drainRequest,
      boolean diverged,
      boolean foreign,
      @Nullable String upstream,
      long wanted,
      long verifiedPosition,
      long downloaded,
      VersionId rejected,
      long loadingAt,
      String activity,
      List<Problem> problems,
      Replica.Counts counts) {
    static Facts without(String activity) {
      return new Facts(
          null,
          EpochHistory.NONE,
          Health.NONE,
          false,
          false,
          0,
          false,
          false,
          null,
          0,
          Health.NONE,
          Health.NONE,
          NO_VERSION,
          Health.NONE,
          activity,
          List.of(),
          new Replica.Counts(0, 0, 0, 0, 0));
    }
  }

  private final Clock clock;
  private final long behindAfterMillis;
  private final Table table;
  private final TableView view;
  private final Freshness freshness;
  private volatile Facts facts = Facts.without("starting");

  ReplicaHealth(Clock clock, Table table, Freshness freshness, Duration behindAfter) {
    this.clock = clock;
    this.behindAfterMillis = behindAfter.toMillis();
    this.freshness = freshness;
    this.table = table;
    this.view = table.newView();
  }

  void post(Facts latest) {
    facts = latest;
  }

  /** Called before the table closes, after which it has no view to give. */
  synchronized void close() {
    facts = Facts.without("closed");
  }

  Facts facts() {
    return facts;
  }

  /** Never behind what a read has shown, as a count that the loop posted could be. */
  synchronized long rows() {
    if (facts.logId() == null) {
      return 0;
    }
    try (TableView open = view.open()) {
      return open.rows();
    }
  }

  synchronized Health health() {
    Facts known = facts;
    long version = Health.NONE;
    long position = Health.NONE;
    long staleness = Health.NONE;
    long logStaleness = Health.NONE;
    if (known.logId() != null) {
      // Read before the view is opened, so that it is true of that view or of an earlier one.
      long logNanos = freshness.logNanos();
      view.open();
      version = view.version();
      position = view.position();
      logStaleness = Staleness.of(logNanos, clock).millis();
      staleness = Staleness.of(Math.min(logNanos, view.surelyFreshAsOfNanos()), clock).millis();
      view.close();
    }
    Health.State state = state(known, logStaleness);
    boolean outdated = known.logId() != null && version < known.wanted();
    boolean unexplained = known.activity().isEmpty() && known.problems().isEmpty();
    return new Health(
        state,
        known.logId(),
        version,
        position,
        staleness,
        known.verifiedPosition(),
        outdated,
        known.downloaded(),
        known.rejected().number(),
        unexplained ? explain(state, outdated, known) : known.activity(),
        known.loadingAt(),
        logStaleness,
        outdated && freshness.leftBehind(),
        known.problems(),
        known.history(),
        known.rejected().commit(),
        table.memoryUse(known.counts().memoryBytes()),
        known.drainRequest(),
        known.lastErasure());
  }

  private Health.State state(Facts known, long stalenessMillis) {
    long staleness = stalenessMillis == Health.NONE ? Long.MAX_VALUE : stalenessMillis;
    if (known.diverged()) {
      return Health.State.DIVERGED;
    }
    if (!known.ready() || known.draining()) {
      return Health.State.LOADING;
    }
    if (known.foreign() || (known.upstream() == null && staleness > CUT_OFF_MILLIS)) {
      return Health.State.CUT_OFF;
    }
    return staleness > behindAfterMillis ? Health.State.BEHIND : Health.State.LIVE;
  }

  private static String explain(Health.State state, boolean outdated, Facts known) {
    return switch (state) {
      case LOADING -> "catching up with the log";
      case CUT_OFF -> "no relay or origin answers";
      case BEHIND -> "no recent tick has been applied from " + known.upstream();
      case DIVERGED -> "its rows differ from the origins'";
      case LIVE -> outdated ? "not yet on version " + known.wanted() : "";
    };
  }
}
