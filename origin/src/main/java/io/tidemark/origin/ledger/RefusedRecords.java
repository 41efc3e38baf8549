package io.tidemark.origin.ledger;

import com.dynatrace.hash4j.hashing.Hashing;
import io.tidemark.api.write.Receipt;
import io.tidemark.core.Encoder;
import io.tidemark.core.FieldReader;
import io.tidemark.core.FieldWriter;
import io.tidemark.core.RowEditor;
import io.tidemark.core.Write;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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

  /** By fingerprint. The source that was refused longest ago comes first. */
  private final LinkedHashMap<String, Map<Long, Kept>> bySource = new LinkedHashMap<>();

  private int count;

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
    if (count == 0 || !(save.claim() instanceof IdempotencyKey.Offsets claim)) {
      return null;
    }
    Map<Long, Kept> own = bySource.get(claim.source());
    if (own == null) {
      return null;
    }
    long[] fingerprints = fingerprints(save);
    var faults = new ArrayList<Receipt.Fault>();
    long attempt = 0;
    for (int i = 0; i < fingerprints.length && faults.size() < Outcome.Refused.NAMED_FAULTS; i++) {
      Kept kept = own.get(fingerprints[i]);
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
  void add(Proposal.Decline decline) {
    if (decline.claim() instanceof IdempotencyKey.Offsets claim) {
      for (int i = 0; i < decline.fingerprints().size(); i++) {
        var kept = new Kept(decline.refusal().faults().get(i).outcome(), claim.notes().attempt());
        put(claim.source(), decline.fingerprints().get(i), kept);
      }
      while (count > CAP) {
        count -= bySource.pollFirstEntry().getValue().size();
      }
    }
  }

  private void put(String source, long fingerprint, Kept kept) {
    var own = bySource.computeIfAbsent(source, _ -> new TreeMap<>());
    bySource.putLast(source, own);
    count += own.containsKey(fingerprint) ? 0 : 1;
    own.merge(fingerprint, kept, (old, next) -> old.attempt > next.attempt ? old : next);
  }

  /** A source that has moved keeps its late tries out by that. An idle write does not move it. */
  void saved(IdempotencyKey claim) {
    if (count > 0
        && claim instanceof IdempotencyKey.Offsets moved
        && moved.through() != moved.after()) {
      var own = bySource.remove(moved.source());
      count -= own == null ? 0 : own.size();
    }
  }

  void write(FieldWriter out) {
    bySource.forEach((source, own) ->
        out.message(
            1,
            to -> to.string(1, source).messages(2, own.entrySet(), RefusedRecords::writeRecord)));
  }

  private static void writeRecord(Map.Entry<Long, Kept> record, FieldWriter out) {
    out.fixed(1, record.getKey())
        .constant(2, record.getValue().outcome)
        .uint(3, record.getValue().attempt);
  }

  static RefusedRecords read(FieldReader in) {
    var records = new RefusedRecords();
    in.forEach(
        1,
        source ->
            source.forEach(
                2,
                each ->
                    records.put(
                        source.string(1),
                        each.fixed(1),
                        new Kept(each.constant(2, RowEditor.Outcome.values()), each.uint(3)))));
    return records;
  }
}
