package io.tidemark.bulk;

import io.tidemark.core.Catalog;
import io.tidemark.core.ChunkId;
import io.tidemark.core.Manifest;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.io.Disk;
import io.tidemark.core.io.Env;
import java.time.Duration;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One node's end of the bulk plane. Safe on any thread. */
@SuppressWarnings("DoNotCallSuggester")
public final class Bulk implements Chunks, AutoCloseable {
  /** Takes over the disk folder, and listens on the bulk plane if the node has an address. */
  public Bulk(Env env, Disk disk, Node self, BulkSettings settings) {}

  /** Names the nodes to fetch from. A relay also fetches and keeps the tables that it lists. */
  public void catalog(Catalog catalog) {}

  @Override
  public Download fetch(ChunkId manifest, Fetch how, Predicate<Manifest.Chunk> wanted) {
    throw new UnsupportedOperationException();
  }

  /** Fetches a manifest that one node is known to hold, which the catalog need not name. */
  public Download fetch(
      ChunkId manifest, Fetch how, Predicate<Manifest.Chunk> wanted, Node holder) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Writer write() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void retain(String owner, Set<ChunkId> manifests) {}

  /** Reports how much later than usual the stream arrives, so that transfers make room for it. */
  public void streamDelay(Duration delay) {}

  public long bytesSent() {
    return 0;
  }

  /** The bytes sent to nodes of one role. */
  public long bytesSent(Role to) {
    return 0;
  }

  public long bytesReceived() {
    return 0;
  }

  /** The bytes received from nodes of one role. */
  public long bytesReceived(Role from) {
    return 0;
  }

  /** What is wrong with the disk; null if nothing is. */
  public @Nullable String problem() {
    return null;
  }

  /** Closes all connections and fails open downloads. */
  @Override
  public void close() {}
}
