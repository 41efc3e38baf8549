package io.tidemark.client;

import static io.tidemark.core.Health.NONE;

import io.tidemark.core.Health;
import io.tidemark.net.SystemClock;
import io.tidemark.replica.ReplicaSettings;
import io.tidemark.replica.Staleness;
import io.tidemark.store.AttachedTable;
import io.tidemark.store.DivergedException;
import io.tidemark.store.NotReadyException;
import io.tidemark.store.TableView;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** How a table stands, as far as its shared file tells. */
record AttachedHealth(Health health, long rows) {
  static AttachedHealth of(AttachedTable table, @Nullable UUID logId) {
    try (TableView view = table.open(null)) {
      view.requireRows();
      long freshNanos = view.surelyFreshAsOfNanos();
      Staleness staleness = Staleness.of(freshNanos, SystemClock.INSTANCE);
      boolean behind =
          Staleness.of(Math.max(freshNanos, table.logFreshAsOfNanos()), SystemClock.INSTANCE)
              .exceeds(ReplicaSettings.defaults().behindAfter());
      Health.State state = behind ? Health.State.BEHIND : Health.State.LIVE;
      String reason = behind ? "the agent has stopped, or is behind itself" : "";
      if (table.isDraining()) {
        state = Health.State.LOADING;
        reason = "the agent is being drained";
      }
      long millis = staleness.known() ? staleness.millis() : NONE;
      return new AttachedHealth(
          new Health(
              state,
              logId,
              view.version(),
              view.position(),
              millis,
              NONE,
              false,
              NONE,
              NONE,
              reason,
              NONE),
          view.rows());
    } catch (NotReadyException | DivergedException e) {
      Health.State state =
          e instanceof DivergedException ? Health.State.DIVERGED : Health.State.LOADING;
      String reason = String.valueOf(e.getMessage());
      return new AttachedHealth(
          new Health(state, null, NONE, NONE, NONE, NONE, false, NONE, NONE, reason, NONE), 0);
    }
  }

  boolean answersReads() {
    return health.version() != NONE;
  }

  boolean isReady() {
    return answersReads() && health.state() != Health.State.LOADING;
  }
}
