package io.tidemark.origin.ledger;

import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * What one table's ledger takes of the heap for its senders, or may take. Tables apply their
 * entries at their own pace, so only the leader can bound their total. It states the room in each
 * entry.
 *
 * @param overfull whether restores and standbys, too, must keep to a table's {@link #OWN} room
 */
public record LedgerRoom(
    long faultBytes, long sources, long setAsideBytes, long namedWriters, boolean overfull) {
  /** More count for nothing in the total, as it took an operator to allow them. */
  private static final int COUNTED_WRITERS = 10_000;

  public static final LedgerRoom NONE = new LedgerRoom(0, 0, 0, 0);
  public static final LedgerRoom MOST =
      new LedgerRoom(Writers.FAULT_BYTES, Sources.CAP, SetAside.MAX_BYTES, Integer.MAX_VALUE);

  /** For all tables together. */
  public static final LedgerRoom ALL = new LedgerRoom(64 << 20, 100_000, 64 << 20, 100_000);

  /** What a table has whatever the others have taken. */
  public static final LedgerRoom OWN = new LedgerRoom(512 << 10, 1000, 256 << 10, 1000);

  /**
   * The sources, and the named writers, that restores and standbys can bring all tables to. It is
   * more than {@link #ALL} and every table's own room, so a cluster's tables fit in any order.
   */
  static final int ALL_COPIED = 300_000;

  public LedgerRoom(long faultBytes, long sources, long setAsideBytes, long namedWriters) {
    this(faultBytes, sources, setAsideBytes, namedWriters, false);
  }

  /** Each table's room, while the tables take this much. */
  public static LedgerRoom beside(List<LedgerRoom> taken) {
    long writers =
        taken.stream().mapToLong(room -> Math.min(room.namedWriters, COUNTED_WRITERS)).sum();
    return new LedgerRoom(
        limit(taken, LedgerRoom::faultBytes),
        limit(taken, LedgerRoom::sources),
        limit(taken, LedgerRoom::setAsideBytes),
        writers < ALL.namedWriters ? MOST.namedWriters : OWN.namedWriters,
        Math.max(writers, taken.stream().mapToLong(LedgerRoom::sources).sum()) >= ALL_COPIED);
  }

  private static long limit(List<LedgerRoom> taken, ToLongFunction<LedgerRoom> kind) {
    return kind.applyAsLong(
        taken.stream().mapToLong(kind).sum() < kind.applyAsLong(ALL) ? MOST : OWN);
  }

  void write(FieldWriter out) {
    out.uint(1, faultBytes).uint(2, sources).uint(3, setAsideBytes).uint(4, namedWriters);
    out.bool(5, overfull);
  }

  static LedgerRoom read(FieldReader in) {
    return new LedgerRoom(
        in.uint(1),
        in.uint(2),
        in.uint(3),
        in.uint(4) == 0 ? MOST.namedWriters : in.uint(4),
        in.bool(5));
  }
}
