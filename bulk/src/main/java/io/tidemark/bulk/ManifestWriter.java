package io.tidemark.bulk;

import io.tidemark.core.row.UnpackedChunk;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.Manifest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Collects this node's own chunks in a draft, which takes the manifest's name at the end. */
final class ManifestWriter implements Chunks.Writer {
  private final ChunkStore store;
  private final boolean whole;
  private final Consumer<ChunkId> onFinished;
  private final Consumer<IOException> onFailure;
  private final AtomicLong addedBytes = new AtomicLong();
  private @Nullable ChunkFile draft;
  private ChunkStore.Pool pool = new ChunkStore.Pool(null);
  private final List<ChunkFile> offered = new ArrayList<>();
  private @Nullable ChunkFile finished;
  private boolean closed;

  /** Unless it is {@code whole}, the manifest may name chunks that are not added here. */
  ManifestWriter(
      ChunkStore store,
      boolean whole,
      Consumer<ChunkId> onFinished,
      Consumer<IOException> onFailure) {
    this.store = store;
    this.whole = whole;
    this.onFinished = onFinished;
    this.onFailure = onFailure;
  }

  @Override
  public void add(Manifest.Chunk chunk, byte[] bytes) throws IOException {
    if (bytes.length != chunk.bytes() || !ChunkId.of(bytes).equals(chunk.id())) {
      throw new IllegalArgumentException("these are not the bytes of chunk " + chunk.id());
    }
    append(chunk.id(), bytes);
  }

  @Override
  public Manifest.Chunk add(UnpackedChunk rows) throws IOException {
    byte[] packed = rows.pack();
    Manifest.Chunk chunk = rows.describe(packed);
    append(chunk.id(), packed);
    return chunk;
  }

  private void append(ChunkId id, byte[] bytes) throws IOException {
    try {
      ChunkFile file = draft();
      file.add(id, bytes);
      long added = addedBytes.addAndGet(bytes.length);
      if (added % ChunkFile.FLUSH_BYTES < bytes.length) {
        file.flush();
      }
    } catch (IOException e) {
      throw reported(e);
    }
  }

  @Override
  public synchronized ChunkId offer(List<Manifest.Chunk> added) throws IOException {
    byte[] bytes = new Manifest(null, added).toBytes();
    ChunkId id = ChunkId.of(bytes);
    try {
      draft();
      store.pool(id, pool);
      offered.add(store.acquire(id));
      offered.getLast().putManifest(bytes);
    } catch (IOException e) {
      throw reported(e);
    }
    onFinished.accept(id);
    return id;
  }

  @Override
  public synchronized ChunkId finish(Manifest manifest) throws IOException {
    byte[] bytes = manifest.toBytes();
    ChunkId id = ChunkId.of(bytes);
    try {
      ChunkFile source = draft();
      BitSet added = source.holds(manifest);
      if (whole && added.cardinality() < manifest.chunks().size()) {
        throw new IllegalArgumentException("the manifest names a chunk that was not added");
      }
      source.sync(bytes);
      boolean promoted = store.promote(source, id);
      finished = store.acquire(id);
      if (!promoted) {
        merge(source, finished, added.stream().mapToObj(manifest.chunks()::get).toList());
        finished.sync(bytes);
      }
    } catch (IOException e) {
      throw reported(e);
    }
    onFinished.accept(id);
    return id;
  }

  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    if (finished != null) {
      store.release(finished);
    }
    offered.forEach(store::release);
    try {
      store.discard(pool);
    } catch (IOException e) {
      onFailure.accept(e);
    }
  }

  /** Files that are there already may be durable or in use, so they are only ever added to. */
  private static void merge(ChunkFile from, ChunkFile to, List<Manifest.Chunk> chunks)
      throws IOException {
    for (Manifest.Chunk chunk : chunks) {
      if (to.read(chunk) == null) {
        byte[] bytes = from.read(chunk);
        if (bytes == null) {
          throw new IOException("chunk " + chunk.id() + " was damaged on disk");
        }
        to.add(chunk.id(), bytes);
      }
    }
  }

  private synchronized ChunkFile draft() throws IOException {
    if (closed || finished != null) {
      throw new IllegalStateException("the writer is finished or closed");
    }
    if (draft == null) {
      draft = store.draft();
      pool = new ChunkStore.Pool(draft);
    }
    return draft;
  }

  private synchronized IOException reported(IOException e) {
    if (!closed) {
      onFailure.accept(e);
    }
    return e;
  }
}
