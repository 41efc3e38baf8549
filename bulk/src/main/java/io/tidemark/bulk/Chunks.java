package io.tidemark.bulk;

import io.tidemark.core.row.UnpackedChunk;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.Manifest;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** The bulk plane as the rest of a node uses it. Safe on any thread. */
public interface Chunks {
  /** Where a download may look, and how urgent it is. */
  enum Fetch {
    /** This node's disk alone. The download fails on a missing or damaged chunk. */
    LOCAL,
    /** Sealed log, which goes before tables. */
    CATCH_UP,
    /** A table that someone is waiting for. */
    TABLE,
    /** A table that nobody needs yet. */
    BACKGROUND;

    /** The more urgent of the two. */
    Fetch atLeast(Fetch other) {
      return other.compareTo(this) < 0 ? other : this;
    }
  }

  /** Adds chunks that this node made. Its methods block, and may be called from many workers. */
  interface Writer extends AutoCloseable {
    void add(Manifest.Chunk chunk, byte[] bytes) throws IOException;

    /** Packs and adds rows, hashing them only once, and returns their line of the manifest. */
    Manifest.Chunk add(UnpackedChunk rows) throws IOException;

    /**
     * Puts some of the added chunks on offer until this is closed, for other nodes' {@link
     * PartialManifests}. Returns the name of a manifest of just those, which is not durable.
     */
    ChunkId offer(List<Manifest.Chunk> added) throws IOException;

    /** Makes the manifest and its chunks durable and on offer, and returns the manifest's name. */
    ChunkId finish(Manifest manifest) throws IOException;

    /** Deletes what was added unless it was finished, and otherwise leaves it to be retained. */
    @Override
    void close();
  }

  /** Gets the wanted chunks of a manifest, from disk where they are there already. */
  Download fetch(ChunkId manifest, Fetch how, Predicate<Manifest.Chunk> wanted);

  /** Starts a manifest of this node's own. Does not block. */
  Writer write();

  /** The same for one of which other nodes write some of the chunks, or all. */
  default Writer writeShare() {
    return write();
  }

  /**
   * Names the manifests that this owner needs kept, in place of those it named before. Once any
   * owner has spoken, what no owner names and no open download or writer uses is deleted.
   */
  void retain(String owner, Set<ChunkId> manifests);
}
