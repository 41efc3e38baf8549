package io.tidemark.bulk;

import io.tidemark.core.Catalog;
import io.tidemark.core.Catalog.Coming;
import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.Manifest;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Takes what a catalog has {@link Coming} to a relay's or subscriber's disk. On the loop. */
final class ChunkPrefetch {
  /** Time for the version's own download to take the files over. */
  private static final Duration LINGER = Duration.ofSeconds(5);

  /** A subscriber whose disk hangs still loads through memory. */
  private static final Duration HUNG_DISK = Duration.ofSeconds(5);

  private final Chunks chunks;
  private final SwarmHost site;
  private final Map<ChunkId, CompletableFuture<?>> handOvers = new HashMap<>();
  private @Nullable Coming followed;
  private @Nullable PartialManifests draft;
  private @Nullable Download download;

  ChunkPrefetch(Chunks chunks, SwarmHost site) {
    this.chunks = chunks;
    this.site = site;
  }

  void follow(Catalog catalog) {
    Coming before = followed;
    Coming now = catalog.coming();
    if (Objects.equals(before, now)) {
      return;
    }
    followed = now;
    if (download != null) {
      site.later(LINGER, download::close);
      download = null;
    }
    ChunkId snapshot = now == null ? null : now.snapshot();
    List<ChunkId> instalments = now == null ? List.of() : now.instalments();
    if (draft != null && before != null && !instalments.containsAll(before.instalments())) {
      // A node may miss the catalog between the last instalment and the commit.
      end(
          draft,
          snapshot != null
              ? snapshot
              : catalog
                  .version(before.version())
                  .map(Catalog.Version::snapshot)
                  .map(Transfer::manifest)
                  .orElse(null));
      draft = null;
    }
    if (!instalments.isEmpty()) {
      draft = draft != null ? draft : new PartialManifests(chunks, site, this::wants);
      draft.fetch(instalments);
    } else if (snapshot != null) {
      download = chunks.fetch(snapshot, Chunks.Fetch.TABLE, this::wants);
    }
  }

  private boolean wants(Manifest.Chunk chunk) {
    return site.kept().overlaps(chunk);
  }

  private void end(PartialManifests fetched, @Nullable ChunkId heir) {
    if (heir == null) {
      fetched.close();
    } else {
      var done = fetched.become(heir);
      site.later(HUNG_DISK, () -> done.complete(null));
      handOvers.put(heir, done.thenRunAsync(() -> handOvers.remove(heir), site.env.loop()));
    }
  }

  /** Whether a fetch must wait, as it would leave the draft no name to take. */
  boolean claims(ChunkId manifest) {
    return handOvers.containsKey(manifest);
  }

  /** Runs a task on the loop, once it no longer {@link #claims} the manifest. */
  void afterClaim(ChunkId manifest, Runnable task) {
    CompletableFuture<?> handOver = handOvers.get(manifest);
    if (handOver == null) {
      task.run();
    } else {
      handOver.thenRun(() -> site.env.loop().execute(task));
    }
  }
}
