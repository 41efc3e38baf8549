package io.tidemark.replica;

import io.tidemark.store.Scan;
import java.util.UUID;

/** An open scan of one state, with the place in history that it belongs to. Close the scan. */
public record ExactState(Scan scan, UUID logId, long chain) {}
