package io.tidemark.store;

import io.tidemark.core.NamesAhead;
import io.tidemark.core.Shards;
import java.util.List;

/**
 * Reads ahead what a step is about to need. Each row costs a chain of cache misses, from the shard
 * to the slot to the image, and so does each name. Taken a link at a time for all, the misses
 * overlap.
 */
final class Prefetch {
  private static final int LINE_BYTES = 64;

  /** Past this, the processor has seen that a row is read in order. */
  private static final int ROW_BYTES = 384;

  private final Allocator allocator;
  private final Dictionary dictionary;
  private final NamesAhead names = new NamesAhead();

  /** Keeps the compiler from dropping the reads. */
  @SuppressWarnings("UnusedVariable")
  private static long sum;

  Prefetch(Allocator allocator, Dictionary dictionary) {
    this.allocator = allocator;
    this.dictionary = dictionary;
  }

  /** For the writer, which also reads the allocator's books. */
  void rows(List<RowChanges> rows, Shard[] shards) {
    long read = 0;
    for (long image : images(rows, shards)) {
      read += allocator.inUse(image) ? 1 : 0;
    }
    sum = read + twins(rows, shards);
  }

  /** Returns where the images are likely to be. */
  long[] images(List<RowChanges> rows, Shard[] shards) {
    var hashes = new long[rows.size()];
    int next = 0;
    for (RowChanges row : rows) {
      hashes[next++] = row.keyHash;
      for (int i = 0; i < row.changes.size(); i++) {
        names.add(row.changes.get(i).tags());
      }
    }
    sum = names.read(dictionary.names());
    return keys(hashes, shards);
  }

  /** A version that is staged or kept looks each key up too, and mostly finds the same image. */
  private static long twins(List<RowChanges> rows, Shard[] shards) {
    var indexes = new long[rows.size()];
    for (int i = 0; i < indexes.length; i++) {
      Shard twin = shards[rows.get(i).shard()].twin;
      indexes[i] = twin == null || twin.discarded ? Index.EMPTY : twin.index();
    }
    long read = 0;
    for (int i = 0; i < indexes.length; i++) {
      read += Index.first(indexes[i], rows.get(i).keyHash);
    }
    return read;
  }

  /** The same, by the hashes of their keys. */
  static long[] keys(long[] hashes, Shard[] shards) {
    int count = hashes.length;
    var found = new long[count];
    long read = 0;
    for (int i = 0; i < count; i++) {
      found[i] = shards[Shards.of(hashes[i])].index();
    }
    for (int i = 0; i < count; i++) {
      read += Index.first(found[i], hashes[i]);
    }
    for (int i = 0; i < count; i++) {
      found[i] = Slot.block(Index.likely(found[i], hashes[i]));
    }
    for (int at = 0; at < ROW_BYTES; at += LINE_BYTES) {
      for (long image : found) {
        read += Block.word(image + at);
      }
    }
    sum = read + buckets(hashes, found, shards);
    return found;
  }

  /** Reads the buckets of the keys that have no image. */
  private static long buckets(long[] hashes, long[] images, Shard[] shards) {
    var starts = new long[hashes.length];
    int count = 0;
    for (int i = 0; i < hashes.length; i++) {
      long buckets = images[i] == 0 ? shards[Shards.of(hashes[i])].buckets() : Buckets.NONE;
      if (buckets != Buckets.NONE) {
        int number = Buckets.numberOf(hashes[i], Buckets.count(buckets));
        starts[count++] = Buckets.address(buckets, Buckets.entry(buckets, number));
      }
    }
    long read = 0;
    for (int at = 0; at < ROW_BYTES; at += LINE_BYTES) {
      for (int i = 0; i < count; i++) {
        read += Block.word(starts[i] + at);
      }
    }
    return read;
  }

  /** Reads the images in a range of an index's slots. */
  static void images(long index, int from, int end) {
    long read = 0;
    for (int position = from; position < end; position++) {
      long image = Slot.block(Index.get(index, position));
      for (int at = 0; at < ROW_BYTES; at += LINE_BYTES) {
        read += Block.word(image + at);
      }
    }
    sum = read;
  }
}
