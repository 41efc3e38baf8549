package io.tidemark.replica;

import io.tidemark.core.source.Cursors;
import io.tidemark.store.Scan;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** An open scan of one state, with the place in history that it belongs to. Close the scan. */
public record ExactState(Scan scan, UUID logId, long chain, @Nullable Cursors cursors) {
  /** An origin's, whose cursors come from its ledger. */
  public ExactState(Scan scan, UUID logId, long chain) {
    this(scan, logId, chain, null);
  }
}
