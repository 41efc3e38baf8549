package io.tidemark.rig.swarm;

import io.tidemark.bulk.Bulk;
import io.tidemark.bulk.BulkSettings;
import io.tidemark.bulk.Chunks;
import io.tidemark.bulk.Download;
import io.tidemark.core.Catalog;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.io.Disk;
import io.tidemark.core.io.Env;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.Manifest;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The product's bulk plane, with its default settings. */
public final class BulkMover implements Mover {
  private static final int TAKERS = 4;

  private final Bulk bulk;
  private final Node self;

  public BulkMover(Env env, Disk disk, Node self) {
    this.bulk = new Bulk(env, disk, self, BulkSettings.defaults());
    this.self = self;
  }

  @Override
  public ChunkId seed(List<byte[]> chunks) throws IOException {
    Manifest manifest = Mover.manifestOf(chunks);
    try (Chunks.Writer writer = bulk.write()) {
      for (int i = 0; i < chunks.size(); i++) {
        writer.add(manifest.chunks().get(i), chunks.get(i));
      }
      return writer.finish(manifest);
    }
  }

  @Override
  public CompletableFuture<Void> start(ChunkId table, List<Node> tree, Consumer<byte[]> onChunk) {
    var version = new Catalog.Version(1, new Catalog.Transfer(table, 0, 0, 0), List.of());
    bulk.catalog(new Catalog(new UUID(0, 0), 1, tree, List.of(version), 1, null, 0, 0));
    if (self.role() != Role.SUBSCRIBER) {
      return new CompletableFuture<>();
    }
    Download download = bulk.fetch(table, Chunks.Fetch.TABLE, _ -> true);
    var done = new CompletableFuture<Void>();
    for (int i = 0; i < TAKERS; i++) {
      take(download, onChunk, done);
    }
    return done;
  }

  @Override
  public long bytesSent() {
    return bulk.bytesSent();
  }

  @Override
  public void streamDelay(Duration delay) {
    bulk.streamDelay(delay);
  }

  private static void take(
      Download download, Consumer<byte[]> onChunk, CompletableFuture<Void> done) {
    download
        .next()
        .whenComplete((piece, failure) -> {
          if (failure != null) {
            done.completeExceptionally(failure);
          } else if (piece.isEmpty()) {
            done.complete(null);
          } else {
            onChunk.accept(piece.get().bytes());
            take(download, onChunk, done);
          }
        });
  }
}
