package io.tidemark.consensus.raft;

import java.util.ArrayList;
import java.util.List;

/** What a disk must hold after a loss of power, worked out from the writes that returned. */
final class Synced {
  Ballot ballot = Ballot.NONE;
  long snapshot = -1;
  private long membersVersion;

  /** By index; null where there is no entry. */
  private final List<EntryId> ids = new ArrayList<>();

  Synced(Stored stored) {
    ballot = stored.ballot();
    snapshot = stored.snapshot().last().index();
    note(stored.snapshot().header().members());
    replace(stored.base(), stored.entries());
  }

  void add(DiskWrite write) {
    switch (write) {
      case DiskWrite.OfBallot next -> ballot = next.ballot();
      case DiskWrite.OfEntries next -> replace(next.previous(), next.entries());
      case DiskWrite.OfSnapshot next -> {
        snapshot = next.snapshot().last().index();
        note(next.snapshot().header().members());
      }
    }
  }

  private void note(Members members) {
    if (members != null && !members.joint()) {
      membersVersion = members.version();
    }
  }

  /** Of the last settled members that were written. */
  long membersVersion() {
    return membersVersion;
  }

  private void replace(EntryId previous, List<LogEntry> entries) {
    while (ids.size() <= previous.index()) {
      ids.add(null);
    }
    ids.subList((int) previous.index() + 1, ids.size()).clear();
    entries.forEach(entry -> note(entry.members()));
    entries.forEach(entry -> ids.add(entry.idAt(ids.size())));
  }

  /** A snapshot holds all that was committed up to it. */
  boolean holds(EntryId id) {
    return id.index() <= snapshot
        || (id.index() < ids.size() && id.equals(ids.get((int) id.index())));
  }
}
