package io.tidemark.origin.tables;

import io.tidemark.bulk.Chunks;
import io.tidemark.bulk.Download;
import io.tidemark.core.row.UnpackedChunk;
import io.tidemark.core.source.Cursors;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.Manifest;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Puts the ledger's cursors into the manifest of each table that an origin writes, unless it has
 * its own. They are those of the head, which a subscriber that loads the table reaches before it is
 * ready.
 *
 * @param builtMillis see {@link Cursors#builtMillis}, for a version
 */
public record ChunksWithCursors(
    Chunks chunks, Supplier<Cursors> cursors, LongUnaryOperator builtMillis) implements Chunks {
  @Override
  public Download fetch(ChunkId manifest, Fetch how, Predicate<Manifest.Chunk> wanted) {
    return chunks.fetch(manifest, how, wanted);
  }

  @Override
  public void retain(String owner, Set<ChunkId> manifests) {
    chunks.retain(owner, manifests);
  }

  /** Those for the manifest of a version. */
  public Cursors cursorsFor(long version) {
    return cursors.get().withBuilt(builtMillis.applyAsLong(version));
  }

  @Override
  public Writer write() {
    return withCursors(chunks.write());
  }

  @Override
  public Writer writeShare() {
    return withCursors(chunks.writeShare());
  }

  private Writer withCursors(Writer plain) {
    return new Writer() {
      @Override
      public void add(Manifest.Chunk chunk, byte[] bytes) throws IOException {
        plain.add(chunk, bytes);
      }

      @Override
      public Manifest.Chunk add(UnpackedChunk rows) throws IOException {
        return plain.add(rows);
      }

      @Override
      public ChunkId offer(List<Manifest.Chunk> added) throws IOException {
        return plain.offer(added);
      }

      @Override
      public ChunkId finish(Manifest manifest) throws IOException {
        Cursors own = manifest.cursors();
        if (own == null) {
          Manifest.Table table = manifest.table();
          own = table == null ? cursors.get().withBuilt(null) : cursorsFor(table.version());
        }
        return plain.finish(new Manifest(manifest.table(), manifest.chunks(), own));
      }

      @Override
      public void close() {
        plain.close();
      }
    };
  }
}
