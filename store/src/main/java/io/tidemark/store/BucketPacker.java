package io.tidemark.store;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.row.RowLayout;
import io.tidemark.core.version.Footprint;
import io.tidemark.store.layout.BlockChecksum;
import io.tidemark.store.layout.Buckets;
import io.tidemark.store.layout.Index;
import io.tidemark.store.memory.Block;
import java.util.Arrays;

/** Collects a shard's small rows, and writes them as {@link Buckets}. Belongs to the writer. */
final class BucketPacker {

  /** A read checks a whole bucket, and each costs 16 bytes. */
  private static final int BUCKET_BYTES = 320;

  /** A size of cell, of which every size of slab holds nearly a whole number. */
  static final int EXTENT_BYTES = (15 << 10) - Block.HEADER_BYTES;

  /**
   * What fills no extent goes into ones of this size, as each size in use wastes part of a huge
   * page.
   */
  private static final int LAST_EXTENT_BYTES = (15 << 8) - Block.HEADER_BYTES;

  private final Encoder rows;
  private long[] hashes;
  private int[] offsets;
  private int count;

  /**
   * For each bucket, its last row counted from 1; and for each row, the one before in its bucket.
   */
  private int[] heads = {};

  private int[] links = {};
  private int[] sizes = {};

  BucketPacker(int expectedRows) {
    rows = new Encoder(expectedRows * Buckets.MAX_ROW_BYTES / 2);
    hashes = new long[expectedRows + 1];
    offsets = new int[hashes.length];
  }

  /** Whether a shard should get buckets. A row in them is looked for in two places. */
  static boolean worthwhile(int smallRows, int rows) {
    return smallRows >= Footprint.MIN_BUCKETED_ROWS && smallRows > rows / 2;
  }

  /** Takes a compact row of at most {@link Buckets#MAX_ROW_BYTES}. */
  void add(long keyHash, byte[] row, int offset, int length) {
    if (count == hashes.length) {
      hashes = Arrays.copyOf(hashes, 2 * count);
      offsets = Arrays.copyOf(offsets, 2 * count);
    }
    hashes[count] = keyHash;
    offsets[count++] = rows.length();
    rows.u8(length).raw(row, offset, length);
  }

  /**
   * Gives each row its bucket. Returns false if keys were made to collide, so that one overflows.
   *
   * @throws io.tidemark.core.codec.MalformedException if a key was added twice
   */
  boolean sort() {
    heads = new int[bucketsFor(rows.length())];
    links = new int[count];
    sizes = new int[heads.length];
    Arrays.fill(sizes, Long.BYTES);
    for (int row = 0; row < count; row++) {
      int bucket = Buckets.numberOf(hashes[row], heads.length);
      for (int other = heads[bucket] - 1; other >= 0; other = links[other] - 1) {
        Decoder.require(
            hashes[other] != hashes[row] || !sameKey(other, row), "a key is staged twice");
      }
      links[row] = heads[bucket];
      heads[bucket] = row + 1;
      sizes[bucket] += 1 + rows.array()[offsets[row]];
      if (sizes[bucket] > EXTENT_BYTES) {
        return false;
      }
    }
    return true;
  }

  private boolean sameKey(int one, int other) {
    byte[] all = rows.array();
    int a = offsets[one] + 1;
    int b = offsets[other] + 1;
    return Arrays.equals(all, a, a + 1 + all[a], all, b, b + 1 + all[b]);
  }

  /** Writes the sorted rows, within {@link Drafting#allOrNone}, and returns their buckets. */
  long write(ShardWriter blocks, int shard) {
    if (count == 0) {
      return Buckets.NONE;
    }
    long buckets = layOut(blocks, shard, sizes);
    var content = new byte[Arrays.stream(sizes).max().orElse(0)];
    for (int number = 0; number < sizes.length; number++) {
      long start = Buckets.address(buckets, Buckets.entry(buckets, number));
      Block.write(start, content, 0, gather(number, content, Long.BYTES));
      Buckets.seal(buckets, shard, number);
    }
    return buckets;
  }

  /**
   * Appends the sorted rows as an {@link ImageChunk} holds them: the sizes, and then the buckets.
   */
  void writeTo(Encoder out, int shard) {
    out.reserve(rows.length() + (Long.BYTES + 3) * (sizes.length + 1));
    out.varint(sizes.length);
    Arrays.stream(sizes).forEach(out::varint);
    for (int number = 0; number < sizes.length; number++) {
      int start = out.length();
      byte[] to = out.reserve(sizes[number]);
      out.length(gather(number, to, start + Long.BYTES));
      long sum = BlockChecksum.sumOf(to, start + Long.BYTES, sizes[number] - Long.BYTES);
      RowLayout.putWord(to, start, Buckets.checksum(sizes.length, shard, number, sum));
    }
  }

  /** Copies what {@link #writeTo} wrote, within {@link Drafting#allOrNone}, an extent at a time. */
  static long copy(ShardWriter blocks, int shard, int[] sizes, byte[] from, int offset) {
    long buckets = layOut(blocks, shard, sizes);
    for (int end = 0, at = offset; end < sizes.length; ) {
      long start = Buckets.address(buckets, Buckets.entry(buckets, end));
      int bytes = 0;
      while (end < sizes.length
          && Buckets.address(buckets, Buckets.entry(buckets, end)) == start + bytes) {
        bytes += sizes[end++];
      }
      Block.write(start, from, at, bytes);
      at += bytes;
    }
    return buckets;
  }

  /** Allocates buckets of these sizes, for the caller to fill. */
  static long layOut(ShardWriter blocks, int shard, int[] sizes) {
    long buckets =
        Index.of(blocks.newBlock(shard, Block.BUCKETS, Long.BYTES * sizes.length), sizes.length);
    long left = 0;
    for (int size : sizes) {
      left += size;
    }
    for (int first = 0, end = 0; first < sizes.length; first = end) {
      int limit = left >= EXTENT_BYTES ? EXTENT_BYTES : Math.max(LAST_EXTENT_BYTES, sizes[first]);
      int bytes = 0;
      while (end < sizes.length && bytes + sizes[end] <= limit) {
        bytes += sizes[end++];
      }
      left -= bytes;
      long at = Block.body(blocks.newBlock(shard, Block.EXTENT, bytes));
      for (int number = first; number < end; at += sizes[number++]) {
        Buckets.setEntry(buckets, number, at, sizes[number]);
      }
    }
    return buckets;
  }

  static int bucketsFor(long rowBytes) {
    return (int) Math.ceilDiv(rowBytes, BUCKET_BYTES);
  }

  /** Copies a bucket's rows, and returns their end. */
  private int gather(int bucket, byte[] to, int start) {
    byte[] all = rows.array();
    int at = start;
    for (int row = heads[bucket] - 1; row >= 0; row = links[row] - 1) {
      int bytes = 1 + all[offsets[row]];
      System.arraycopy(all, offsets[row], to, at, bytes);
      at += bytes;
    }
    return at;
  }
}
