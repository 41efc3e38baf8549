package io.tidemark.origin.writes;

import io.tidemark.api.write.Receipt;
import io.tidemark.core.Change;
import io.tidemark.core.Limits;
import io.tidemark.core.TagCursor;
import io.tidemark.core.row.RowDraft;
import io.tidemark.core.row.RowEditor;
import io.tidemark.origin.ledger.IdempotencyKey;
import io.tidemark.origin.ledger.Outcome;
import io.tidemark.origin.ledger.Outcome.Reason;
import io.tidemark.origin.ledger.Proposal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tries one write on its rows as they will be once the table has caught up. Only rows that could go
 * wrong are read, each once: those with an increment, and those near the size limit.
 *
 * <p>Making it only weighs the write. {@link #run} does the work, on any one thread.
 */
final class RowCheck implements AutoCloseable {
  /** What finding a row and replacing it costs beyond its bytes, in bytes that take as long. */
  private static final int ROW_OVERHEAD_BYTES = 256;

  /** Of a larger row, only what the write names is kept. */
  private static final int KEPT_ROW_BYTES = 2048;

  /**
   * A row that could go wrong.
   *
   * @param nearLimit whether its size could, and not only its counters
   */
  private record Risk(RowWrite own, List<RowWrite> earlier, boolean nearLimit) {
    boolean isReplaced() {
      return !earlier.isEmpty() && earlier.getFirst().replaces();
    }
  }

  /**
   * A row being tried.
   *
   * @param counters the only names that matter; null if all do
   */
  private record Trial(RowDraft draft, @Nullable Set<byte[]> counters) {
    boolean concerns(Change change) {
      if (counters == null || change.op().replaces()) {
        return true;
      }
      for (TagCursor tag = change.tags().cursor(); tag.next(); ) {
        if (counters.contains(tag.name())) {
          return true;
        }
      }
      return false;
    }
  }

  private final Proposal.Save save;
  private final @Nullable CheckedRows table;
  private final RowWrite.Grouped grouped;
  private final BitSet overgrown;
  private final List<Risk> risks = new ArrayList<>();

  /** Null unless the write may not fit the table's limit of size. All its rows are then read. */
  private final @Nullable Headroom tight;

  private long applyBytes;
  private long checkBytes;
  private @Nullable RowCheck other;

  /** Negative unless the rows were read for the limit of size. */
  private long growth = -1;

  private @Nullable Proposal otherVerdict;

  /**
   * @param table closed with this; null to check against an empty table
   * @param recent leads from each row's position to the head
   * @param room null if the table may grow
   */
  RowCheck(
      WriteSurvey survey,
      @Nullable CheckedRows table,
      RecentWrites recent,
      @Nullable Headroom room) {
    this.save = survey.save();
    this.table = table;
    grouped = survey.grouped();
    overgrown = survey.overgrown();
    tight = room == null ? null : room.ifTight(recent, grouped.rows());
    long safeBytes = tight != null ? -1 : Limits.ROW_BYTES - survey.slackBytes(recent);
    for (int i = 0; i < grouped.rows().size(); i++) {
      RowWrite own = grouped.rows().get(i);
      long bytes = own.bytes() + survey.liveBytes()[i];
      applyBytes += ROW_OVERHEAD_BYTES + bytes;
      if (own.increments() || own.setsTags() || tight != null) {
        List<RowWrite> earlier = recent.before(own, table == null ? 0 : table.position(own));
        for (RowWrite write : earlier) {
          bytes += write.bytes();
        }
        if (own.increments() || bytes > safeBytes) {
          risks.add(new Risk(own, earlier, bytes > safeBytes));
          checkBytes += ROW_OVERHEAD_BYTES + bytes;
        }
      }
    }
  }

  /** Adds the same write's check against another version, which runs and closes with this. */
  void alsoAgainst(RowCheck check) {
    other = check;
    checkBytes += check.checkBytes;
  }

  /** What that check has said; null if there was none, or its table failed. */
  @Nullable Proposal otherVerdict() {
    return otherVerdict;
  }

  /** The rows of which {@link #run} reads every tag. */
  List<RowWrite> readWhole() {
    return risks.stream()
        .filter(risk -> risk.nearLimit && !risk.isReplaced())
        .map(Risk::own)
        .toList();
  }

  /** What the write costs a table: its own size, and its rows' once. */
  long applyBytes() {
    return applyBytes;
  }

  /** What {@link #run} will cost, in the same measure. */
  long checkBytes() {
    return checkBytes;
  }

  /** As {@link WriteSurvey#overgrown}. */
  BitSet overgrown() {
    return overgrown;
  }

  /** Every row that the write names. */
  List<RowWrite> rows() {
    return grouped.rows();
  }

  /** What {@link #run} returned, by row. */
  List<RowWrite> rowsOf(Proposal.Save kept) {
    return (kept.faults().isEmpty() ? grouped : RowWrite.group(kept)).rows();
  }

  boolean isTight() {
    return tight != null;
  }

  /** The write without its parts at fault, or its refusal. */
  Proposal run() {
    if (other != null) {
      otherVerdict = Vetting.<@Nullable Proposal>unlessTableFails(other::run, () -> null);
    }
    Proposal verdict = judgeRows();
    if (tight == null || !(verdict instanceof Proposal.Save kept)) {
      return verdict;
    }
    var drafts = HashMap.<RowWrite, RowDraft>newHashMap(risks.size());
    risks.forEach(risk -> drafts.put(risk.own, trial(risk).draft));
    Headroom.Fitted fitted = tight.fit(kept, key -> drafts.get(new RowWrite(key)), this::timed);
    growth = fitted.growth();
    return fitted.verdict();
  }

  /** The most that what {@link #run} returned adds to the table. */
  long mostGrowth() {
    return growth >= 0 ? growth : grouped.rows().stream().mapToLong(RowWrite::mostGrowth).sum();
  }

  private Proposal judgeRows() {
    // Faults are rare. Without one, the parts do not matter and each row can be tried by itself.
    if (risks.stream().allMatch(this::passes)) {
      return save;
    }
    var trials = HashMap.<RowWrite, Trial>newHashMap(risks.size());
    risks.forEach(risk -> trials.put(risk.own, trial(risk)));
    var undo = new ArrayDeque<Runnable>();
    if (save.claim() instanceof IdempotencyKey.Offsets) {
      return judgeRecords(trials, undo);
    }
    int first = 0;
    var faults = new ArrayList<Receipt.Fault>();
    for (int part = 0; part < save.parts().size(); part++) {
      int size = save.parts().get(part).changes().size();
      Receipt.Fault fault = attempt(part, first, 0, size, trials, undo);
      first += size;
      if (fault != null && save.separate()) {
        faults.add(fault);
      } else if (fault != null) {
        return decline(fault, List.of());
      }
    }
    return faults.isEmpty() ? save : save.without(faults);
  }

  /** Names each record at fault, so that the feed can set them all aside at once. */
  private Proposal judgeRecords(Map<RowWrite, Trial> trials, Deque<Runnable> undo) {
    List<Long> offsets = save.parts().getFirst().offsets();
    var faults = new ArrayList<Receipt.Fault>();
    for (int from = 0, to = 1;
        to <= offsets.size() && faults.size() < Outcome.Refused.NAMED_FAULTS;
        to++) {
      if (to == offsets.size() || !offsets.get(to).equals(offsets.get(from))) {
        Receipt.Fault fault = attempt(0, 0, from, to, trials, undo);
        if (fault != null) {
          faults.add(fault);
        }
        from = to;
      }
    }
    return faults.isEmpty() ? save : decline(faults.getFirst(), faults);
  }

  private Proposal decline(Receipt.Fault first, List<Receipt.Fault> all) {
    Reason reason = Reason.valueOf(first.outcome().name());
    return Proposal.Decline.forRow(
        save, new Outcome.Refused(reason, first.message(), first.change(), all));
  }

  /** At the time by which the table hides its own tags. */
  private Change timed(Change change) {
    return table == null ? change : change.at(table.time());
  }

  private boolean passes(Risk risk) {
    Trial trial = trial(risk);
    for (Change change : risk.own.changes) {
      if (trial.concerns(change)
          && trial.draft.apply(timed(change), null) != RowEditor.Outcome.APPLIED) {
        return false;
      }
    }
    return true;
  }

  private Trial trial(Risk risk) {
    Set<byte[]> counters = risk.nearLimit ? null : risk.own.counters();
    byte[] live = table == null || risk.isReplaced() ? null : table.tags(risk.own, counters);
    RowDraft draft = live == null ? RowDraft.absent() : RowDraft.of(live);
    var trial = new Trial(draft, counters);
    for (RowWrite write : risk.earlier) {
      for (Change change : write.changes) {
        if (trial.concerns(change)) {
          draft.apply(timed(change), null);
        }
      }
    }
    if (live != null && live.length > KEPT_ROW_BYTES) {
      draft.narrowTo(risk.own.changes);
    }
    return trial;
  }

  /**
   * The first fault among some of a part's changes, after which the trials are as before them; or
   * null if they have none.
   *
   * @param first how many changes come before the part
   */
  private Receipt.@Nullable Fault attempt(
      int part, int first, int from, int to, Map<RowWrite, Trial> trials, Deque<Runnable> undo) {
    List<Change> changes = save.parts().get(part).changes();
    undo.clear();
    for (int i = from; i < to; i++) {
      Trial trial = trials.get(grouped.ofChange().get(first + i));
      if (trial == null || !trial.concerns(changes.get(i))) {
        continue;
      }
      RowEditor.Outcome outcome = trial.draft.apply(timed(RowWrite.undated(changes.get(i))), undo);
      if (outcome != RowEditor.Outcome.APPLIED) {
        undo.forEach(Runnable::run);
        return new Receipt.Fault(part, i, outcome);
      }
    }
    return null;
  }

  @Override
  public void close() {
    if (table != null) {
      table.close();
    }
    if (other != null) {
      other.close();
    }
  }
}
