package io.tidemark.consensus.raft;

import java.util.List;

/**
 * All that a member keeps on disk.
 *
 * @param base the entry before the first of {@code entries}: {@link EntryId#NONE}, the snapshot's
 *     last, or an earlier one if the entries pass through the snapshot's last
 * @param commit an index through which they are known to be committed
 */
public record Stored(
    Ballot ballot, Snapshot snapshot, EntryId base, List<LogEntry> entries, long commit) {
  public static final Stored EMPTY =
      new Stored(Ballot.NONE, Snapshot.NONE, EntryId.NONE, List.of());

  public Stored {
    long kept = snapshot.last().index() - base.index();
    if (kept < 0
        || kept > entries.size()
        || !snapshot
            .last()
            .equals(kept == 0 ? base : entries.get((int) kept - 1).idAt(base.index() + kept))) {
      throw new IllegalArgumentException(
          "%d entries after %s do not meet the snapshot at %s"
              .formatted(entries.size(), base, snapshot.last()));
    }
  }

  public Stored(Ballot ballot, Snapshot snapshot, EntryId base, List<LogEntry> entries) {
    this(ballot, snapshot, base, entries, snapshot.last().index());
  }

  /** Whether the members are in the log, so that the founders no longer count. */
  public boolean hasMembers() {
    return snapshot.header().members() != null
        || entries.stream().anyMatch(entry -> entry.members() != null);
  }

  public EntryId last() {
    return entries.isEmpty() ? base : entries.getLast().idAt(base.index() + entries.size());
  }
}
