package io.tidemark.publish.erasure;

import io.tidemark.core.Change;
import io.tidemark.core.Write;
import io.tidemark.core.source.Unusable;
import io.tidemark.origin.ledger.FeedNotes;
import io.tidemark.origin.ledger.IdempotencyKey;
import io.tidemark.origin.ledger.Outcome;
import io.tidemark.origin.ledger.Proposal;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** What becomes of a change that may be older than its key's erasure. */
final class Withholding {
  private static final int OFFSETS_AN_ENTRY = 1000;

  private Withholding() {}

  static Proposal refused(Proposal.Save save, int change, String when) {
    String message =
        "changes[%d]: its key was erased %s, and this change may be older than that; send the write without it"
            .formatted(change, when);
    return new Proposal.Decline(
        save.claim(), new Outcome.Refused(Outcome.Reason.KEY_ERASED, message, change));
  }

  /** It keeps the change's place, by which the sender is told of faults. */
  static Change nothing(Change change) {
    return Change.removeTags(change.key(), List.of());
  }

  /**
   * With nothing left of the records at these offsets, but for their erasures.
   *
   * @param sent the same write before it was screened, which may have made an erasure a deletion
   */
  static Write without(Write write, Write sent, Set<Long> records) {
    var changes = new ArrayList<>(write.changes());
    for (int i = 0; i < write.offsets().size(); i++) {
      if (records.contains(write.offsets().get(i))
          && sent.changes().get(i).op() != Change.Op.ERASE) {
        changes.set(i, nothing(changes.get(i)));
      }
    }
    return new Write(changes, write.source(), write.offsets(), write.gap(), write.writer());
  }

  /** Each entry lists its offsets, as an entry for each would crowd out other records' copies. */
  private static Unusable undated(List<Long> offsets) {
    var listed = new StringJoiner(", ");
    for (int first = 0, last = 0; first < offsets.size(); first = ++last) {
      while (last + 1 < offsets.size() && offsets.get(last + 1) == offsets.get(last) + 1) {
        last++;
      }
      listed.add(offsets.get(first) + (last == first ? "" : "-" + offsets.get(last)));
    }
    String message =
        "records that change an erased key were left out, all but their erasures, as it is not known whether they are older than that key's erasure. Read them from their feed, send any newer ones to it again, and dismiss this. Their offsets: "
            + listed;
    return new Unusable(
        offsets.getFirst(),
        offsets.getLast(),
        offsets.size(),
        "erasure_undated",
        message,
        null,
        null);
  }

  /** The claim with these offsets set aside, and with no copy of the records that it redacts. */
  static IdempotencyKey settingAside(
      IdempotencyKey.Offsets claim, NavigableSet<Long> doubtful, Predicate<Unusable> redacts) {
    FeedNotes notes = claim.notes();
    List<Unusable> bare =
        notes.unusable().stream()
            .map(one -> one.mayQuote() && redacts.test(one) ? one.redacted() : one)
            .collect(Collectors.toCollection(ArrayList::new));
    doubtful.stream()
        .gather(Gatherers.windowFixed(OFFSETS_AN_ENTRY))
        .forEach(offsets -> bare.add(undated(offsets)));
    return new IdempotencyKey.Offsets(
        claim.source(),
        claim.after(),
        claim.through(),
        claim.setAside() + doubtful.size(),
        claim.identity(),
        notes.withUnusable(bare));
  }
}
