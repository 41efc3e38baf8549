package io.tidemark.origin.ledger;

import com.dynatrace.hash4j.hashing.Hashing;
import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
import io.tidemark.core.FieldReader;
import io.tidemark.core.FieldWriter;
import io.tidemark.core.Write;
import io.tidemark.origin.ledger.Outcome.Reason;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The writes that were refused for what a row held, until their sender saves another. The row can
 * be mended, and a copy of the write may still lie in a paused origin or a proxy. It gets the same
 * refusal, so that "nothing was saved" stays true.
 *
 * <p>A source's tries begin alike but may end at different offsets, so its refusal holds for every
 * write that begins with the same changes, through the one at fault. It has no number to fill, and
 * gets a new verdict by raising {@link FeedNotes#attempt}.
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

  private record Kept(Outcome.Refused refusal, long attempt) {}

  /** By fingerprint. The sender that was refused longest ago comes first. */
  private final LinkedHashMap<String, Map<Long, Kept>> bySender = new LinkedHashMap<>();

  private int count;

  /** For a claim that is its sender's next. */
  Outcome.@Nullable Refused earlier(IdempotencyKey claim) {
    Sent sent = count == 0 ? null : Sent.of(claim);
    Kept kept =
        sent == null ? null : bySender.getOrDefault(sent.sender, Map.of()).get(sent.fingerprint);
    Outcome.Refused refusal = kept == null ? null : kept.refusal;
    return refusal == null || !(claim instanceof IdempotencyKey.Numbered)
        ? refusal
        : new Outcome.Refused(
            refusal.reason(),
            refusal.message()
                + ". That answer is final for this number: to try the same changes anew, fill it with an empty list and send them under the next",
            refusal.number());
  }

  /** The same for a source, which is known by its changes. */
  Outcome.@Nullable Refused earlier(Proposal.Save save) {
    if (count == 0 || !(save.claim() instanceof IdempotencyKey.Offsets claim)) {
      return null;
    }
    Map<Long, Kept> own = bySender.get(sender(claim));
    if (own == null) {
      return null;
    }
    for (long fingerprint : fingerprints(save)) {
      Kept kept = own.get(fingerprint);
      if (kept != null && claim.notes().attempt() <= kept.attempt) {
        Outcome.Refused refusal = kept.refusal;
        String message =
            "%s. That answer is final for this attempt: once the row is mended, send the write with \"attempt\": %d"
                .formatted(refusal.message(), kept.attempt + 1);
        return new Outcome.Refused(refusal.reason(), message, refusal.number(), refusal.faults());
      }
    }
    return null;
  }

  private static String sender(IdempotencyKey.Offsets claim) {
    return "source " + claim.source();
  }

  /** For each change of a source's write, a hash of it and of all before it. */
  static long[] fingerprints(Proposal.Save save) {
    var all = new long[Write.count(save.parts())];
    int count = 0;
    for (Write part : save.parts()) {
      for (int i = 0; i < part.changes().size(); i++, count++) {
        var bytes = new Encoder().i64(count == 0 ? 0 : all[count - 1]).i64(part.offsets().get(i));
        part.changes().get(i).encode(bytes);
        all[count] = Hashing.xxh3_64().hashBytesToLong(bytes.array(), 0, bytes.length());
      }
    }
    return all;
  }

  /** For a claim that is its sender's next, and has no earlier refusal. */
  void add(Proposal.Decline decline) {
    Outcome.Refused refusal = decline.refusal();
    Sent sent = Sent.of(decline.claim());
    if (sent != null && FINAL.contains(refusal.reason())) {
      put(sent, new Kept(refusal, 0));
    } else if (decline.claim() instanceof IdempotencyKey.Offsets claim
        && decline.fingerprint() != 0) {
      // Another try need not have the later records at fault.
      var first =
          new Outcome.Refused(
              refusal.reason(),
              refusal.message(),
              refusal.number(),
              refusal.faults().stream().limit(1).toList());
      put(new Sent(sender(claim), decline.fingerprint()), new Kept(first, claim.notes().attempt()));
    }
    if (count > CAP) {
      count -= bySender.pollFirstEntry().getValue().size();
    }
  }

  private void put(Sent sent, Kept kept) {
    var own = bySender.computeIfAbsent(sent.sender, _ -> new TreeMap<>());
    bySender.putLast(sent.sender, own);
    count += own.containsKey(sent.fingerprint) ? 0 : 1;
    own.merge(sent.fingerprint, kept, (old, next) -> old.attempt > next.attempt ? old : next);
  }

  /** A sender that has moved on keeps its late copies out by that. An idle source does not move. */
  void saved(IdempotencyKey claim) {
    if (count == 0) {
      return;
    }
    Sent sent = Sent.of(claim);
    if (sent != null) {
      forget(sent.sender);
    } else if (claim instanceof IdempotencyKey.Offsets source
        && source.through() != source.after()) {
      forget(sender(source));
    }
  }

  private void forget(String sender) {
    var own = bySender.remove(sender);
    count -= own == null ? 0 : own.size();
  }

  void write(FieldWriter out) {
    bySender.forEach((sender, own) ->
        own.forEach((fingerprint, kept) ->
            out.message(
                1,
                to ->
                    to.string(1, sender)
                        .fixed(2, fingerprint)
                        .message(3, kept.refusal::writeFields)
                        .uint(4, kept.attempt))));
  }

  static Refusals read(FieldReader in) {
    var refusals = new Refusals();
    in.forEach(
        1,
        each ->
            refusals.put(
                new Sent(each.string(1), each.fixed(2)),
                new Kept(each.message(3, Outcome.Refused::readFields), each.uint(4))));
    return refusals;
  }

  /** As releases up to 0.3.0 stored it. */
  static Refusals decode(Decoder in) {
    var refusals = new Refusals();
    for (int left = in.count(); left > 0; left--) {
      refusals.put(new Sent(in.string(), in.i64()), new Kept(Outcome.Refused.decodeFields(in), 0));
    }
    return refusals;
  }
}
