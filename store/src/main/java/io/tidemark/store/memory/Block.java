package io.tidemark.store.memory;

import static io.tidemark.store.memory.Space.MEMORY;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_FLOAT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import io.tidemark.core.codec.Encoder;
import io.tidemark.core.row.RowLayout;
import io.tidemark.store.DivergedException;
import io.tidemark.store.layout.BlockChecksum;
import io.tidemark.store.layout.Buckets;
import io.tidemark.store.layout.Pages;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The layout of everything allocated: four words of header, then a body.
 *
 * <p>The words are the step that made it; for a row's image, the {@link Slot} that it replaced; and
 * the body's length, the shard and a check over those; and for an image or a page, the {@link
 * BlockChecksum} of its body. An image's body is a {@linkplain RowLayout compact row}, and a
 * tombstone's is one with no tags.
 *
 * <p>A row in {@link Buckets} has only a byte of length. Its {@link #inline} image may be given to
 * the methods that read a row.
 */
public final class Block {
  public static final int HEADER_BYTES = 32;

  /** In place of the replaced slot, marks a block that no slot may lead to. */
  public static final long NOT_AN_IMAGE = -1;

  /** Likewise, marks one of a large row's {@link Pages}. */
  public static final long PAGE = -2;

  /**
   * Likewise, mark the entries of a shard's {@link Buckets}, and a block in which some of them lie.
   */
  public static final long BUCKETS = -3;

  public static final long EXTENT = -4;

  /** Likewise, marks a shared file's {@code FileNames}. */
  public static final long NAMES = -5;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  // An access is many calls deep inside the JDK, and the compiler inlines only 15. Past that each
  // load makes real calls, so the hot ones use these handles with no method in between.
  private static final VarHandle LONGS = JAVA_LONG_UNALIGNED.varHandle();
  private static final VarHandle BYTES = JAVA_BYTE.varHandle();

  /** Keeps zeroed memory from passing for a header. */
  private static final int CHECK_SEED = 0x7D3A;

  private Block() {}

  public static void writeHeader(long block, long born, long replaced, int shard, int length) {
    long previous = shifted(replaced, -block);
    long shape = (long) length << 32 | (long) shard << 16;
    MEMORY.set(JAVA_LONG_UNALIGNED, block, born);
    MEMORY.set(JAVA_LONG_UNALIGNED, block + 8, previous);
    MEMORY.set(
        JAVA_LONG_UNALIGNED, block + 16, shape | (fold(born ^ previous ^ shape) ^ CHECK_SEED));
  }

  private static long shifted(long previous, long bytes) {
    return Slot.hasAddress(previous) && !Slot.inline(previous)
        ? Slot.shifted(previous, bytes)
        : previous;
  }

  /** The image of the row in a bucket whose length is at this address. */
  static long inline(long address) {
    return address | Long.MIN_VALUE;
  }

  private static int fold(long bits) {
    int half = (int) (bits ^ bits >>> 32);
    return (half ^ half >>> 16) & 0xFFFF;
  }

  /** Whether the words of a header pass its check. */
  private static boolean intact(long born, long previous, long shape) {
    return fold(born ^ previous ^ shape) == CHECK_SEED && shape >= 0;
  }

  /** Whether there is a header of this shard's at the address, with a body that can be read. */
  public static boolean sound(long block, int shard) {
    return intact(word(block), kind(block), word(block + 16)) && shard(block) == shard;
  }

  /** Whether a slot leads to a sound header that was written for the slot's hash. */
  public static boolean soundImage(long slot, int shard) {
    // Each access takes much of what the compiler will inline into one method, so none is repeated.
    long block = Slot.block(slot);
    long previous = near(block, 8);
    long shape = near(block, 16);
    return intact(near(block, 0), previous, shape)
        && (int) shape >>> 16 == shard
        && Slot.hash(previous ^ slot) == 0
        && !Slot.inline(previous)
        && !Slot.inline(slot);
  }

  public static boolean isImage(long block) {
    return !Slot.inline(kind(block));
  }

  /** Returns the slot's block, or throws unless it is a {@link #soundImage}. */
  public static long image(long slot, int shard) {
    if (!soundImage(slot, shard)) {
      throw damaged(shard);
    }
    return Slot.block(slot);
  }

  public static DivergedException damaged(int shard) {
    return new DivergedException("the memory of shard " + shard + " is damaged; it awaits repair");
  }

  public static long word(long address) {
    return (long) LONGS.get(MEMORY, address);
  }

  /** The word at an offset of under 1 MiB. The masks show the compiler that it is in bounds. */
  public static long near(long address, int offset) {
    return (long) LONGS.get(MEMORY, (address & (Space.BYTES - 1)) + (offset & 0xFFFFF));
  }

  /** Loads the cache lines of a usual row all at once. The caller keeps the result. */
  public static long readLines(long block) {
    // A loop, which is unrolled later: six accesses would use up what the compiler inlines.
    long sum = 0;
    for (int line = 0; line < 6; line++) {
      sum += near(block, 64 * line);
    }
    return sum;
  }

  /** Java has no prefetch instruction. This keeps the loads that stand for one, with no store. */
  public static void keep(long loaded) {
    if (loaded == 0x5DEECE66D1234567L) {
      Thread.onSpinWait();
    }
  }

  public static int u8(long address) {
    return (byte) BYTES.get(MEMORY, address) & 0xFF;
  }

  /** The length of a key or a name, which takes at most two bytes. */
  public static int shortLength(long address) {
    int first = u8(address);
    return first < 0x80 ? first : (first & 0x7F) | u8(address + 1) << 7;
  }

  /** The end of the key or name whose length is at this address. */
  public static long skipShort(long address) {
    int length = shortLength(address);
    return address + RowLayout.prefixBytes(length) + length;
  }

  /** A copy of an image's key. */
  public static byte[] key(long image) {
    var key = new byte[shortLength(body(image))];
    read(tags(image) - key.length, key, 0, key.length);
    return key;
  }

  /** Where an image's tags start. */
  public static long tags(long image) {
    return skipShort(body(image));
  }

  public static long end(long block) {
    return body(block) + length(block);
  }

  /** The step that made it. For an inline image that is unknown, and later than any step. */
  public static long born(long block) {
    return block < 0 ? Long.MAX_VALUE - 1 : (long) LONGS.get(MEMORY, block);
  }

  /** The slot that an image replaced. It has no address if the index had none for the key. */
  public static long previous(long block) {
    return shifted(kind(block), block);
  }

  /** What a block is, unless it {@link #isImage}. */
  public static long kind(long block) {
    return word(block + 8);
  }

  public static int shard(long block) {
    return (int) word(block + 16) >>> 16;
  }

  public static int length(long block) {
    return block < 0
        ? u8(block & Long.MAX_VALUE)
        : (int) ((long) LONGS.get(MEMORY, block + 16) >>> 32);
  }

  public static long body(long block) {
    return block < 0 ? (block & Long.MAX_VALUE) + 1 : block + HEADER_BYTES;
  }

  /** Whether a sound image is of this key's row. */
  public static boolean isImageOf(long block, byte[] key, int offset, int length) {
    long at = body(block);
    return shortLength(at) == length
        && equal(at + RowLayout.prefixBytes(length), key, offset, length);
  }

  /**
   * What writing a body of this size takes from a budget of rows: a large one counts as several.
   */
  public static int cost(int bytes) {
    return 1 + bytes / 2048;
  }

  /**
   * Compares a word at a time, with words that overlap in place of a tail. Most keys and names need
   * no loop, which the compiler would wrap in more instructions than the comparison has.
   */
  public static boolean equal(long address, byte[] bytes, int offset, int length) {
    if (length < Long.BYTES || length > 3 * Long.BYTES) {
      return equalInLoop(address, bytes, offset, length);
    }
    // The mask changes nothing, but shows the compiler that the words are in bounds.
    int last = (length - Long.BYTES) & 31;
    for (int word = 0; word < 3; word++) {
      if (difference(address, bytes, offset, (word * last) >>> 1) != 0) {
        return false;
      }
    }
    return true;
  }

  private static long difference(long address, byte[] bytes, int offset, int at) {
    return (long) LONGS.get(MEMORY, address + at) ^ (long) WORDS.get(bytes, offset + at);
  }

  private static boolean equalInLoop(long address, byte[] bytes, int offset, int length) {
    int i = 0;
    for (; i + Long.BYTES <= length; i += Long.BYTES) {
      if (difference(address, bytes, offset, i) != 0) {
        return false;
      }
    }
    for (; i < length; i++) {
      if (MEMORY.get(JAVA_BYTE, address + i) != bytes[offset + i]) {
        return false;
      }
    }
    return true;
  }

  public static void read(long address, byte[] into, int offset, int length) {
    MemorySegment.copy(MEMORY, JAVA_BYTE, address, into, offset, length);
  }

  public static void read(long address, float[] into, int count) {
    MemorySegment.copy(MEMORY, JAVA_FLOAT_UNALIGNED, address, into, 0, count);
  }

  public static void write(long address, byte[] from, int offset, int length) {
    MemorySegment.copy(from, offset, MEMORY, JAVA_BYTE, address, length);
  }

  public static Encoder appendTo(Encoder out, long from, long end) {
    int length = (int) (end - from);
    read(from, out.reserve(length), out.length(), length);
    return out.length(out.length() + length);
  }
}
