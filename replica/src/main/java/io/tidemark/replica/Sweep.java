package io.tidemark.replica;

import io.tidemark.core.Catalog;
import io.tidemark.core.Shards;
import io.tidemark.store.Stage;
import io.tidemark.store.Table;

/**
 * Re-hashes a delta's stage once. A delta keeps the rows that have long been served, and digests do
 * not show what has rotted in them.
 */
final class Sweep {
  private static final int PIECE_BYTES = 128 << 10;
  private static final int PIECE_SHARDS = 256;

  private final ReplicaParts parts;
  private final Table table;
  private int next;

  Sweep(ReplicaParts parts) {
    this.parts = parts;
    this.table = parts.table();
  }

  /**
   * Whether shards are left, and worth the wait. To leave a build that is being undone matters more
   * than the small chance of rot, which the scrub still finds.
   */
  boolean due() {
    Catalog catalog = parts.feed().catalog();
    return next < Shards.COUNT
        && catalog != null
        && !catalog.state(table.version()).undone()
        && table.version() <= catalog.live();
  }

  /** Does one piece, and tells whether it was sound. If not, the table is looked at there too. */
  boolean advance(Stage staged) {
    long shardBytes = Math.max(1, table.rowBytes() / table.groups().shareOf(Shards.COUNT));
    int end = Math.min(Shards.COUNT, next + Math.clamp(PIECE_BYTES / shardBytes, 1, PIECE_SHARDS));
    for (; next < end; next++) {
      if (!staged.scrub(next)) {
        parts.integrity().scrubNow(next);
        return false;
      }
    }
    return true;
  }
}
