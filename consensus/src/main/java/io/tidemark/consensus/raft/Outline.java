package io.tidemark.consensus.raft;

import io.tidemark.core.FieldReader;
import io.tidemark.core.FieldWriter;

/**
 * Enough of a log for a peer to tell whether its own is of the same history.
 *
 * @param committed the last entry that is known to be committed
 * @param anchor the last first entry that its leader went on from. A leader adds a second entry
 *     only once it has committed its first. So within one history, any log that ends no earlier
 *     holds it
 */
public record Outline(EntryId last, EntryId committed, EntryId anchor) {
  public static final Outline EMPTY = new Outline(EntryId.NONE, EntryId.NONE, EntryId.NONE);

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

  Fit fitOf(Log log) {
    if (log.holds(committed)) {
      return Fit.HOLDS;
    }
    return log.last().isBelow(anchor) || log.holds(anchor) ? Fit.LACKS : Fit.CONTRADICTS;
  }

  void write(FieldWriter out) {
    out.message(1, last::write).message(2, committed::write).message(3, anchor::write);
  }

  static Outline read(FieldReader in) {
    return new Outline(
        in.message(1, EntryId::read), in.message(2, EntryId::read), in.message(3, EntryId::read));
  }
}
