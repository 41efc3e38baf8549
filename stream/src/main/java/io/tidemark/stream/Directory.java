package io.tidemark.stream;

import io.tidemark.core.Catalog;
import java.util.concurrent.CompletableFuture;

/** Where a node learns of the tree, and which log it should follow. */
public interface Directory {
  /** Asks for the current catalog. Does not block; completes on any thread, in a bounded time. */
  CompletableFuture<Catalog> lookup();
}
