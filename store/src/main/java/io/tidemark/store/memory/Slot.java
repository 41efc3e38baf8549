package io.tidemark.store.memory;

import io.tidemark.store.layout.Buckets;

/**
 * Where a row is. In an index, that is 23 bits of the key's hash, two of kind, and the address of
 * the row's newest image. Zero is an empty slot.
 *
 * <p>A row in {@link Buckets} has an <em>inline</em> slot, which no index holds. It has no hash,
 * and the lowest bits of its address stand in that place.
 */
public final class Slot {
  public static final int HASH_BITS = 23;
  public static final int HASH_SHIFT = Long.SIZE - HASH_BITS;

  private static final int ADDRESS_BITS = 39;
  private static final int ALIGNMENT_BITS = 3;
  private static final long ADDRESS_FIELD = (1L << ADDRESS_BITS) - 1;
  public static final long ADDRESS_LIMIT = 1L << (ADDRESS_BITS + ALIGNMENT_BITS);

  public static final long ROW = 0;
  public static final long TOMBSTONE = 1L << ADDRESS_BITS;
  public static final long PAGED = 2L << ADDRESS_BITS;
  private static final long INLINE = 3L << ADDRESS_BITS;

  /** Keeps even a rotted address inside the space, which lets the compiler drop bounds checks. */
  private static final long ADDRESS_MASK = (Space.BYTES - 1) >>> ALIGNMENT_BITS;

  private Slot() {}

  /** A word with a key's hash and no image. */
  public static long ofHash(long keyHash) {
    return keyHash << HASH_SHIFT;
  }

  /** The same hash and kind, with another address. */
  public static long withAddress(long slot, long address) {
    return (slot & ~ADDRESS_FIELD) | address >>> ALIGNMENT_BITS;
  }

  /** The slot of the row in a bucket whose length is at this address. */
  public static long ofInline(long address) {
    return withAddress(ofHash(address & 7) | INLINE, address);
  }

  /**
   * Moves the address by a distance. A block holds addresses as distances from itself, so that each
   * process may map it anywhere.
   */
  public static long shifted(long slot, long bytes) {
    return (slot & ~ADDRESS_FIELD) | ((slot + (bytes >> ALIGNMENT_BITS)) & ADDRESS_FIELD);
  }

  public static boolean hasAddress(long slot) {
    return (slot & ADDRESS_FIELD) != 0;
  }

  public static int hash(long slot) {
    return (int) (slot >>> HASH_SHIFT);
  }

  /** The block that a slot of an index points at. */
  public static long block(long slot) {
    return (slot & ADDRESS_MASK) << ALIGNMENT_BITS;
  }

  /** The row's image, as {@link Block} takes it. */
  public static long address(long slot) {
    return inline(slot) ? Block.inline(block(slot) | (hash(slot) & 7)) : block(slot);
  }

  public static long kind(long slot) {
    return slot & INLINE;
  }

  public static boolean inline(long slot) {
    return kind(slot) == INLINE;
  }

  /** The slot if an index has it, and otherwise 0. */
  public static long indexed(long slot) {
    return inline(slot) ? 0 : slot;
  }

  public static boolean tombstone(long slot) {
    return kind(slot) == TOMBSTONE;
  }

  /** Whether the word points at a row that exists. */
  public static boolean live(long slot) {
    return hasAddress(slot) && !tombstone(slot);
  }
}
