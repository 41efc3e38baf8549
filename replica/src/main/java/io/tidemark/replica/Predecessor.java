package io.tidemark.replica;

import io.tidemark.core.Catalog;
import io.tidemark.core.EpochHistory;
import io.tidemark.core.Health;
import io.tidemark.core.fleet.HeldState;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The last state that a failed subscription showed its host. It is kept in memory, so it binds the
 * later subscriptions of that process whatever has become of the disk.
 */
public final class Predecessor {
  final Health health;
  final Trail.@Nullable Point last;
  private final EpochHistory history;
  private final EpochHistory commit;
  final long stoppedNanos;

  /** Whether the origins' log is known not to continue its hash chain. */
  volatile boolean forked;

  Predecessor(ReplicaParts parts, Health health) {
    this.health = health;
    last = parts.served().trail().last();
    history = parts.served().history();
    commit = parts.served().commit();
    forked = parts.served().isOffTheChain();
    stoppedNanos = parts.env().clock().nanos();
  }

  /** Whether the catalog is of another history. */
  boolean isForeignTo(Catalog catalog) {
    return forked
        || !catalog.logId().equals(health.logId())
        || catalog.history().forksFrom(history)
        || catalog.hasLost(health.version(), commit);
  }

  boolean isInvited(Catalog catalog, Target target) {
    return target.adopts(
        catalog,
        new HeldState(
            Objects.requireNonNull(health.logId()), history, health.version(), health.position()));
  }

  /** Whether a table of this version could take its place without an adoption. */
  boolean leadsTo(Catalog catalog, long version) {
    return !isForeignTo(catalog) && version >= health.version();
  }
}
