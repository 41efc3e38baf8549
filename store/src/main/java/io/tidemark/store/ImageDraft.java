package io.tidemark.store;

import org.jspecify.annotations.Nullable;

/**
 * A row's next image, written but not yet in any index: see {@link Drafting}.
 *
 * @param sharer a twin that holds the same image, and is to get the same new one
 * @param previous the slot that it replaces, or 0 for a new key
 * @param slot 0 if the row stays as it is
 * @param inherits whether it takes over the pages of the image before
 * @param anomalies how many of its changes met a non-number, an overflow or the row limit
 */
record ImageDraft(
    Shard shard,
    @Nullable Shard sharer,
    long previous,
    long slot,
    boolean inherits,
    Totals difference,
    int anomalies) {}
