package io.tidemark.store;

import static io.tidemark.store.Space.MEMORY;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

/**
 * The last word of an image's or a page's header: a checksum of its body, and in the lowest bit
 * whether it is a tombstone. Whoever reads a row checks it first, so rot is neither served nor
 * copied into the next image. A list of pages changes in place, and has checks of its own.
 *
 * <p>The block's header must be sound.
 */
final class Seal {
  private static final int OFFSET = Block.HEADER_BYTES - Long.BYTES;
  private static final long TOMBSTONE = 1;

  private Seal() {}

  static void write(long block, boolean tombstone) {
    MEMORY.set(JAVA_LONG_UNALIGNED, block + OFFSET, sum(block) | (tombstone ? TOMBSTONE : 0));
  }

  static boolean holds(long block, boolean tombstone) {
    return Block.word(block + OFFSET) == (sum(block) | (tombstone ? TOMBSTONE : 0));
  }

  static boolean holdsFor(long slot) {
    return holds(Slot.address(slot), Slot.tombstone(slot));
  }

  private static long sum(long block) {
    long end =
        Block.isImage(block) && Pages.paged(block) ? Block.tags(block) + 1 : Block.end(block);
    long at = Block.body(block);
    long sum = end - at;
    for (; at + Long.BYTES <= end; at += Long.BYTES) {
      sum = mix(sum, Block.word(at));
    }
    for (; at < end; at++) {
      sum = mix(sum, Block.u8(at));
    }
    return sum & ~TOMBSTONE;
  }

  private static long mix(long sum, long word) {
    return (Long.rotateLeft(sum, 29) ^ word) * 0x9E3779B97F4A7C15L;
  }
}
