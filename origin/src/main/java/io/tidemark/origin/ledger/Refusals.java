package io.tidemark.origin.ledger;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.origin.ledger.Outcome.Reason;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The writes that were refused for what a row held, until their sender saves another. The row can
 * be mended, and a copy of the write may still lie in a paused origin or a proxy. It gets the same
 * refusal, so that "nothing was saved" stays true.
 *
 * <p>A source has no number to fill, so its refusals are {@link RefusedRecords}.
 */
final class Refusals {
  static final int CAP = 10_000;

  private static final Set<Reason> FINAL =
      Set.of(Reason.NOT_A_NUMBER, Reason.OVERFLOW, Reason.ROW_TOO_LARGE, Reason.KEY_ERASED);

  private record Sent(String sender, long fingerprint) {
    static @Nullable Sent of(IdempotencyKey claim) {
      return switch (claim) {
        case IdempotencyKey.Numbered c -> new Sent("writer " + c.writer(), c.fingerprint());
        case IdempotencyKey.Marked c -> new Sent("bookmark " + c.name(), c.fingerprint());
        case IdempotencyKey.Offsets _, IdempotencyKey.Copied _, IdempotencyKey.Resolve _ -> null;
      };
    }
  }

  private final Verdicts<Outcome.Refused> verdicts = new Verdicts<>(CAP);

  /** For a claim that is its sender's next. */
  Outcome.@Nullable Refused earlier(IdempotencyKey claim) {
    Sent sent = verdicts.isEmpty() ? null : Sent.of(claim);
    Outcome.Refused refusal = sent == null ? null : verdicts.get(sent.sender, sent.fingerprint);
    return refusal == null || !(claim instanceof IdempotencyKey.Numbered)
        ? refusal
        : new Outcome.Refused(
            refusal.reason(),
            refusal.message()
                + ". That answer is final for this number: to try the same changes anew, fill it with an empty list and send them under the next",
            refusal.number());
  }

  /** For a claim that is its sender's next, and has no earlier refusal. */
  void add(IdempotencyKey claim, Outcome.Refused refusal, boolean strict) {
    Sent sent = Sent.of(claim);
    if (sent != null && FINAL.contains(refusal.reason())) {
      verdicts.add(sent.sender, sent.fingerprint, refusal, strict);
      verdicts.trim(strict);
    }
  }

  /** The sender has moved on, which by itself keeps its late copies out. */
  void saved(IdempotencyKey claim) {
    Sent sent = verdicts.isEmpty() ? null : Sent.of(claim);
    if (sent != null) {
      verdicts.forget(sent.sender);
    }
  }

  void write(FieldWriter out) {
    verdicts.forEach((_, own) -> out.messages(1, own, Refusals::writeOne));
  }

  private static void writeOne(Verdicts.Kept<Outcome.Refused> kept, FieldWriter out) {
    out.string(1, kept.sender()).fixed(2, kept.fingerprint());
    out.message(3, kept.verdict()::writeFields).uint(4, kept.serial());
  }

  static Refusals read(FieldReader in) {
    var refusals = new Refusals();
    in.forEach(
        1,
        each ->
            refusals.verdicts.put(
                new Verdicts.Kept<>(
                    each.uint(4),
                    each.string(1),
                    each.fixed(2),
                    each.message(3, Outcome.Refused::readFields))));
    return refusals;
  }

  /** As releases up to 0.3.0 stored it. */
  static Refusals decode(Decoder in) {
    var refusals = new Refusals();
    for (int left = in.count(); left > 0; left--) {
      refusals.verdicts.put(
          new Verdicts.Kept<>(0, in.string(), in.i64(), Outcome.Refused.decodeFields(in)));
    }
    return refusals;
  }
}
