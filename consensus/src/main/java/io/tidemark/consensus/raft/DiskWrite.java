package io.tidemark.consensus.raft;

import java.util.List;

/**
 * What Raft wants on disk. A snapshot may be under way beside one other write, so that it never
 * holds up a commit.
 */
public sealed interface DiskWrite {
  record OfBallot(Ballot ballot) implements DiskWrite {}

  /**
   * Entries, which replace all that follows {@code previous}, in one step. The log is committed
   * through {@code commit}.
   */
  record OfEntries(EntryId previous, List<LogEntry> entries, long commit) implements DiskWrite {}

  /** A snapshot, after which the entries through {@code purgeThrough} may be deleted. */
  record OfSnapshot(Snapshot snapshot, long purgeThrough) implements DiskWrite {}
}
