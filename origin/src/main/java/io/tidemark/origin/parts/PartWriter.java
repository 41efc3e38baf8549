package io.tidemark.origin.parts;

import io.tidemark.bulk.Chunks;
import io.tidemark.core.row.UnpackedChunk;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.Manifest;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Adds parts' chunks to a manifest that is finished later, and only notes each part's own list. */
record PartWriter(Chunks.Writer whole, List<Manifest> manifests) implements Chunks.Writer {
  PartWriter(Chunks.Writer whole) {
    this(whole, new CopyOnWriteArrayList<>());
  }

  @Override
  public void add(Manifest.Chunk chunk, byte[] bytes) throws IOException {
    whole.add(chunk, bytes);
  }

  @Override
  public Manifest.Chunk add(UnpackedChunk rows) throws IOException {
    return whole.add(rows);
  }

  @Override
  public ChunkId offer(List<Manifest.Chunk> added) throws IOException {
    return whole.offer(added);
  }

  @Override
  public ChunkId finish(Manifest part) {
    manifests.add(part);
    return ChunkId.of(part.toBytes());
  }

  @Override
  public void close() {}
}
