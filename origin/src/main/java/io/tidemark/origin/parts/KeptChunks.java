package io.tidemark.origin.parts;

import io.tidemark.bulk.Bulk;
import io.tidemark.core.io.Env;
import io.tidemark.core.version.ChunkId;
import io.tidemark.origin.control.Control;
import io.tidemark.origin.tables.EndedTables;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Says what a table server may delete: only what its control state does not retain, and is older
 * than the live snapshot or than the retained log, or is one of the {@link FailedBuilds}. No later
 * state names that. So a state that is old, or of origins that have gone back, never costs the last
 * copy of a part. On the control loop.
 */
final class KeptChunks {
  private final Env env;
  private final Bulk bulk;
  private @Nullable Set<ChunkId> retained;
  private FailedBuilds failed = new FailedBuilds();
  private long logAfter;
  private boolean listing;

  KeptChunks(Env env, Bulk bulk) {
    this.env = env;
    this.bulk = bulk;
  }

  /** The next state is of another history. */
  void fork() {
    failed = new FailedBuilds();
  }

  void follow(Control control) {
    Set<ChunkId> named = control.retainedManifests();
    if (listing || (named.equals(retained) && logAfter == control.logAfter())) {
      return;
    }
    listing = true;
    FailedBuilds ofThisHistory = failed;
    bulk.tables()
        .whenCompleteAsync(
            (onDisk, failure) -> {
              listing = false;
              if (failure == null) {
                retained = named;
                logAfter = control.logAfter();
                var kept = new HashSet<>(onDisk.keySet());
                kept.removeAll(EndedTables.among(onDisk, control));
                kept.removeIf(id -> Objects.requireNonNull(onDisk.get(id)).position() < logAfter);
                kept.removeAll(ofThisHistory.among(onDisk, control));
                kept.addAll(named);
                bulk.retain(Bulk.VERSIONS_OWNER, kept);
              }
            },
            env.loop());
  }
}
