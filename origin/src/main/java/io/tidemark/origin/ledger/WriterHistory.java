package io.tidemark.origin.ledger;

import io.tidemark.api.write.Receipt;
import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
import io.tidemark.core.Rope;
import io.tidemark.origin.ledger.Outcome.Reason;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One writer's latest writes, at 16 bytes each: ten thousand writers keep ten million. A snapshot
 * shares them until the writer's next write, so the heap holds them twice at most.
 */
final class WriterHistory {
  private static final int COUNT_BITS = 17;
  private static final int WRITE_BYTES = 2 * Long.BYTES;

  /** In place of positions: a write to a former log, whose fingerprint did not come along. */
  private static final long UNKNOWN = -1;

  private final int kept;
  private final TreeMap<Long, List<Receipt.Fault>> faults = new TreeMap<>();

  /** A fingerprint and the packed positions for each write, by its number modulo {@code kept}. */
  private ByteBuffer ring = ByteBuffer.allocate(0);

  /** Whether a snapshot has the ring, which then must not change. */
  private boolean shared;

  private long lastSeq;
  private long usedAtMillis;

  WriterHistory(int kept, long nowMillis) {
    this.kept = kept;
    this.usedAtMillis = nowMillis;
  }

  /**
   * A writer of a former log. Its writes are part of the table at position 0, so a retry of one is
   * answered as a write of no changes there.
   */
  static WriterHistory seeded(int kept, long lastSeq, long[] latest, long nowMillis) {
    var history = new WriterHistory(kept, nowMillis);
    history.lastSeq = lastSeq;
    int slots = (int) Math.min(lastSeq, kept);
    history.ring = ByteBuffer.allocate(history.usedBytes());
    Arrays.fill(history.ring.array(), (byte) UNKNOWN);
    for (int back = 0; back < Math.min(slots, latest.length); back++) {
      int slot = history.slot(lastSeq - back);
      history.ring.putLong(slot, latest[latest.length - 1 - back]).putLong(slot + Long.BYTES, 0);
    }
    return history;
  }

  /** The fingerprints of the latest writes that were saved whole, oldest first. */
  long[] latest(int most) {
    long after = Math.max(lastSeq - Math.min(most, kept), faults.isEmpty() ? 0 : faults.lastKey());
    return LongStream.rangeClosed(after + 1, lastSeq)
        .filter(seq -> positions(seq) != UNKNOWN)
        .map(seq -> ring.getLong(slot(seq)))
        .toArray();
  }

  /** The outcome that the number alone settles, or null if it is the next one. */
  @Nullable Outcome settle(Claim.Numbered claim) {
    long seq = claim.seq();
    if (seq == lastSeq + 1) {
      return null;
    }
    if (seq > lastSeq) {
      return refuse(Reason.SKIPPED_NUMBER, seq, "skips a number");
    }
    if (seq < 1 || seq <= lastSeq - kept || positions(seq) == UNKNOWN) {
      return refuse(Reason.NUMBER_TOO_OLD, seq, "is too old to check against what was saved");
    }
    if (ring.getLong(slot(seq)) != claim.fingerprint()) {
      return refuse(Reason.REUSED_NUMBER, seq, "was already used for other changes");
    }
    long packed = positions(seq);
    int count = (int) (packed & ((1 << COUNT_BITS) - 1));
    return new Outcome.Saved(
        new Receipt(packed >>> COUNT_BITS, count, faults.getOrDefault(seq, List.of())));
  }

  private Outcome refuse(Reason reason, long seq, String problem) {
    String message = "seq " + seq + " " + problem + "; this writer's next is " + (lastSeq + 1);
    return new Outcome.Refused(reason, message, lastSeq + 1);
  }

  /** Records the next write. */
  void add(long fingerprint, Receipt receipt, long nowMillis) {
    int slot = slot(++lastSeq);
    if (shared || slot == ring.capacity()) {
      int bytes = Math.min(2 * usedBytes(), WRITE_BYTES * kept);
      ring = ByteBuffer.wrap(Arrays.copyOf(ring.array(), bytes));
      shared = false;
    }
    ring.putLong(slot, fingerprint);
    ring.putLong(slot + Long.BYTES, receipt.after() << COUNT_BITS | receipt.count());
    faults.remove(lastSeq - kept);
    if (!receipt.faults().isEmpty()) {
      faults.put(lastSeq, receipt.faults());
    }
    usedAtMillis = nowMillis;
  }

  private int slot(long seq) {
    return WRITE_BYTES * (int) ((seq - 1) % kept);
  }

  private long positions(long seq) {
    return ring.getLong(slot(seq) + Long.BYTES);
  }

  private int usedBytes() {
    return WRITE_BYTES * (int) Math.min(lastSeq, kept);
  }

  long lastSeq() {
    return lastSeq;
  }

  long usedAtMillis() {
    return usedAtMillis;
  }

  void encode(Rope.Builder rope) {
    Encoder out = rope.encoder().varint(usedAtMillis).varint(lastSeq);
    rope.share(ring.array(), usedBytes());
    shared = true;
    out.list(
        faults.entrySet(),
        (entry, to) -> to.varint(entry.getKey()).list(entry.getValue(), Receipt.Fault::encode));
  }

  static WriterHistory decode(Decoder in, int kept) {
    var history = new WriterHistory(kept, in.varint());
    history.lastSeq = in.varint();
    Decoder.require(history.lastSeq >= 0, "negative write number");
    history.ring = ByteBuffer.wrap(in.raw(history.usedBytes()));
    for (int left = in.count(); left > 0; left--) {
      history.faults.put(in.varint(), in.list(Receipt.Fault::decode));
    }
    return history;
  }
}
