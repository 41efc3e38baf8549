package io.tidemark.store;

/**
 * One word of an index: 24 bits of the key's hash, a tombstone bit, and the address of the row's
 * newest image. Zero is an empty slot.
 */
final class Slot {
  static final int HASH_BITS = 24;
  private static final int ADDRESS_BITS = 39;
  private static final int ALIGNMENT_BITS = 3;
  static final long ADDRESS_LIMIT = 1L << (ADDRESS_BITS + ALIGNMENT_BITS);

  private static final long TOMBSTONE = 1L << ADDRESS_BITS;

  /** Keeps even a rotted address inside the space, which lets the compiler drop bounds checks. */
  private static final long ADDRESS_MASK = (Space.BYTES - 1) >>> ALIGNMENT_BITS;

  private Slot() {}

  /** A word with a key's hash and no image. */
  static long ofHash(long keyHash) {
    return keyHash << (Long.SIZE - HASH_BITS);
  }

  static long withImage(long slot, long address, boolean tombstone) {
    return (slot & -(TOMBSTONE << 1)) | (tombstone ? TOMBSTONE : 0) | address >>> ALIGNMENT_BITS;
  }

  static int hash(long slot) {
    return (int) (slot >>> (Long.SIZE - HASH_BITS));
  }

  static long address(long slot) {
    return (slot & ADDRESS_MASK) << ALIGNMENT_BITS;
  }

  static boolean tombstone(long slot) {
    return (slot & TOMBSTONE) != 0;
  }

  /** Whether the word points at a row that exists. */
  static boolean live(long slot) {
    return address(slot) != 0 && !tombstone(slot);
  }
}
