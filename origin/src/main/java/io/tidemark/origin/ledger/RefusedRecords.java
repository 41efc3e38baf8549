package io.tidemark.origin.ledger;

import com.dynatrace.hash4j.hashing.Hashing;
import io.tidemark.api.write.Receipt;
import io.tidemark.core.Write;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.row.RowEditor;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The records of sources that were refused for what a row held, until their source moves. A try
 * that was held up may have other records around one, so each is known by its own offset and
 * changes. A source gets a new verdict by raising {@link FeedNotes#attempt}.
 */
final class RefusedRecords {
  /** One refusal can name 5,000. */
  static final int CAP = 100_000;

  private record Kept(RowEditor.Outcome outcome, long attempt) {}

  private final Verdicts<Kept> verdicts = new Verdicts<>(CAP);

  /** For each change of a source's write, the hash of its record plus its place in that record. */
  static long[] fingerprints(Proposal.Save save) {
    var all = new long[Write.count(save.parts())];
    int count = 0;
    for (Write part : save.parts()) {
      List<Long> offsets = part.offsets();
      for (int next = 0; next < offsets.size(); ) {
        int first = next;
        var bytes = new Encoder().i64(offsets.get(first));
        while (next < offsets.size() && offsets.get(next).equals(offsets.get(first))) {
          part.changes().get(next++).encode(bytes);
        }
        long hash = Hashing.xxh3_64().hashBytesToLong(bytes.array(), 0, bytes.length());
        for (int place = 0; place < next - first; place++) {
          all[count++] = hash + place;
        }
      }
    }
    return all;
  }

  /** Names each record of the write that is still refused; null if there is none. */
  Outcome.@Nullable Refused earlier(Proposal.Save save) {
    if (!(save.claim() instanceof IdempotencyKey.Offsets claim) || !verdicts.has(claim.source())) {
      return null;
    }
    long[] fingerprints = fingerprints(save);
    var faults = new ArrayList<Receipt.Fault>();
    long attempt = 0;
    for (int i = 0; i < fingerprints.length && faults.size() < Outcome.Refused.NAMED_FAULTS; i++) {
      Kept kept = verdicts.get(claim.source(), fingerprints[i]);
      if (kept != null && claim.notes().attempt() <= kept.attempt) {
        faults.add(new Receipt.Fault(0, i, kept.outcome));
        attempt = Math.max(attempt, kept.attempt);
      }
    }
    if (faults.isEmpty()) {
      return null;
    }
    Receipt.Fault first = faults.getFirst();
    String message =
        "%s. That answer is final for this attempt: once the row is mended, send the write with \"attempt\": %d"
            .formatted(first.message(), attempt + 1);
    return new Outcome.Refused(
        Outcome.Reason.valueOf(first.outcome().name()), message, first.change(), faults);
  }

  /** For a claim that is its source's next. */
  void add(Proposal.Decline decline, boolean strict) {
    if (decline.claim() instanceof IdempotencyKey.Offsets claim) {
      for (int i = 0; i < decline.fingerprints().size(); i++) {
        long fingerprint = decline.fingerprints().get(i);
        var next = new Kept(decline.refusal().faults().get(i).outcome(), claim.notes().attempt());
        Kept old = verdicts.get(claim.source(), fingerprint);
        verdicts.add(
            claim.source(),
            fingerprint,
            old != null && old.attempt > next.attempt ? old : next,
            strict);
      }
      verdicts.trim(strict);
    }
  }

  /** A source that has moved keeps its late tries out by that. An idle write does not move it. */
  void saved(IdempotencyKey claim) {
    if (claim instanceof IdempotencyKey.Offsets moved && moved.through() != moved.after()) {
      verdicts.forget(moved.source());
    }
  }

  void write(FieldWriter out) {
    verdicts.forEach((source, own) ->
        out.message(1, to -> to.string(1, source).messages(2, own, RefusedRecords::writeRecord)));
  }

  private static void writeRecord(Verdicts.Kept<Kept> record, FieldWriter out) {
    out.fixed(1, record.fingerprint()).constant(2, record.verdict().outcome);
    out.uint(3, record.verdict().attempt).uint(4, record.serial());
  }

  static RefusedRecords read(FieldReader in) {
    var records = new RefusedRecords();
    in.forEach(
        1,
        source ->
            source.forEach(2, each -> records.verdicts.put(readRecord(source.string(1), each))));
    return records;
  }

  private static Verdicts.Kept<Kept> readRecord(String source, FieldReader in) {
    var kept = new Kept(in.constant(2, RowEditor.Outcome.values()), in.uint(3));
    return new Verdicts.Kept<>(in.uint(4), source, in.fixed(1), kept);
  }
}
