package io.tidemark.origin.tables;

import io.tidemark.core.Catalog.Transfer;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Writes snapshots from memory, of a state on which a majority agrees. */
public interface Snapshots {
  /**
   * What becomes of a snapshot once it is written. It is called on the loop. Its chunks are kept
   * until that has ended.
   */
  interface Commit extends Function<Transfer, CompletableFuture<?>> {}

  /** Calls {@code started} once it has the state, and begins to write. */
  CompletableFuture<?> cut(long version, Runnable started, Commit commit);
}
