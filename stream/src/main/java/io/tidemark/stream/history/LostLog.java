package io.tidemark.stream.history;

/**
 * A gap in an origin's log that each peer that was asked has too.
 *
 * @param peers how many were asked
 */
public record LostLog(long after, long through, int peers) {}
