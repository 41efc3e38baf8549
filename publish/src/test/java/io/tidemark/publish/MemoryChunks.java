package io.tidemark.publish;

import io.tidemark.bulk.Chunks;
import io.tidemark.bulk.Download;
import io.tidemark.core.RowChunk;
import io.tidemark.core.row.UnpackedChunk;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.Manifest;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Chunks in memory, which are handed out in reverse to show that no order is relied on. */
final class MemoryChunks implements Chunks {
  final Map<ChunkId, Manifest> manifests = new ConcurrentHashMap<>();
  final AtomicInteger openWriters = new AtomicInteger();
  UnaryOperator<UnpackedChunk> tamper = rows -> rows;
  BiPredicate<ChunkId, Manifest.Chunk> neverComes = (_, _) -> false;
  private final Map<ChunkId, byte[]> chunks = new ConcurrentHashMap<>();

  List<RowChunk> read(ChunkId manifest) {
    return manifests.get(manifest).chunks().stream()
        .map(chunk -> RowChunk.unpack(chunks.get(chunk.id())))
        .toList();
  }

  @Override
  public Download fetch(ChunkId id, Fetch how, Predicate<Manifest.Chunk> wanted) {
    var left = new ArrayDeque<>(manifests.get(id).chunks().stream().filter(wanted).toList());
    return new Download() {
      @Override
      public CompletableFuture<Manifest> manifest() {
        return CompletableFuture.completedFuture(manifests.get(id));
      }

      @Override
      public CompletableFuture<Optional<Piece>> next() {
        if (!left.isEmpty() && neverComes.test(id, left.getLast())) {
          return new CompletableFuture<>();
        }
        return CompletableFuture.completedFuture(
            Optional.ofNullable(left.pollLast())
                .map(chunk -> new Piece(chunk, chunks.get(chunk.id()))));
      }

      @Override
      public CompletableFuture<Void> stored() {
        return CompletableFuture.completedFuture(null);
      }

      @Override
      public double progress() {
        return 1;
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public Writer write() {
    openWriters.incrementAndGet();
    return new Writer() {
      @Override
      public void add(Manifest.Chunk chunk, byte[] bytes) {
        chunks.put(chunk.id(), bytes);
      }

      @Override
      public Manifest.Chunk add(UnpackedChunk rows) {
        byte[] packed = tamper.apply(rows).pack();
        Manifest.Chunk chunk = rows.describe(packed);
        add(chunk, packed);
        return chunk;
      }

      @Override
      public ChunkId offer(List<Manifest.Chunk> added) {
        return finish(new Manifest(null, added));
      }

      @Override
      public ChunkId finish(Manifest manifest) {
        ChunkId id = ChunkId.of(manifest.toBytes());
        manifests.put(id, manifest);
        return id;
      }

      @Override
      public void close() {
        openWriters.decrementAndGet();
      }
    };
  }

  @Override
  public void retain(String owner, Set<ChunkId> kept) {}
}
