package io.tidemark.publish.rows;

import io.tidemark.publish.log.Log;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.LongPredicate;

/** One bit for each of some keys, by its hash. It rules nearly all other keys out. */
public final class KeyFilter {
  private static final int BITS_PER_KEY = 64;

  /** A few keys would otherwise let a 64th of all others through. */
  private static final int MIN_BITS = 1 << 17;

  private static final int MAX_BITS = 1 << 28;

  /** More keys than this have changes in nearly every batch. */
  private static final int MOST_LISTED = 1 << 16;

  private final int size;
  private final BitSet bits;

  /** The low half of each hash, while they are few. */
  private int[] halves = {};

  private long added;

  public KeyFilter(long expectedKeys) {
    size = Integer.highestOneBit(Math.clamp(expectedKeys * BITS_PER_KEY, MIN_BITS, MAX_BITS));
    bits = new BitSet(size);
  }

  public void add(long keyHash) {
    bits.set((int) keyHash & (size - 1));
    if (added < MOST_LISTED) {
      halves = added < halves.length ? halves : Arrays.copyOf(halves, 2 * halves.length + 16);
      halves[(int) added] = (int) keyHash;
    }
    added++;
  }

  /** Once all keys are added. If they are few, a {@link Log} reads only their batches for it. */
  public LongPredicate predicate() {
    if (added > MOST_LISTED) {
      return this::mayContain;
    }
    return new ListedKeys(
        this, Arrays.stream(halves, 0, (int) added).sorted().toArray(), _ -> true);
  }

  public boolean mayContain(long keyHash) {
    return bits.get((int) keyHash & (size - 1));
  }

  public boolean isEmpty() {
    return bits.isEmpty();
  }
}
