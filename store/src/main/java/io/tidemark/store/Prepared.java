package io.tidemark.store;

/** A snapshot's or checkpoint's chunk, of which the table's writer has only to copy the rows. */
public sealed interface Prepared permits PreparedChunk, ImageChunk {}
