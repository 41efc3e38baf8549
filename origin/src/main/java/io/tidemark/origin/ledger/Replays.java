package io.tidemark.origin.ledger;

import static io.tidemark.origin.ledger.FeatureLevel.SENDER_HISTORY;

import io.tidemark.core.Write;
import io.tidemark.core.source.Span;
import io.tidemark.core.source.Unusable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Saves changes in place of a record that was set aside. A build owns every offset up to its stamp,
 * and no stamp says what the job did with such a record, so one that a build has passed is refused.
 */
record Replays(Sources sources) {
  /** A refusal, or null. The claim has been settled. */
  @Nullable Outcome settle(IdempotencyKey.Resolve claim, List<Write> parts) {
    if (!sources.level().has(SENDER_HISTORY)
        || parts.stream().allMatch(part -> part.changes().isEmpty())) {
      return null;
    }
    long built = sources.coverage(claim.source()).built();
    return records(claim).stream().noneMatch(record -> record.offset() <= built)
        ? null
        : new Outcome.Refused(
            Outcome.Reason.ALREADY_BUILT,
            "a build has read this source through offset %d, or an earlier release left no note that none has. If its job used the record, the table has it; if not, the next build would drop a replay, so send the mended record to the topic. Then dismiss it"
                .formatted(built));
  }

  /** A dismissal has no parts. */
  void resolve(IdempotencyKey.Resolve claim, List<Write> parts, long head) {
    List<Unusable> records = records(claim);
    sources.resolve(claim);
    if (!sources.level().has(SENDER_HISTORY) || parts.isEmpty()) {
      return;
    }
    for (Unusable record : records) {
      if (parts.stream().anyMatch(part -> !part.changes().isEmpty())) {
        sources.coverage(claim.source()).replay(new Span(record.offset(), record.last()), head);
      }
      if (record.records() > 1) {
        // Under a new id, so that a retry of this replay is not taken for the next record's.
        sources.setAside(claim.source(), record.lessOne());
      }
    }
  }

  private List<Unusable> records(IdempotencyKey.Resolve claim) {
    return sources.kept(claim.source()).stream()
        .filter(kept -> claim.ids().contains(kept.id()))
        .map(SetAside.Kept::record)
        .toList();
  }
}
