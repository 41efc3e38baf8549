package io.tidemark.experiments.ratis.raft;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * A log in brief: its last entry of each term. One leader made all the entries of a term, so that
 * is enough to tell which of another log's entries it shares.
 */
public record Outline(List<EntryId> termEnds) {
  static Outline of(RaftServer.Division division) {
    var ends = new ArrayList<EntryId>();
    RaftLog log = division.getRaftLog();
    for (long index = log.getNextIndex() - 1; index >= 0; index--) {
      EntryId entry = EntryId.of(log.getTermIndex(index));
      if (entry.equals(EntryId.NONE)) {
        break;
      }
      if (ends.isEmpty() || entry.term() != ends.getLast().term()) {
        ends.add(entry);
      }
    }
    var snapshot = division.getStateMachine().getLatestSnapshot();
    if (snapshot != null) {
      ends.add(EntryId.of(snapshot.getTermIndex()));
    }
    return new Outline(ends);
  }

  /** Whether the log has this entry, or once had it and has since purged it. */
  boolean holds(EntryId entry) {
    return termEnds.stream()
        .anyMatch(end -> end.term() == entry.term() && end.index() >= entry.index());
  }

  EntryId last() {
    return termEnds.stream().reduce(EntryId.NONE, EntryId::max);
  }

  public void encode(Encoder out) {
    out.list(termEnds, EntryId::encode);
  }

  public static Outline decode(Decoder in) {
    return new Outline(in.list(EntryId::decode));
  }
}
