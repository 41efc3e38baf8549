package io.tidemark.origin.tables;

/**
 * The shards that one sweep may cover, up to {@code endShard}.
 *
 * @param frees whether they hold an expired tag
 */
public record SweepStep(int endShard, boolean frees) {}
