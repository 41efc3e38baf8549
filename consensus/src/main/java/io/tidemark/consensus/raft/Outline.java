package io.tidemark.consensus.raft;

import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.util.List;

/**
 * Enough of a log for a peer to tell whether its own is of the same history.
 *
 * @param committed the last entry that is known to be committed
 * @param anchor the last first entry that its leader went on from. A leader adds a second entry
 *     only once it has committed its first. So within one history, any log that ends no earlier
 *     holds it
 * @param samples of the entries that have no epoch, and so may share their ids with other entries
 */
public record Outline(EntryId last, EntryId committed, EntryId anchor, List<Sample> samples) {
  public static final Outline EMPTY = new Outline(EntryId.NONE, EntryId.NONE, EntryId.NONE);

  /** An entry, and the checksum of its bytes. */
  public record Sample(EntryId id, int sum) {
    void write(FieldWriter out) {
      out.message(1, id::write).fixed(2, sum);
    }

    static Sample read(FieldReader in) {
      return new Sample(in.message(1, EntryId::read), (int) in.fixed(2));
    }
  }

  public Outline(EntryId last, EntryId committed, EntryId anchor) {
    this(last, committed, anchor, List.of());
  }

  /** How a log stands to what another has committed. */
  public enum Fit {
    HOLDS,
    /** It lacks some, which may only mean that it is behind. */
    LACKS,
    CONTRADICTS;

    /** Whether two logs that stand so to each other are of two histories. */
    boolean forksFrom(Fit other) {
      return this == CONTRADICTS || other == CONTRADICTS || (this == LACKS && other == LACKS);
    }
  }

  Fit fitOf(RaftLog log) {
    if (samples.stream().anyMatch(log::contradicts)) {
      return Fit.CONTRADICTS;
    }
    if (log.holds(committed)) {
      return Fit.HOLDS;
    }
    return log.last().isBelow(anchor) || log.holds(anchor) ? Fit.LACKS : Fit.CONTRADICTS;
  }

  void write(FieldWriter out) {
    out.message(1, last::write).message(2, committed::write).message(3, anchor::write);
    out.messages(4, samples, Sample::write);
  }

  static Outline read(FieldReader in) {
    return new Outline(
        in.message(1, EntryId::read),
        in.message(2, EntryId::read),
        in.message(3, EntryId::read),
        in.messages(4, Sample::read));
  }
}
