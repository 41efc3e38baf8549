package io.tidemark.server.origin.tables;

import io.tidemark.bulk.Bulk;
import io.tidemark.bulk.Chunks;
import io.tidemark.bulk.Download;
import io.tidemark.core.ChunkId;
import io.tidemark.core.io.Env;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fetches every manifest that the control state names, and lets the rest be deleted. */
public final class ChunkKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(ChunkKeeper.class);
  private static final Duration RETRY = Duration.ofSeconds(2);

  private final Env env;
  private final Chunks chunks;
  private final Map<ChunkId, Download> fetching = new HashMap<>();
  private final Set<ChunkId> stored = ConcurrentHashMap.newKeySet();
  private @Nullable Set<ChunkId> wanted;

  public ChunkKeeper(Env env, Chunks chunks) {
    this.env = env;
    this.chunks = chunks;
  }

  /**
   * Called on the loop, and only with a state that has caught up: one that is being replayed would
   * let go of newer tables.
   */
  public void keep(Set<ChunkId> manifests) {
    if (manifests.equals(wanted)) {
      return;
    }
    wanted = manifests;
    stored.retainAll(manifests);
    chunks.retain(Bulk.VERSIONS_OWNER, manifests);
    for (ChunkId manifest : List.copyOf(fetching.keySet())) {
      if (!manifests.contains(manifest)) {
        Objects.requireNonNull(fetching.remove(manifest)).close();
      }
    }
    manifests.forEach(this::fetch);
  }

  private void fetch(ChunkId manifest) {
    if (wanted == null
        || !wanted.contains(manifest)
        || stored.contains(manifest)
        || fetching.containsKey(manifest)) {
      return;
    }
    Download download = chunks.fetch(manifest, Chunks.Fetch.TABLE, _ -> true);
    fetching.put(manifest, download);
    download
        .stored()
        .whenCompleteAsync(
            (_, failure) -> {
              if (!fetching.remove(manifest, download)) {
                return;
              }
              download.close();
              if (failure == null) {
                stored.add(manifest);
              } else {
                LOG.debug("could not store {}: {}", manifest, failure.toString());
                env.loop().schedule(env.jitter(RETRY), () -> fetch(manifest));
              }
            },
            env.loop());
  }

  /** The manifests whose chunks are all durable here. Safe on any thread. */
  public Set<ChunkId> stored() {
    return Set.copyOf(stored);
  }
}
