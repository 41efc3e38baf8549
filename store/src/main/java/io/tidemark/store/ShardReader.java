package io.tidemark.store;

import io.tidemark.core.Digest;
import io.tidemark.core.Encoder;
import io.tidemark.core.HeldRow;
import io.tidemark.core.MalformedException;
import io.tidemark.core.RowChunk;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Reads a whole shard out of memory and checks it on the way: for scans, and for the scrub. */
final class ShardReader {
  /** The images of this many slots are read ahead together. */
  private static final int GROUP = 32;

  private final ImageReader reader;
  private final Encoder row = new Encoder(0);

  @SuppressWarnings("UnusedVariable")
  private long prefetched;

  ShardReader(Dictionary dictionary) {
    reader = new ImageReader(dictionary);
  }

  /**
   * Whether every row is where a lookup would find it, and the rows hash to the expected digest.
   *
   * @param inUse whether a block is allocated, for a caller that can tell
   * @param out gains the rows as a chunk's entries
   */
  boolean read(int shard, long index, Digest expected, LongPredicate inUse, @Nullable Encoder out) {
    return check(
        shard,
        index,
        expected,
        inUse,
        image -> out == null ? reader.totals(image).digest() : copy(image, out));
  }

  /** As {@link #read}, without spelling the rows out. */
  boolean hold(int shard, long index, Digest expected, List<HeldRow> rows) {
    return check(
        shard,
        index,
        expected,
        _ -> true,
        image -> {
          rows.add(reader.hold(image));
          return rows.getLast().digest();
        });
  }

  private boolean check(
      int shard, long index, Digest expected, LongPredicate inUse, LongFunction<Digest> hashes) {
    try {
      return sum(shard, index, expected, inUse, hashes);
    } catch (MalformedException e) {
      return false;
    }
  }

  private boolean sum(
      int shard, long index, Digest expected, LongPredicate inUse, LongFunction<Digest> hashes) {
    Digest sum = Digest.ZERO;
    for (int i = 0; i < Index.capacity(index); i++) {
      if (i % GROUP == 0) {
        prefetched += Prefetch.images(index, i, Math.min(i + GROUP, Index.capacity(index)));
      }
      long slot = Index.get(index, i);
      if (slot == 0) {
        continue;
      }
      long block = Slot.address(slot);
      if (!Block.soundImage(slot, shard)
          || !inUse.test(block)
          || !Seal.holdsFor(slot)
          || Index.positionOf(index, slot, block) != i) {
        return false;
      }
      if (!Slot.tombstone(slot)) {
        sum = sum.plus(hashes.apply(block));
      }
    }
    return sum.equals(expected);
  }

  /** Hashes the very bytes that it hands out. */
  private Digest copy(long image, Encoder out) {
    reader.readRow(image, row.length(0), null);
    RowChunk.addRow(out, row.array(), 0, row.length());
    return Digest.ofRow(row.array(), 0, row.length());
  }
}
