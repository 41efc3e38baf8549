package io.tidemark.origin.writes;

import io.tidemark.api.write.Receipt;
import io.tidemark.core.Change;
import io.tidemark.core.Restriction;
import io.tidemark.core.TagCursor;
import io.tidemark.core.row.RowDraft;
import io.tidemark.origin.ledger.Outcome;
import io.tidemark.origin.ledger.Proposal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * How much a write may add to a table that has a limit of size, in the bytes of rows as text.
 *
 * @param bytes negative if the table is past its limit
 * @param claimed the most of those that writes under way may take
 * @param packedShare what the table's rows take in memory, as a share of their text
 */
public record Headroom(Restriction limit, long bytes, long claimed, double packedShare) {
  /** What a row takes of a host beside its bytes. */
  static final int ROW_BYTES = 48;

  /** A byte of a row takes up to this much of a host, with what is rounded up and stands free. */
  private static final double MEMORY_PER_BYTE = 1.27;

  /** The leader tries again for a while before its caller sees this. */
  private static final Outcome.Refused UNSURE =
      new Outcome.Refused(
          Outcome.Reason.TABLE_BEHIND,
          "the table is near its limit of size, and earlier writes have yet to be measured; send the same write again");

  /** What the largest version in service takes of a host, and how well its rows are packed. */
  public record Size(long bytes, double packedShare) {}

  /** A verdict, and the most that it adds to the table. */
  record Fitted(Proposal verdict, long growth) {}

  /** Null if there is no limit, or while the size is not known. */
  public static @Nullable Headroom of(List<Restriction> all, Supplier<Optional<Size>> measure) {
    Restriction limit = Restriction.find(all, Restriction.Kind.SIZE);
    Size size = limit == null ? null : measure.get().orElse(null);
    return limit == null || size == null
        ? null
        : new Headroom(
            limit, (long) ((limit.maxBytes() - size.bytes) / MEMORY_PER_BYTE), 0, size.packedShare);
  }

  /** The same behind these writes, if that may be too little for the next; or null. */
  @Nullable Headroom ifTight(RecentWrites recent, List<RowWrite> next) {
    long left = bytes - recent.mostGrowth();
    return next.stream().mapToLong(RowWrite::mostGrowth).sum() <= Math.max(0, left)
        ? null
        : new Headroom(limit, bytes, recent.mostGrowth(), packedShare);
  }

  /**
   * The write without the parts that would grow the table too far, or its refusal.
   *
   * @param drafts give each row as the write finds it
   */
  Fitted fit(
      Proposal.Save save,
      Function<byte[], @Nullable RowDraft> drafts,
      UnaryOperator<Change> timed) {
    var faults = new ArrayList<Receipt.Fault>();
    var undo = new ArrayDeque<Runnable>();
    long grown = 0;
    for (int part = 0; part < save.parts().size(); part++) {
      undo.clear();
      long growth = 0;
      for (Change change : save.parts().get(part).changes()) {
        RowDraft row = drafts.apply(change.key());
        growth += row == null ? 0 : apply(timed.apply(RowWrite.undated(change)), row, undo);
      }
      if (growth <= Math.max(0, bytes - claimed - grown)) {
        grown += growth;
      } else if (growth <= bytes - grown) {
        return new Fitted(new Proposal.Decline(save.claim(), UNSURE), 0);
      } else if (save.separate() && save.parts().size() > 1) {
        undo.forEach(Runnable::run);
        faults.add(Receipt.Fault.restricted(part, limit.kind()));
      } else {
        return new Fitted(new Proposal.Decline(save.claim(), Outcome.Refused.by(limit)), 0);
      }
    }
    return new Fitted(faults.isEmpty() ? save : save.without(faults), Math.max(0, grown));
  }

  /**
   * Returns what the change adds. A tag that is new to its row may not pack at all, while those
   * that make way for it free only what they took.
   */
  private long apply(Change change, RowDraft row, Deque<Runnable> undo) {
    long before = size(change, row);
    long fresh = 0;
    for (TagCursor tag = change.tags().cursor(); tag.next(); ) {
      fresh += !change.op().setsTags() || row.has(tag) ? 0 : tag.nameLength() + tag.valueLength();
    }
    row.apply(change, undo);
    long growth = size(change, row) - before;
    if (fresh == 0) {
      // A counter that gains digits takes hardly more memory, and must go on counting.
      return change.op() == Change.Op.INCREMENT ? 0 : growth;
    }
    return growth >= fresh || change.op() == Change.Op.INCREMENT
        ? growth
        : fresh - Math.round((fresh - growth) * packedShare);
  }

  private static long size(Change change, RowDraft row) {
    return row.exists() ? ROW_BYTES + change.key().length + row.tagsBytes() : 0;
  }
}
