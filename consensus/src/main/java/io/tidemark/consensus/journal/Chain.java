package io.tidemark.consensus.journal;

import io.tidemark.consensus.raft.Ballot;
import io.tidemark.consensus.raft.DiskWrite;
import io.tidemark.consensus.raft.EntryId;
import io.tidemark.consensus.raft.LogEntry;
import io.tidemark.consensus.raft.Snapshot;
import io.tidemark.consensus.raft.Stored;
import java.util.ArrayList;
import java.util.List;

/**
 * Joins frames into a log. A torn tail is a frame that is not there. Damage in the middle is a
 * later frame that joins nothing, with no snapshot to cover the gap.
 */
final class Chain {
  private final List<LogEntry> entries = new ArrayList<>();
  private EntryId base = EntryId.NONE;

  private long commit = -1;

  void add(DiskWrite.OfEntries frame) {
    if (has(frame.previous())) {
      entries.subList((int) (frame.previous().index() - base.index()), entries.size()).clear();
    } else {
      entries.clear();
      base = frame.previous();
    }
    entries.addAll(frame.entries());
    commit = frame.commit();
  }

  private boolean has(EntryId id) {
    long count = id.index() - base.index();
    return count == 0
        ? id.equals(base)
        : count > 0
            && count <= entries.size()
            && entries.get((int) count - 1).idAt(id.index()).equals(id);
  }

  Stored finish(Ballot ballot, Snapshot snapshot) throws DamageException {
    if (has(snapshot.last())) {
      return new Stored(ballot, snapshot, base, entries, Math.max(commit, snapshot.last().index()));
    }
    if (base.index() > snapshot.last().index()) {
      throw new DamageException("entries up to " + base + " are damaged or missing");
    }
    // The snapshot came from the leader, or was saved before the entries that it covers.
    return new Stored(ballot, snapshot, snapshot.last(), List.of());
  }
}
