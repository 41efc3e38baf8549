package io.tidemark.publish.build;

import java.util.BitSet;

/** One bit for each of some keys, by its hash. It rules nearly all other keys out. */
public final class KeyFilter {
  private static final int BITS_PER_KEY = 64;

  /** A few keys would otherwise let a 64th of all others through. */
  private static final int MIN_BITS = 1 << 17;

  private static final int MAX_BITS = 1 << 28;

  private final int size;
  private final BitSet bits;

  public KeyFilter(long expectedKeys) {
    size = Integer.highestOneBit(Math.clamp(expectedKeys * BITS_PER_KEY, MIN_BITS, MAX_BITS));
    bits = new BitSet(size);
  }

  public void add(long keyHash) {
    bits.set((int) keyHash & (size - 1));
  }

  public boolean mayContain(long keyHash) {
    return bits.get((int) keyHash & (size - 1));
  }

  boolean isEmpty() {
    return bits.isEmpty();
  }
}
