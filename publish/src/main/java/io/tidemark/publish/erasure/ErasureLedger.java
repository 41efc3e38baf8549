package io.tidemark.publish.erasure;

import io.tidemark.core.Catalog.Transfer;
import io.tidemark.origin.control.Erasures;
import java.util.concurrent.CompletableFuture;

/** What the origins have agreed about erased keys. Safe on any thread. */
public interface ErasureLedger {
  /** As far as this origin has applied the log. */
  Erasures state();

  /** Puts a replicated list of so many keys in force, unless a newer one is. */
  CompletableFuture<?> list(Transfer list, long keys);

  /** The same, but under the strict rules it may replace a lost one of the same position. */
  default CompletableFuture<?> relist(Transfer list, long keys) {
    return list(list, keys);
  }
}
