package io.tidemark.publish.rows;

import java.util.Arrays;
import java.util.function.LongPredicate;

/**
 * A test of keys' hashes that passes only a few, which it knows by their low halves. So a {@code
 * KeyIndex} can find their changes. Safe on any thread.
 */
public final class ListedKeys implements LongPredicate {
  private final KeyFilter filter;
  private final int[] sortedHalves;
  private final LongPredicate also;

  ListedKeys(KeyFilter filter, int[] sortedHalves, LongPredicate also) {
    this.filter = filter;
    this.sortedHalves = sortedHalves;
    this.also = also;
  }

  public boolean hasHalf(int half) {
    return filter.mayContain(half) && Arrays.binarySearch(sortedHalves, half) >= 0;
  }

  @Override
  public boolean test(long hash) {
    return hasHalf((int) hash) && also.test(hash);
  }

  @Override
  public LongPredicate and(LongPredicate other) {
    return new ListedKeys(filter, sortedHalves, also.and(other));
  }
}
