package io.tidemark.consensus.raft;

import io.tidemark.core.Rope;

/** The machine's state once the entry {@code last} has been applied. Its bytes never change. */
public record Snapshot(EntryId last, Rope state) {
  /** The state before the first entry. */
  public static final Snapshot NONE = new Snapshot(EntryId.NONE, Rope.of(new byte[0]));
}
