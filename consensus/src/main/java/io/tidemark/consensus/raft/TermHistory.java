package io.tidemark.consensus.raft;

import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.util.List;
import java.util.stream.Stream;

/**
 * Which leader made each stretch of a log. It outlasts the entries, so that a log can still tell
 * whether it passed through one.
 *
 * @param firsts each leader's first entry, oldest first. A snapshot from before release 0.4.0 gives
 *     only its last entry
 */
public record TermHistory(List<EntryId> firsts) {
  static final TermHistory NONE = new TermHistory(List.of());
  static final int MAX_LEADERS = 10_000;

  public TermHistory {
    firsts = List.copyOf(firsts);
  }

  /** Once that entry has been added to the log. */
  TermHistory with(EntryId next) {
    return !firsts.isEmpty() && firsts.getLast().hasLeaderOf(next)
        ? this
        : new TermHistory(
            Stream.concat(firsts.stream(), Stream.of(next))
                .skip(firsts.size() < MAX_LEADERS ? 0 : 1)
                .toList());
  }

  TermHistory through(long index) {
    return new TermHistory(firsts.stream().takeWhile(first -> first.index() <= index).toList());
  }

  /**
   * For an entry that is not past the log's end. One of a leader that has dropped out of the record
   * is not believed, so a disk that old is set aside, and catches up as an empty one does.
   */
  boolean includes(EntryId id) {
    for (EntryId first : firsts.reversed()) {
      if (first.index() <= id.index()) {
        return first.hasLeaderOf(id);
      }
    }
    EntryId oldest = firsts.isEmpty() ? EntryId.NONE : firsts.getFirst();
    return id.term() <= oldest.term() && id.epoch() == 0;
  }

  /** See {@link Outline#anchor}. */
  EntryId anchor(long lastIndex) {
    long end = lastIndex;
    for (EntryId first : firsts.reversed()) {
      if (first.index() < end && first.epoch() != 0) {
        return first;
      }
      end = first.index() - 1;
    }
    return EntryId.NONE;
  }

  void write(FieldWriter out) {
    out.messages(1, firsts, EntryId::write);
  }

  static TermHistory read(FieldReader in) {
    return new TermHistory(in.messages(1, EntryId::read));
  }
}
