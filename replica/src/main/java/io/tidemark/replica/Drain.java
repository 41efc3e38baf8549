package io.tidemark.replica;

import io.tidemark.core.Catalog;
import io.tidemark.core.Features;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.store.SharedTables;
import io.tidemark.store.Stage;
import io.tidemark.store.Table;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a host out of service before its rows are dropped, and brings it back. It asks the origins
 * for a permit, withdraws its readiness for the notice, and is ready again once it has caught up.
 *
 * <p>A request is a random number, so no permit for an earlier process or drain can pass for its
 * own. It is reported until the host is ready again, and so long the origins keep its place.
 *
 * <p>Nothing else empties a table. An erasure that is due has the notice too, but needs no permit.
 */
final class Drain {
  private static final Logger log = LoggerFactory.getLogger(Drain.class);

  /** Attached readers are ready again this long after the notice of an agent that has died. */
  private static final Duration WARNING_LASTS = Duration.ofSeconds(15);

  /** Why the rows are to go. */
  private sealed interface Purpose {
    record None() implements Purpose {}

    /** The next table fits only in their place. */
    record Refresh() implements Purpose {}

    /** The table cannot get from this position to an erasure. It outlasts any try at a snapshot. */
    record Erasure(long stuckAt) implements Purpose {}
  }

  private final ReplicaParts parts;

  /** An origin has no traffic to send away, and asks nobody. */
  private final boolean ofHost;

  private long request;
  private Purpose purpose = new Purpose.None();
  private @Nullable CompletableFuture<Void> notice;

  Drain(ReplicaParts parts, Target target) {
    this.parts = parts;
    this.ofHost = target instanceof Target.ByRollout;
  }

  /** Whether a sound table may give way to a version. A review could then refuse that. */
  boolean isAllowed() {
    return ofHost && !parts.observer().reviews();
  }

  /** Is asked until the rows may be dropped. Has the replica woken when the notice is over. */
  boolean isComplete() {
    if (!ofHost || !parts.state().hasReaders()) {
      return true;
    }
    purpose = isErasing() ? purpose : new Purpose.Refresh();
    if (request == 0) {
      request = parts.env().random().nextLong() | 1;
      log.info("asking for a permit to drain, at position {}", parts.table().position());
      parts.wake().run();
    }
    return hasGivenNotice();
  }

  /**
   * Is called for as long as the table cannot get to an erasure that is due, with no stage open.
   */
  void erase() {
    purpose = new Purpose.Erasure(parts.table().position());
    if (!ofHost || !parts.state().hasReaders() || hasGivenNotice()) {
      log.warn(
          "dropping the rows at position {}: the memory cap keeps them from an erasure that is due",
          parts.table().position());
      dropRows();
    }
  }

  /** The table refuses reads until a snapshot has replaced it. */
  void dropRows() {
    Table table = parts.table();
    purpose = new Purpose.None();
    notice = null;
    parts.integrity().emptying();
    Stage nothing = table.stage(table.version(), table.position());
    nothing.replace(new RowChunk(0, Shards.COUNT, new byte[0]));
    nothing.switchOver();
    parts.wake().run();
  }

  private boolean isErasing() {
    return purpose instanceof Purpose.Erasure(long stuckAt) && stuckAt == parts.table().position();
  }

  private boolean isWanted() {
    return purpose instanceof Purpose.Refresh || isErasing();
  }

  private boolean hasGivenNotice() {
    if (!isPermitted()) {
      notice = null;
      return false;
    }
    if (!isWarned()) {
      log.info("ready -> draining at position {}", parts.table().position());
      parts.lifecycle().warned(true);
      parts.wake().run();
    }
    return notice != null && notice.isDone();
  }

  /** A tick comes after its catalog, so a recent one shows that the permit still stands. */
  private boolean isPermitted() {
    Catalog catalog = parts.feed().catalog();
    return isErasing()
        || (catalog != null && catalog.permits().contains(request) && parts.hearsOrigins());
  }

  /** The rows are gone, or need not go for a refresh after all. */
  void end() {
    if (!isErasing()) {
      purpose = new Purpose.None();
      notice = null;
    }
  }

  /** The host has been shown how the table stands. A notice counts only from then. */
  void posted() {
    long lasts = parts.settings().drainNotice().plus(WARNING_LASTS).toNanos();
    SharedTables.warnReaders(
        parts.table(), isWarned() ? parts.env().clock().nanos() + lasts : Table.UNKNOWN);
    if (isWanted() && isWarned() && notice == null && isPermitted()) {
      notice = parts.env().after(parts.settings().drainNotice());
      notice.thenRun(parts.wake());
    }
  }

  /** Makes the host ready again, unless the drain goes on. It is as fresh as it can be for now. */
  void caughtUp() {
    if (isWarned() && !(isWanted() && isPermitted())) {
      log.info("draining -> ready at position {}", parts.table().position());
      notice = null;
      parts.lifecycle().warned(false);
    }
  }

  /** See {@link io.tidemark.core.Health#drainRequest}. */
  long request() {
    request = isWanted() || isWarned() ? request : 0;
    return request;
  }

  /** Whether it waits for a permit, which may take as long as the rollout. */
  boolean isWaiting() {
    return isWanted() && !isWarned();
  }

  private boolean isWarned() {
    return parts.state().readers().warned();
  }

  /** Empty unless it is under way. */
  String activity() {
    if (isErasing()) {
      return "draining: it is about to drop its rows, as they lack an erasure that is due";
    } else if (isWarned()) {
      return isWanted()
          ? "draining: it is about to drop its rows, as the next table fits only in their place"
          : "drained, to load a table in the place of its last";
    }
    Catalog catalog = parts.feed().catalog();
    boolean granting = catalog != null && catalog.features().contains(Features.RELEASE_5);
    return !isWanted()
        ? ""
        : "it waits for a permit to drain, as the next table fits only in the place of its rows"
            + (granting ? "" : ": the origins give none until every node is upgraded");
  }
}
