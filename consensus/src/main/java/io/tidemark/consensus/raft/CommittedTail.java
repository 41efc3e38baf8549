package io.tidemark.consensus.raft;

import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.util.List;

/**
 * The end of what a member has committed. It can show a fork in one message, where an {@link
 * Outline} needs a question and its answer.
 *
 * @param recent the last few leaders through {@code committed}
 */
public record CommittedTail(EntryId committed, TermHistory recent) {
  private static final int MAX_LEADERS = 16;

  static CommittedTail of(RaftLog log, EntryId committed) {
    List<EntryId> firsts = log.headerAt(committed.index()).ancestry().firsts();
    int from = Math.max(0, firsts.size() - MAX_LEADERS);
    return new CommittedTail(committed, new TermHistory(firsts.subList(from, firsts.size())));
  }

  /** Whether that log has surely committed other entries. False if it is too far behind to tell. */
  boolean forksFrom(RaftLog log, EntryId itsCommitted) {
    if (committed.index() <= itsCommitted.index()) {
      return !log.holds(committed);
    }
    return !recent.through(itsCommitted.index()).firsts().isEmpty()
        && !recent.includes(itsCommitted);
  }

  void write(FieldWriter out) {
    out.message(1, committed::write).message(2, recent::write);
  }

  static CommittedTail read(FieldReader in) {
    return new CommittedTail(in.message(1, EntryId::read), in.message(2, TermHistory::read));
  }
}
