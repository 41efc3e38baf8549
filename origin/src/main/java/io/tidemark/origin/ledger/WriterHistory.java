package io.tidemark.origin.ledger;

import io.tidemark.api.write.Receipt;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.codec.Rope;
import io.tidemark.origin.ledger.Outcome.Reason;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One writer's latest writes, at 16 bytes each: ten thousand writers keep ten million. */
final class WriterHistory {
  private static final int COUNT_BITS = 17;

  /** What one write's faults take besides their bytes. */
  private static final int FAULTS_OVERHEAD_BYTES = 96;

  /**
   * In place of positions: a write to a former log, whose fingerprint did not come along, or one
   * whose faults were forgotten.
   */
  private static final long UNKNOWN = -1;

  private final int kept;

  /** Encoded, by the number of their write. */
  private final TreeMap<Long, byte[]> faults = new TreeMap<>();

  private long faultBytes;

  private final WriteRing ring;
  private long lastSeq;
  private long usedAtMillis;
  private long first;

  WriterHistory(int kept, long nowMillis) {
    this.kept = kept;
    this.ring = new WriteRing(kept);
    this.usedAtMillis = nowMillis;
  }

  /**
   * A writer of a former log. Its writes are part of the table at position 0, so a retry of one is
   * answered as a write of no changes there.
   */
  static WriterHistory seeded(int kept, long lastSeq, long[] latest, long nowMillis) {
    var history = new WriterHistory(kept, nowMillis);
    history.extend(lastSeq, latest);
    return history;
  }

  /** Adds a former log's writes up to a later number, with the fingerprints of the latest. */
  void extend(long through, long[] latest) {
    for (long back = Math.min(through - lastSeq, kept) - 1; back >= 0; back--) {
      long index = latest.length - 1 - back;
      ring.put(through - back, index < 0 ? UNKNOWN : latest[(int) index], index < 0 ? UNKNOWN : 0);
    }
    lastSeq = through;
  }

  /** The fingerprints of the latest writes that were saved whole, oldest first. */
  long[] latest(int most) {
    long after = Math.max(lastSeq - Math.min(most, kept), faults.isEmpty() ? 0 : faults.lastKey());
    long oldest = lastSeq + 1;
    while (oldest - 1 > after && ring.positions(oldest - 1) != UNKNOWN) {
      oldest--;
    }
    return LongStream.rangeClosed(oldest, lastSeq).map(ring::fingerprint).toArray();
  }

  /** The outcome that the number alone settles, or null if it is the next one. */
  @Nullable Outcome settle(IdempotencyKey.Numbered claim) {
    long seq = claim.seq();
    if (seq == lastSeq + 1) {
      return null;
    }
    if (seq > lastSeq) {
      return refuse(Reason.SKIPPED_NUMBER, seq, "skips a number");
    }
    if (seq < 1 || seq <= lastSeq - kept || ring.positions(seq) == UNKNOWN) {
      return refuse(Reason.NUMBER_TOO_OLD, seq, "is too old to check against what was saved");
    }
    if (ring.fingerprint(seq) != claim.fingerprint()) {
      return refuse(Reason.REUSED_NUMBER, seq, "was already used for other changes");
    }
    long packed = ring.positions(seq);
    int count = (int) (packed & ((1 << COUNT_BITS) - 1));
    return new Outcome.Saved(new Receipt(packed >>> COUNT_BITS, count, faultsOf(seq)));
  }

  private List<Receipt.Fault> faultsOf(long seq) {
    byte[] bytes = faults.get(seq);
    return bytes == null ? List.of() : new Decoder(bytes).list(Receipt.Fault::decode);
  }

  private Outcome refuse(Reason reason, long seq, String problem) {
    String message = "seq " + seq + " " + problem + "; this writer's next is " + (lastSeq + 1);
    return new Outcome.Refused(reason, message, lastSeq + 1);
  }

  /** Records the next write. */
  void add(long fingerprint, Receipt receipt, long nowMillis) {
    ring.put(++lastSeq, fingerprint, receipt.after() << COUNT_BITS | receipt.count());
    dropFaults(lastSeq - kept);
    keepFaults(lastSeq, receipt.faults());
    usedAtMillis = nowMillis;
  }

  private void keepFaults(long seq, List<Receipt.Fault> list) {
    if (!list.isEmpty()) {
      byte[] bytes = new Encoder().list(list, Receipt.Fault::encode).toBytes();
      faults.put(seq, bytes);
      faultBytes += FAULTS_OVERHEAD_BYTES + bytes.length;
    }
  }

  private void dropFaults(long seq) {
    byte[] bytes = faults.remove(seq);
    faultBytes -= bytes == null ? 0 : FAULTS_OVERHEAD_BYTES + bytes.length;
  }

  /** The heap that its faults take, by a count that is the same on every member. */
  long faultBytes() {
    return faultBytes;
  }

  /** Forgets the oldest writes with faults until the rest fit. A retry of one is then refused. */
  void trimFaults(long mostBytes) {
    while (faultBytes > mostBytes) {
      long seq = faults.firstKey();
      ring.put(seq, UNKNOWN, UNKNOWN);
      dropFaults(seq);
    }
  }

  /**
   * The fingerprint of write 1, which outlasts the ring; 0 if that was made before release 0.4.0.
   */
  long first() {
    return first;
  }

  void first(long fingerprint) {
    first = fingerprint;
  }

  long lastSeq() {
    return lastSeq;
  }

  long usedAtMillis() {
    return usedAtMillis;
  }

  /** All but its ring. */
  void write(FieldWriter out) {
    out.uint(1, usedAtMillis).uint(2, lastSeq).fixed(4, first);
    faults.forEach((seq, bytes) -> out.message(3, to -> to.uint(1, seq).bytes(2, bytes)));
  }

  void shareRing(Rope.Builder rope) {
    ring.encode(rope, lastSeq);
  }

  static WriterHistory read(FieldReader in, Decoder rings, int kept) {
    var history = open(kept, in.uint(1), in.uint(2), rings);
    history.first = in.fixed(4);
    in.forEach(
        3, each -> history.keepFaults(each.uint(1), each.view(2).list(Receipt.Fault::decode)));
    return history;
  }

  private static WriterHistory open(int kept, long usedAtMillis, long lastSeq, Decoder ring) {
    Decoder.require(lastSeq >= 0, "negative write number");
    var history = new WriterHistory(kept, usedAtMillis);
    history.lastSeq = lastSeq;
    history.ring.decode(ring, lastSeq);
    return history;
  }

  /** As releases up to 0.3.0 stored it. */
  static WriterHistory decode(Decoder in, int kept) {
    var history = open(kept, in.varint(), in.varint(), in);
    for (int left = in.count(); left > 0; left--) {
      history.keepFaults(in.varint(), in.list(Receipt.Fault::decode));
    }
    return history;
  }
}
