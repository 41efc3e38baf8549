package io.tidemark.stream;

import io.tidemark.core.Catalog;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Where a node learns of the tree, and which log it should follow. */
public interface Directory {
  /** Asks for the current catalog. Does not block; completes on any thread, in a bounded time. */
  CompletableFuture<Catalog> lookup();

  /** Tells of the catalog that the node holds, whose origins may have replaced those given. */
  default void remember(Catalog held) {}

  /** The same for a node that holds this log, from which one stray answer must not lead it. */
  default CompletableFuture<Catalog> lookup(UUID held) {
    return lookup();
  }

  /**
   * Whether the last answer was only a relay's, which may be of another cluster than the origins.
   */
  default boolean isHearsay() {
    return false;
  }
}
