package io.tidemark.store.layout;

import static io.tidemark.store.memory.Space.MEMORY;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import io.tidemark.core.row.RowLayout;
import io.tidemark.store.memory.Block;
import io.tidemark.store.memory.Slot;

/**
 * The last word of an image's or a page's header: a checksum of its body and of its {@linkplain
 * Slot#kind kind}. Whoever reads a row checks it first, so rot is neither served nor copied into
 * the next image. A list of pages changes in place, and has checks of its own.
 *
 * <p>The block's header must be sound.
 */
public final class BlockChecksum {
  /** Odd, so that multiplying by it loses nothing. */
  public static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** Undoes {@link #MULTIPLIER}. */
  public static final long INVERSE = 0xF1DE83E19937733DL;

  private static final int OFFSET = Block.HEADER_BYTES - Long.BYTES;
  private static final int STRIPE_BYTES = 4 * Long.BYTES;

  private BlockChecksum() {}

  public static void write(long block, long kind) {
    MEMORY.set(JAVA_LONG_UNALIGNED, block + OFFSET, of(block, kind));
  }

  /** The same, given the {@link #sumOf} its body. */
  public static void write(long block, long kind, long sum) {
    MEMORY.set(JAVA_LONG_UNALIGNED, block + OFFSET, sum ^ kind);
  }

  public static boolean holds(long block, long kind) {
    return Block.near(block, OFFSET) == of(block, kind);
  }

  public static boolean holdsFor(long slot) {
    // Not by way of holds, which would put the loads past the depth that the compiler inlines.
    long block = Slot.block(slot);
    long kind = Slot.kind(slot);
    return Block.near(block, OFFSET) == (sum(Block.body(block), end(block, kind)) ^ kind);
  }

  private static long of(long block, long kind) {
    return sum(Block.body(block), end(block, kind)) ^ kind;
  }

  private static long end(long block, long kind) {
    return kind == Slot.PAGED ? Block.tags(block) + 1 : Block.end(block);
  }

  /** Four words at a time, in lanes that do not wait for each other. The last four may overlap. */
  static long sum(long from, long end) {
    if (end - from < STRIPE_BYTES) {
      return sumShort(from, (int) (end - from));
    }
    long a = end - from;
    long b = 1;
    long c = 2;
    long d = 3;
    long last = end - STRIPE_BYTES;
    // Not a counted loop, which the compiler would prepare for thousands of turns.
    for (long at = from; ; at = Math.min(at + STRIPE_BYTES, last)) {
      a = mix(a, Block.near(at, 0));
      b = mix(b, Block.near(at, 8));
      c = mix(c, Block.near(at, 16));
      d = mix(d, Block.near(at, 24));
      if (at == last) {
        return mix(mix(a, b), mix(c, d));
      }
    }
  }

  /**
   * What {@link #sum} will give for a copy of these bytes. Any thread can work it out beforehand,
   * while reading the copy back would wait for memory.
   */
  public static long sumOf(byte[] bytes, int from, int length) {
    long a = length;
    if (length < STRIPE_BYTES) {
      var padded = new byte[STRIPE_BYTES];
      System.arraycopy(bytes, from, padded, 0, length);
      for (int at = 0; at < length; at += Long.BYTES) {
        a = mix(a, RowLayout.word(padded, at));
      }
      return a;
    }
    long b = 1;
    long c = 2;
    long d = 3;
    int last = from + length - STRIPE_BYTES;
    for (int at = from; ; at = Math.min(at + STRIPE_BYTES, last)) {
      a = mix(a, RowLayout.word(bytes, at));
      b = mix(b, RowLayout.word(bytes, at + 8));
      c = mix(c, RowLayout.word(bytes, at + 16));
      d = mix(d, RowLayout.word(bytes, at + 24));
      if (at == last) {
        return mix(mix(a, b), mix(c, d));
      }
    }
  }

  private static long sumShort(long from, int length) {
    long sum = length;
    for (int at = 0; at < length; at += Long.BYTES) {
      long word = Block.near(from, at);
      sum = mix(sum, length - at < Long.BYTES ? word & RowLayout.mask(8 * (length - at)) : word);
    }
    return sum;
  }

  /** Of the first words of a record. */
  public static long ofWords(long[] words, int count) {
    long sum = count;
    for (int i = 0; i < count; i++) {
      sum = mix(sum, words[i]);
    }
    return sum;
  }

  static long mix(long sum, long word) {
    return (Long.rotateLeft(sum, 29) ^ word) * MULTIPLIER;
  }
}
