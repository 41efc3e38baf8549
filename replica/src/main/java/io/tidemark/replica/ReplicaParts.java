package io.tidemark.replica;

import io.tidemark.bulk.Chunks;
import io.tidemark.core.Tick;
import io.tidemark.core.io.Env;
import io.tidemark.store.Table;
import io.tidemark.stream.Feed;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What the pieces of one replica share.
 *
 * @param budget holds all background work to the staging cores
 * @param wake has the replica look at everything again, soon
 */
record ReplicaParts(
    Env env,
    Feed feed,
    Chunks chunks,
    Table table,
    ReplicaSettings settings,
    Observer observer,
    Lifecycle lifecycle,
    Served served,
    Integrity integrity,
    PreviousVersion previous,
    Pacer budget,
    Runnable wake) {
  private static final Duration SILENCE = Duration.ofSeconds(5);

  TableState state() {
    return lifecycle.state();
  }

  Damage damage() {
    return state().damage();
  }

  /** The feed's newest tick, if it is young enough to show that a fresh source is in reach. */
  @Nullable Tick recentTick() {
    Tick newest = feed.tickAt(Long.MAX_VALUE);
    return newest != null
            && env.clock().nanos() - newest.atNanos() < settings.behindAfter().toNanos()
        ? newest
        : null;
  }

  /** Whether the origins were heard just now, however much lag the host is set to put up with. */
  boolean hearsOrigins() {
    Tick newest = feed.tickAt(Long.MAX_VALUE);
    return newest != null && env.clock().nanos() - newest.atNanos() < SILENCE.toNanos();
  }
}
