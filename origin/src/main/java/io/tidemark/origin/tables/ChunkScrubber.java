package io.tidemark.origin.tables;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tidemark.bulk.Bulk;
import io.tidemark.bulk.Chunks;
import io.tidemark.bulk.Download;
import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.Groups;
import io.tidemark.core.io.Env;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.Manifest;
import io.tidemark.origin.control.Control;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Reads back what an origin cannot do without, so that damage is found while a peer or a table in
 * memory can still make it good. The bulk plane notes what a read finds, and mending follows from
 * that. Safe on any thread.
 *
 * @param intact the manifests that are whole here, as far as is known
 */
public record ChunkScrubber(
    Env env,
    Bulk chunks,
    Supplier<Groups> held,
    Supplier<Control> control,
    Supplier<Set<ChunkId>> intact) {
  /** Between passes, and before the first, since a start reads everything back. */
  public static final Duration REST = Duration.ofSeconds(90);

  private static final long BYTES_PER_SECOND = 4 << 20;

  /** Reads the chains of the versions in service, and the list of erased keys, once. */
  public CompletableFuture<?> pass() {
    CompletableFuture<?> pass = completedFuture(null);
    for (ChunkId manifest : vital()) {
      pass = pass.thenCompose(_ -> check(manifest));
    }
    return pass;
  }

  private List<ChunkId> vital() {
    Control now = control.get();
    return Stream.concat(
            Stream.ofNullable(now.erasures().list()).map(Transfer::manifest),
            now.history().inService().stream().flatMap(version -> version.manifests().stream()))
        .distinct()
        .toList();
  }

  private CompletableFuture<?> check(ChunkId id) {
    var done = new CompletableFuture<Void>();
    if (intact.get().contains(id)) {
      // A fetch goes by what is open and in memory, which a restart would not have.
      chunks.mendFiles(id);
      Download none = chunks.fetch(id, Chunks.Fetch.LOCAL, _ -> false);
      none.manifest()
          .whenComplete((manifest, failure) -> {
            none.close();
            readRest(
                id,
                failure == null
                    ? manifest.chunks().stream()
                        .filter(chunk -> manifest.isKeptFor(held.get(), chunk))
                        .toList()
                    : List.of(),
                0,
                done);
          });
    } else {
      done.complete(null);
    }
    return done;
  }

  /** Each chunk has a download of its own, as one ends at the first damage. */
  private void readRest(
      ChunkId id, List<Manifest.Chunk> all, int index, CompletableFuture<Void> done) {
    if (index == all.size() || !vital().contains(id)) {
      done.complete(null);
      return;
    }
    Manifest.Chunk chunk = all.get(index);
    Duration pause = Duration.ofSeconds(chunk.bytes()).dividedBy(BYTES_PER_SECOND);
    Download one = chunks.fetch(id, Chunks.Fetch.LOCAL, chunk::equals);
    one.next()
        .whenComplete((_, _) -> {
          one.close();
          env.loop().schedule(pause, () -> readRest(id, all, index + 1, done));
        });
  }
}
