package io.tidemark.store;

import java.util.BitSet;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Copies the rows of a snapshot's chunk that need {@linkplain ShardPlan#ownRows blocks of their
 * own}. A {@link Filling} then places the few others.
 */
final class SnapshotCopying extends Copying {
  /** The others are placed all at once, so they may cost only this part of the whole. */
  private static final int OTHERS_SHARE = 8;

  /** Allocating takes about this part of the time of placing a row. */
  private static final int ROWS_A_PLACING = 4;

  private final PreparedChunk chunk;
  private final IntPredicate wanted;
  private int number;

  /** The next entry to allocate for, if the shard at hand has its index. */
  private int next = -1;

  private SnapshotCopying(Engine engine, PreparedChunk chunk, IntPredicate wanted) {
    super(engine);
    this.chunk = chunk;
    this.wanted = wanted;
    number = chunk.firstShard;
  }

  /** Null unless the chunk has been planned, and nearly all its rows only need copying. */
  static @Nullable SnapshotCopying of(
      Engine engine, PreparedChunk chunk, Shard[] served, IntPredicate wanted) {
    long own = 0;
    long others = 0;
    for (int number = chunk.firstShard; number < chunk.endShard; number++) {
      PreparedChunk.Part part = chunk.part(number);
      ShardPlan plan = part.plan;
      if (!wanted.test(number)) {
        continue;
      } else if (plan == null || plan.match != null || !plan.holdsFor(served[number])) {
        return null;
      }
      own += plan.ownRows.cardinality();
      others += part.entries.size() - plan.ownRows.cardinality() - plan.inBuckets.cardinality();
    }
    return own > OTHERS_SHARE * others ? new SnapshotCopying(engine, chunk, wanted) : null;
  }

  /**
   * Takes memory for as long as placing so many rows would take, and says whether more is needed.
   * If it throws, it must be {@linkplain #discard discarded}.
   */
  boolean reserve(int budget) {
    long left = (long) ROWS_A_PLACING * budget;
    for (; number < chunk.endShard; number++, next = -1) {
      if (!wanted.test(number)) {
        continue;
      }
      EntryList entries = chunk.part(number).entries;
      ShardPlan plan = Objects.requireNonNull(chunk.part(number).plan);
      if (next < 0) {
        reserve(number, entries.size(), entries.size() - plan.inBuckets.cardinality());
        next = 0;
      }
      long[] blocks = shards.getLast().blocks();
      for (int row; (row = plan.ownRows.nextSetBit(next)) >= 0; next = row + 1) {
        if (left-- <= 0) {
          return true;
        }
        blocks[row] = allocate(plan.rowLengths[row]);
      }
    }
    return false;
  }

  @Override
  void copy(Reserved shard, int row) {
    PreparedChunk.Entry entry = chunk.part(shard.number()).entries.get(row);
    byte[] rows = chunk.rows.array();
    write(shard, row, entry.keyHash(), rows, entry.rowOffset(), entry.rowLength(), entry.sum());
  }

  @Override
  boolean isOf(Prepared other) {
    return chunk.equals(other);
  }

  @Override
  void link(Shard[] served, Shard[] staged, BitSet replaced) {
    copy();
    var rest = new Filling(engine, served, staged, replaced, chunk, wanted, false, null);
    rest.takeOver(shards);
    while (rest.advance(Integer.MAX_VALUE)) {}
  }
}
