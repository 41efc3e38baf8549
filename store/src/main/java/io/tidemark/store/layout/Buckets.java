package io.tidemark.store.layout;

import static io.tidemark.store.memory.Space.MEMORY;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import io.tidemark.core.Shards;
import io.tidemark.store.DivergedException;
import io.tidemark.store.memory.Block;
import io.tidemark.store.memory.Slot;
import io.tidemark.store.memory.Space;
import java.lang.invoke.VarHandle;
import java.util.function.LongConsumer;

/**
 * A shard's small rows, end to end in buckets by hash, with no header or slot each. They never
 * change: a row here counts only if the shard's {@link Index} has no image of it for the reader's
 * step. {@code Repacking} replaces them.
 *
 * <p>Like an index, they are named by one word: their number, and the address of a block with an
 * entry for each. An entry has the bucket's distance from that block, and its size. A bucket is a
 * checksum, and then {@linkplain io.tidemark.core.row.RowLayout compact rows}, each behind a byte
 * of length. Buckets lie in blocks called <em>extents</em>.
 */
public final class Buckets {
  public static final long NONE = 0;

  /** A compact row is small up to this size. */
  public static final int MAX_ROW_BYTES = 96;

  private static final int DISTANCE_BITS = 42;

  private static final VarHandle ENTRIES = JAVA_LONG.varHandle();

  private Buckets() {}

  public static int count(long buckets) {
    return Slot.hash(buckets);
  }

  /** Whether buckets can stand for the image in a slot of an index. */
  public static boolean take(long slot) {
    return Slot.tombstone(slot)
        || (Slot.kind(slot) == Slot.ROW && Block.length(Slot.block(slot)) <= MAX_ROW_BYTES);
  }

  public static int numberOf(long keyHash, int count) {
    return Index.home(Slot.ofHash(keyHash), count);
  }

  /** Entries are stored scrambled, so that no flipped bit leads to an older copy of the bucket. */
  public static long entry(long buckets, int number) {
    return (long) ENTRIES.getAcquire(MEMORY, entryAddress(buckets, number)) * BlockChecksum.INVERSE;
  }

  public static void setEntry(long buckets, int number, long address, int bytes) {
    long distance = (address - Slot.block(buckets)) & (Slot.ADDRESS_LIMIT - 1);
    ENTRIES.setRelease(
        MEMORY,
        entryAddress(buckets, number),
        ((long) bytes << DISTANCE_BITS | distance) * BlockChecksum.MULTIPLIER);
  }

  private static long entryAddress(long buckets, int number) {
    return Block.body(Slot.block(buckets)) + (long) Long.BYTES * number;
  }

  public static long address(long buckets, long entry) {
    return (Slot.block(buckets) + entry) & (Space.BYTES - 1);
  }

  /** Where the key's bucket starts, or 0 if there are none. */
  public static long startOf(long buckets, long keyHash) {
    return buckets == NONE
        ? 0
        : address(buckets, entry(buckets, numberOf(keyHash, count(buckets))));
  }

  public static int bytes(long entry) {
    return (int) (entry >>> DISTANCE_BITS);
  }

  /**
   * What the first word of a bucket must be whose rows have this sum. No other bucket can pass for
   * it.
   */
  public static long checksum(int count, int shard, int number, long sum) {
    long place = ((long) count << Slot.HASH_BITS | number) << 16 | shard;
    return BlockChecksum.mix(sum, place);
  }

  /** Gives a bucket that has been filled its checksum. */
  public static void seal(long buckets, int shard, int number) {
    long entry = entry(buckets, number);
    long start = address(buckets, entry);
    MEMORY.set(
        JAVA_LONG_UNALIGNED,
        start,
        checksum(
            count(buckets),
            shard,
            number,
            BlockChecksum.sum(start + Long.BYTES, start + bytes(entry))));
  }

  /** Returns where a bucket's rows start, or throws {@link DivergedException}. */
  private static long open(long buckets, int shard, int number, long start, long sum) {
    if (Block.near(start, 0) != checksum(count(buckets), shard, number, sum)) {
      throw Block.damaged(shard);
    }
    return start + Long.BYTES;
  }

  /**
   * The key's inline slot, or 0.
   *
   * @throws DivergedException if its bucket is damaged
   */
  public static long find(long buckets, long keyHash, byte[] key, int offset, int length) {
    if (buckets == NONE) {
      return 0;
    }
    int number = numberOf(keyHash, count(buckets));
    long found = findIn(buckets, Shards.of(keyHash), number, key, offset, length);
    return found == 0 ? 0 : Slot.ofInline(found);
  }

  /** Where in this bucket the length of the key's row is, or 0. Throws as {@link #find} does. */
  public static long findIn(
      long buckets, int shard, int number, byte[] key, int offset, int length) {
    long entry = entry(buckets, number);
    long start = address(buckets, entry);
    long end = start + bytes(entry);
    Block.keep(Block.readLines(start));
    // Summed here, as one more call would put the loads past the depth that the compiler inlines.
    long sum = BlockChecksum.sum(start + Long.BYTES, end);
    for (long at = open(buckets, shard, number, start, sum); at < end; ) {
      int lengths = (int) Block.near(at, 0);
      if ((lengths >>> Byte.SIZE & 0xFF) == length && Block.equal(at + 2, key, offset, length)) {
        return at;
      }
      at += 1 + (lengths & 0xFF);
    }
    return 0;
  }

  /**
   * Visits the inline slot of every row, also of those that the index has an image for.
   *
   * @throws DivergedException at a damaged bucket
   */
  public static void forEach(long buckets, int shard, LongConsumer visitor) {
    for (int number = 0; number < count(buckets); number++) {
      long entry = entry(buckets, number);
      long start = address(buckets, entry);
      long end = start + bytes(entry);
      long sum = BlockChecksum.sum(start + Long.BYTES, end);
      for (long at = open(buckets, shard, number, start, sum); at < end; at += 1 + Block.u8(at)) {
        visitor.accept(Slot.ofInline(at));
      }
    }
  }
}
