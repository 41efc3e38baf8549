package io.tidemark.replica;

import io.tidemark.core.Catalog;
import io.tidemark.core.Cursors;
import io.tidemark.core.Health;
import org.jspecify.annotations.Nullable;

/**
 * The last state that a failed subscription showed its host. It is kept in memory, so it binds the
 * later subscriptions of that process whatever has become of the disk.
 */
public final class Predecessor {
  final Health health;
  final Trail.@Nullable Point last;
  final @Nullable Cursors history;
  final long stoppedNanos;

  /** Whether the origins have its log's id but not its history, as far as is known. */
  volatile boolean forked;

  Predecessor(ReplicaParts parts, Health health) {
    this.health = health;
    last = parts.served().trail().last();
    history = parts.served().cursors().history();
    forked = parts.served().block() == Served.Block.FORKED;
    stoppedNanos = parts.env().clock().nanos();
  }

  /** Whether the catalog is of another history. */
  boolean isForeignTo(Catalog catalog) {
    return forked || !catalog.logId().equals(health.logId());
  }

  /** Whether a table of this version could take its place without an adoption. */
  boolean leadsTo(Catalog catalog, long version) {
    return !isForeignTo(catalog) && version >= health.version();
  }
}
