package io.tidemark.origin.tables;

import io.tidemark.bulk.Bulk;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.Manifest;
import io.tidemark.origin.control.Control;
import io.tidemark.origin.control.Published;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Frees room for an origin that is too full to catch up. Its state may be old, so it deletes only
 * what that state has dropped and is older than its live snapshot: no later state names that. On
 * the loop.
 */
public final class EndedTables {
  private final Bulk bulk;
  private final TableRows tables;
  private @Nullable CompletableFuture<Map<ChunkId, Manifest.Table>> onDisk;

  public EndedTables(Bulk bulk, TableRows tables) {
    this.bulk = bulk;
    this.tables = tables;
  }

  public void letGo(Control control) {
    if (onDisk == null || onDisk.isCompletedExceptionally()) {
      onDisk = bulk.tables();
    }
    Set<ChunkId> ended = among(onDisk.exceptionally(_ -> Map.of()).getNow(Map.of()), control);
    tables.letGo(ended);
    bulk.letGo(ended);
  }

  /** Those of these tables that neither this state nor any later one names. */
  public static Set<ChunkId> among(Map<ChunkId, Manifest.Table> stored, Control control) {
    var ended = new HashSet<ChunkId>();
    stored.forEach((id, table) -> {
      if (control.history().live().filter(live -> precedes(table, live)).isPresent()) {
        ended.add(id);
      }
    });
    ended.removeAll(control.retainedManifests());
    return ended;
  }

  private static boolean precedes(Manifest.Table table, Published live) {
    return table.version() < live.number()
        || (table.version() == live.number() && table.position() < OriginTables.snapshotAt(live));
  }
}
