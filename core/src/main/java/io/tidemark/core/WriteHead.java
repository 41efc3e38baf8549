package io.tidemark.core;

/**
 * All that the log says of a {@link Write} besides its changes, and their offsets in between.
 *
 * @param firstOffset -1 if it has no source, as is {@code lastOffset}
 */
public record WriteHead(
    String source,
    String writer,
    long gap,
    long firstPosition,
    int count,
    long firstOffset,
    long lastOffset) {}
