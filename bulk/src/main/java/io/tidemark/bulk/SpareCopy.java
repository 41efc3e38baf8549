package io.tidemark.bulk;

import io.tidemark.core.io.Disk;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.Manifest;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A second copy of one manifest that only origins hold, and that nothing could make again. */
record SpareCopy(ChunkStore store, Disk folder) {
  /** Mends each copy from the other, and returns whether both are whole. Blocks. */
  boolean tend(ChunkId id, Runnable onFirstMended) throws IOException {
    ChunkFile first = store.acquire(id);
    var second = new ChunkFile(folder, id.toString());
    try {
      byte[] manifest = first.manifest();
      manifest = manifest != null ? manifest : second.manifest();
      if (manifest == null) {
        return false;
      }
      boolean whole = fill(first, second, manifest, onFirstMended);
      for (String name : folder.list()) {
        if (!name.startsWith(id.toString())) {
          folder.deleteInSteps(name);
        }
      }
      return whole && fill(second, first, manifest, () -> {});
    } finally {
      second.close();
      store.release(first);
    }
  }

  private static boolean fill(ChunkFile to, ChunkFile from, byte[] manifest, Runnable onMended)
      throws IOException {
    boolean changed = to.manifest() == null;
    boolean whole = true;
    for (Manifest.Chunk chunk : Manifest.fromBytes(manifest).chunks()) {
      if (read(to, chunk) == null) {
        byte[] bytes = read(from, chunk);
        if (bytes == null) {
          whole = false;
        } else {
          to.add(chunk.id(), bytes);
          changed = true;
        }
      }
    }
    if (changed) {
      to.sync(manifest);
      onMended.run();
    }
    return whole;
  }

  private static byte @Nullable [] read(ChunkFile file, Manifest.Chunk chunk) {
    try {
      return file.read(chunk);
    } catch (IOException _) {
      // If the whole disk fails, so does the write that follows.
      return null;
    }
  }
}
