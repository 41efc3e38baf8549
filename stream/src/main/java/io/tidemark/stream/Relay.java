package io.tidemark.stream;

import io.tidemark.bulk.Bulk;
import io.tidemark.core.Catalog;
import io.tidemark.core.Health;
import io.tidemark.core.Node;
import io.tidemark.core.io.Disk;
import io.tidemark.core.io.Env;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Follows the stream and serves it to children. Starts when made. Safe on any thread. */
@SuppressWarnings("DoNotCallSuggester")
public final class Relay {
  public Relay(
      Env env, Bulk bulk, Disk disk, Node self, Directory directory, StreamSettings settings) {}

  public @Nullable Catalog catalog() {
    throw new UnsupportedOperationException();
  }

  public long position() {
    throw new UnsupportedOperationException();
  }

  public int children() {
    throw new UnsupportedOperationException();
  }

  public @Nullable String upstream() {
    throw new UnsupportedOperationException();
  }

  public Health health() {
    throw new UnsupportedOperationException();
  }

  /** Leaves the tree, waits a few seconds at most for its children to move, then closes. */
  public CompletableFuture<Void> leave() {
    throw new UnsupportedOperationException();
  }

  public CompletableFuture<Void> close() {
    throw new UnsupportedOperationException();
  }
}
