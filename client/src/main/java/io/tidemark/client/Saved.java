package io.tidemark.client;

/**
 * The positions that a write's changes took in the log. An empty write has {@code first == last +
 * 1}.
 */
public record Saved(long first, long last) {}
