package io.tidemark.origin.ledger;

import io.tidemark.core.Change;
import io.tidemark.core.Shards;
import io.tidemark.core.Write;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The erasures of the last seconds, by which the ledger tells whether one has overtaken a write
 * since that was screened. It holds 32 bits of each key's hash, so it may err, but only towards
 * another screening.
 */
public final class RecentErasures {
  /** The write's origin is to screen it again. */
  public static final Outcome.Refused OVERTOOK =
      new Outcome.Refused(
          Outcome.Reason.BUSY,
          "keys were erased while this write was on its way; send the same write again");

  /** Well over the time for which an origin waits for a write's outcome. */
  static final Duration KEPT = Duration.ofSeconds(10);

  /** Bounds the memory, in hashes. Each write counts with {@link #OVERHEAD} more. */
  static final int CAP = 1 << 18;

  private static final int OVERHEAD = 16;

  /** One write's. */
  private record Erased(long through, long atMillis, int[] hashes) {
    void write(FieldWriter out) {
      var bytes = new Encoder(Integer.BYTES * hashes.length);
      Arrays.stream(hashes).forEach(bytes::i32);
      out.uint(1, through).uint(2, atMillis).bytes(3, bytes.toBytes());
    }

    static Erased read(FieldReader in) {
      Decoder bytes = in.view(3);
      var hashes = new int[bytes.remaining() / Integer.BYTES];
      Arrays.setAll(hashes, _ -> bytes.i32());
      return new Erased(in.uint(1), in.uint(2), hashes);
    }
  }

  private final Deque<Erased> writes = new ArrayDeque<>();
  private int weight;

  /** While there are any, every erasure after this position is among them. */
  private long after;

  /**
   * Takes a write that is saved, up to a position.
   *
   * @param lastErasure the end of the latest earlier batch that has one
   */
  void saved(Write write, long through, long nowMillis, long lastErasure) {
    if (Write.anyErasure(List.of(write))) {
      after = writes.isEmpty() ? lastErasure : after;
      add(new Erased(through, nowMillis, hashes(write, RecentErasures::erases).toArray()));
      while (weight > CAP && writes.size() > 1) {
        forgetFirst();
      }
    }
  }

  void expire(long nowMillis) {
    while (!writes.isEmpty() && nowMillis - writes.getFirst().atMillis > KEPT.toMillis()) {
      forgetFirst();
    }
  }

  /**
   * Whether an erasure that a write was not screened against may bear on it. Any may bear on the
   * copy of a record that it sets aside, in which only the key itself can be looked for.
   *
   * @param lastErasure as for {@link #saved}
   */
  boolean mayHaveOvertaken(Proposal.Save save, long lastErasure) {
    long screened = save.screenedThrough();
    if (screened >= (writes.isEmpty() ? lastErasure : writes.getLast().through)) {
      return false;
    } else if (save.mayQuote()) {
      return true;
    }
    int[] own =
        save.parts().stream()
            .flatMapToInt(part -> hashes(part, change -> change.op().bringsData()))
            .sorted()
            .toArray();
    return own.length > 0
        && (writes.isEmpty()
            || screened < after
            || writes.reversed().stream()
                .takeWhile(erased -> erased.through > screened)
                .flatMapToInt(erased -> Arrays.stream(erased.hashes))
                .anyMatch(hash -> Arrays.binarySearch(own, hash) >= 0));
  }

  private static boolean erases(Change change) {
    return change.op() == Change.Op.ERASE;
  }

  private static IntStream hashes(Write write, Predicate<Change> counts) {
    return write.changes().stream()
        .filter(counts)
        .map(Change::key)
        .mapToInt(key -> (int) Shards.hash(key, 0, key.length));
  }

  private void add(Erased erased) {
    writes.add(erased);
    weight += OVERHEAD + erased.hashes.length;
  }

  private void forgetFirst() {
    Erased first = writes.removeFirst();
    weight -= OVERHEAD + first.hashes.length;
    after = first.through;
  }

  boolean isEmpty() {
    return writes.isEmpty();
  }

  void write(FieldWriter out) {
    out.uint(1, after).messages(2, writes, Erased::write);
  }

  static RecentErasures read(FieldReader in) {
    var recent = new RecentErasures();
    recent.after = in.uint(1);
    in.forEach(2, each -> recent.add(Erased.read(each)));
    return recent;
  }
}
