package io.tidemark.origin.writes;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The live version's rows on other machines. Safe on any thread, and nothing blocks. */
public interface RemoteRows {
  /** Each part that can answer at all has a server that has come this far. */
  long position();

  /**
   * The rows in order, each as of some position from {@code atLeast} on. Fails in a bounded time.
   */
  CompletableFuture<List<FoundRow>> find(List<WantedRow> wanted, long atLeast);
}
