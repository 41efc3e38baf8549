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
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * How much a write may add to a table that has a limit of size, in the bytes of rows as text.
 *
 * @param bytes negative if the table is past its limit
 */
public record Headroom(Restriction limit, long bytes) {
  /** What a row takes of a host beside its bytes. */
  static final int ROW_BYTES = 48;

  /** A byte of a row takes up to this much of a host, with what is rounded up and stands free. */
  private static final double MEMORY_PER_BYTE = 1.27;

  /** Null if there is no limit, or while the size is not known. */
  public static @Nullable Headroom of(List<Restriction> all, Supplier<OptionalLong> size) {
    Restriction limit = Restriction.find(all, Restriction.Kind.SIZE);
    OptionalLong bytes = limit == null ? OptionalLong.empty() : size.get();
    return limit == null || bytes.isEmpty()
        ? null
        : new Headroom(limit, (long) ((limit.maxBytes() - bytes.getAsLong()) / MEMORY_PER_BYTE));
  }

  /**
   * What is left once these writes are applied, if that may be too little for the next; or null.
   */
  @Nullable Headroom ifTight(RecentWrites recent, List<RowWrite> next) {
    long left = bytes - recent.mostGrowth();
    return next.stream().mapToLong(RowWrite::mostGrowth).sum() <= Math.max(0, left)
        ? null
        : new Headroom(limit, left);
  }

  /**
   * The write without the parts that would grow the table too far, or its refusal.
   *
   * @param drafts give each row as the write finds it
   */
  Proposal fit(
      Proposal.Save save,
      Function<byte[], @Nullable RowDraft> drafts,
      UnaryOperator<Change> timed) {
    var faults = new ArrayList<Receipt.Fault>();
    var undo = new ArrayDeque<Runnable>();
    long left = bytes;
    for (int part = 0; part < save.parts().size(); part++) {
      undo.clear();
      long growth = 0;
      for (Change change : save.parts().get(part).changes()) {
        RowDraft row = drafts.apply(change.key());
        if (row != null) {
          long before = size(change, row);
          TagCursor tag = change.tags().cursor();
          // A counter that gains digits takes hardly more memory, and must go on counting.
          boolean counts = change.op() == Change.Op.INCREMENT && tag.next() && row.has(tag);
          row.apply(timed.apply(RowWrite.undated(change)), undo);
          growth += counts ? 0 : size(change, row) - before;
        }
      }
      if (growth <= Math.max(0, left)) {
        left -= growth;
      } else if (save.separate() && save.parts().size() > 1) {
        undo.forEach(Runnable::run);
        faults.add(Receipt.Fault.restricted(part, limit.kind()));
      } else {
        return new Proposal.Decline(save.claim(), Outcome.Refused.by(limit));
      }
    }
    return faults.isEmpty() ? save : save.without(faults);
  }

  private static long size(Change change, RowDraft row) {
    return row.exists() ? ROW_BYTES + change.key().length + row.tagsBytes() : 0;
  }
}
