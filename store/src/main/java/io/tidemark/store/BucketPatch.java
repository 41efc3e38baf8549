package io.tidemark.store;

import static io.tidemark.store.memory.Space.MEMORY;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.tidemark.store.layout.Buckets;
import io.tidemark.store.layout.Index;
import io.tidemark.store.memory.Block;
import io.tidemark.store.memory.Slot;
import java.lang.foreign.MemorySegment;

/**
 * A copy of a shard's {@link Buckets} in which a few rows differ. Their number stays, so no key is
 * hashed, and most are copied as they are. Those keep their checksums, and with them any damage.
 */
final class BucketPatch {
  private final long old;
  private final int shard;
  private final int[] sizes;
  private long bytes;

  /** For each bucket, its last edit counted from 1; and for each edit, the one before. */
  private final int[] heads;

  private final int[] links;

  /** For each edit, where the length of the row to drop is, and the image to add. Each may be 0. */
  private final long[] dropped;

  private final long[] added;
  private int edits;

  BucketPatch(long old, int shard, int mostEdits) {
    this.old = old;
    this.shard = shard;
    sizes = new int[Buckets.count(old)];
    heads = new int[sizes.length];
    links = new int[mostEdits];
    dropped = new long[mostEdits];
    added = new long[mostEdits];
    long read = 0;
    for (int number = 0; number < sizes.length; number++) {
      long entry = Buckets.entry(old, number);
      read += Block.readLines(Buckets.address(old, entry));
      sizes[number] = Buckets.bytes(entry);
      bytes += sizes[number];
    }
    Block.keep(read);
  }

  /**
   * Drops the row that a sound slot of the index hides, and puts that slot's own there if asked.
   *
   * @throws DivergedException if its bucket is damaged
   */
  void replace(long slot, boolean takesRow) {
    long image = Slot.block(slot);
    byte[] key = Block.key(image);
    int number = Index.home(slot, sizes.length);
    long hidden = Buckets.findIn(old, shard, number, key, 0, key.length);
    int growth =
        (takesRow ? 1 + Block.length(image) : 0) - (hidden == 0 ? 0 : 1 + Block.u8(hidden));
    if (takesRow || hidden != 0) {
      sizes[number] += growth;
      bytes += growth;
      dropped[edits] = hidden;
      added[edits] = takesRow ? image : 0;
      links[edits] = heads[number];
      heads[number] = ++edits;
    }
  }

  /** Whether the buckets would still be of about the right size. */
  boolean fits() {
    for (int size : sizes) {
      if (size > BucketPacker.EXTENT_BYTES) {
        return false;
      }
    }
    int wanted = BucketPacker.bucketsFor(bytes - (long) Long.BYTES * sizes.length);
    return wanted > 0 && Math.abs(wanted - sizes.length) <= sizes.length / 8;
  }

  /** As {@link BucketPacker#write(ShardWriter, int)}. */
  long write(ShardWriter blocks) {
    long buckets = BucketPacker.layOut(blocks, shard, sizes);
    for (int number = 0; number < sizes.length; number++) {
      long entry = Buckets.entry(old, number);
      long from = Buckets.address(old, entry);
      long to = Buckets.address(buckets, Buckets.entry(buckets, number));
      if (heads[number] == 0) {
        MemorySegment.copy(MEMORY, from, MEMORY, to, sizes[number]);
      } else if (merge(number, from, from + Buckets.bytes(entry), to)) {
        Buckets.seal(buckets, shard, number);
      }
    }
    return buckets;
  }

  /** False if a length has rotted since it was checked. The bucket is then left to fail its own. */
  private boolean merge(int number, long start, long end, long target) {
    long limit = target + sizes[number];
    long to = target + Long.BYTES;
    for (long from = start + Long.BYTES; from < end; ) {
      long next = end;
      for (int edit = heads[number] - 1; edit >= 0; edit = links[edit] - 1) {
        next = dropped[edit] >= from ? Math.min(next, dropped[edit]) : next;
      }
      to = copy(from, next - from, to, limit);
      from = next + 1 + Block.u8(next);
    }
    for (int edit = heads[number] - 1; edit >= 0 && to < limit; edit = links[edit] - 1) {
      if (added[edit] != 0) {
        MEMORY.set(JAVA_BYTE, to, (byte) Block.length(added[edit]));
        to = copy(Block.body(added[edit]), Block.u8(to), to + 1, limit);
      }
    }
    return to == limit;
  }

  private static long copy(long from, long length, long to, long limit) {
    MemorySegment.copy(MEMORY, from, MEMORY, to, Math.clamp(limit - to, 0, length));
    return to + length;
  }
}
