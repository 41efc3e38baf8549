package io.tidemark.bulk;

import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.Manifest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Fetches the chunks of a manifest that another node is still writing, as {@link
 * Chunks.Writer#offer} lists them. They gather in one draft, whose files the manifest takes over,
 * so each is written once. Nothing here is durable, and whatever goes wrong leaves only more for
 * the manifest's own download to fetch. Safe on any thread.
 */
public final class PartialManifests implements AutoCloseable {
  /** The second keeps the link busy while the first ends and the third dials. */
  private static final int AT_ONCE = 2;

  private final Chunks chunks;
  private final SwarmHost site;
  private final ChunkStore.Pool pool = new ChunkStore.Pool(null);
  private final Set<ChunkId> known = new HashSet<>();
  private final ArrayDeque<ChunkId> waiting = new ArrayDeque<>();
  private final List<Download> running = new ArrayList<>();

  private final Predicate<Manifest.Chunk> wanted;

  PartialManifests(Chunks chunks, SwarmHost site, Predicate<Manifest.Chunk> wanted) {
    this.wanted = wanted;
    this.chunks = chunks;
    this.site = site;
  }

  /** Fetches those of these that are new to it, in order. */
  public synchronized void fetch(List<ChunkId> instalments) {
    for (ChunkId instalment : instalments) {
      if (known.add(instalment)) {
        site.store.pool(instalment, pool);
        waiting.add(instalment);
      }
    }
    startMore();
  }

  private void startMore() {
    while (running.size() < AT_ONCE && !waiting.isEmpty()) {
      Download download = chunks.fetch(waiting.remove(), Chunks.Fetch.TABLE, wanted);
      running.add(download);
      download.stored().whenComplete((_, _) -> ended(download));
    }
  }

  private synchronized void ended(Download download) {
    download.close();
    running.remove(download);
    startMore();
  }

  /** Closes, and gives what has come to the finished manifest. Fetch that once this completes. */
  public CompletableFuture<Void> become(ChunkId manifest) {
    stop();
    var done = new CompletableFuture<Void>();
    site.offload(
        () -> {
          try {
            site.store.handOver(pool, manifest);
          } finally {
            site.store.dissolve(pool);
          }
          return true;
        },
        _ -> done.complete(null),
        _ -> done.complete(null));
    return done;
  }

  private synchronized void stop() {
    waiting.clear();
    List.copyOf(running).forEach(Download::close);
  }

  @Override
  public void close() {
    stop();
    site.env.workers().execute(() -> site.store.dissolve(pool));
  }
}
