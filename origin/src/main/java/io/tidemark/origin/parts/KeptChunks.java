package io.tidemark.origin.parts;

import io.tidemark.bulk.Bulk;
import io.tidemark.core.io.Env;
import io.tidemark.core.version.ChunkId;
import io.tidemark.origin.control.Control;
import io.tidemark.origin.tables.EndedTables;
import java.time.Duration;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Says what a table server may delete: only what its control state does not retain, and is older
 * than the live snapshot or than the retained log, or is one of the {@link FailedBuilds}. No later
 * state names that. So a state that is old, or of origins that have gone back, never costs the last
 * copy of a part. A server with no part also deletes what all of the others have. On the control
 * loop.
 */
final class KeptChunks {
  private static final long LIST_EVERY_NANOS = Duration.ofSeconds(1).toNanos();

  private final Env env;
  private final Bulk bulk;
  private @Nullable Set<ChunkId> retained;
  private FailedBuilds failed = new FailedBuilds();
  private long logAfter;
  private boolean listing;
  private long listedNanos;
  private boolean idleThroughout;
  private boolean empty;

  KeptChunks(Env env, Bulk bulk) {
    this.env = env;
    this.bulk = bulk;
    listedNanos = env.clock().nanos();
  }

  /** The next state is of another history. */
  void fork() {
    failed = new FailedBuilds();
  }

  /** Whether the disk was last found with no chunks, and no part has been held since. */
  boolean isEmpty() {
    return empty;
  }

  /** {@code spare} counts only if it is {@code idle}, with no part. */
  void follow(Control control, boolean idle, Set<ChunkId> spare) {
    Set<ChunkId> unneeded = idle ? spare : Set.of();
    Set<ChunkId> named = control.retainedManifests();
    named.removeAll(unneeded);
    idleThroughout &= idle;
    empty &= idle;
    boolean emptying = idle && !empty && env.clock().nanos() - listedNanos > LIST_EVERY_NANOS;
    if (listing || (named.equals(retained) && logAfter == control.logAfter() && !emptying)) {
      return;
    }
    listing = true;
    listedNanos = env.clock().nanos();
    idleThroughout = idle;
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
                kept.removeAll(unneeded);
                kept.addAll(named);
                empty = idleThroughout && onDisk.isEmpty();
                bulk.retain(Bulk.VERSIONS_OWNER, kept);
                bulk.withdraw(unneeded);
              }
            },
            env.loop());
  }
}
