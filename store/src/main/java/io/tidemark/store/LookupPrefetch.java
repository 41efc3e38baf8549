package io.tidemark.store;

import io.tidemark.core.Shards;
import io.tidemark.store.layout.Buckets;
import io.tidemark.store.layout.Index;
import io.tidemark.store.memory.Block;
import io.tidemark.store.memory.Slot;

/**
 * Brings what several lookups will read into the cache. Each is a chain of misses, and taken a link
 * at a time for all, those overlap. It checks nothing, as the lookups themselves follow.
 */
final class LookupPrefetch {
  static final int KEYS = 32;

  private static final int LINE_BYTES = 64;

  /** Past this, the processor has seen that a row is read in order. */
  private static final int MOST_BYTES = 1024;

  private final long[] hashes = new long[KEYS];
  private final long[] indexes = new long[KEYS];
  private final long[] buckets = new long[KEYS];
  private final long[] next = new long[KEYS];
  private final long[] images = new long[KEYS];

  /** Java has no prefetch instruction, and drops loads whose result goes nowhere. */
  @SuppressWarnings({"UnusedVariable", "FieldCanBeLocal"})
  private long loaded;

  /** Returns the keys' hashes. */
  long[] read(ViewState state, byte[][] keys, int first, int count) {
    for (int i = 0; i < count; i++) {
      hashes[i] = Shards.hash(keys[first + i], 0, keys[first + i].length);
    }
    try {
      loaded = readSlots(state, count) + readRows(count) + readRests(count);
    } catch (DivergedException e) {
      // The key's own lookup meets that too.
    }
    return hashes;
  }

  /** The loads have a loop of their own, so that all of them fit in the processor's window. */
  private long readSlots(ViewState state, int count) {
    long anyBuckets = 0;
    for (int i = 0; i < count; i++) {
      indexes[i] = state.index(Shards.of(hashes[i]));
      buckets[i] = state.buckets(Shards.of(hashes[i]));
      anyBuckets |= buckets[i];
      next[i] = Index.homeAddress(indexes[i], hashes[i]);
    }
    long sum = 0;
    for (int i = 0; i < count; i++) {
      // A search often runs on into the next line.
      sum += Block.near(next[i], 0) + Block.near(next[i], LINE_BYTES / 2);
    }
    for (int i = 0; anyBuckets != 0 && i < count; i++) {
      sum += Block.near(Index.homeAddress(buckets[i], hashes[i]), 0);
    }
    return sum;
  }

  private long readRows(int count) {
    for (int i = 0; i < count; i++) {
      long slot = Index.likely(indexes[i], hashes[i]);
      images[i] = Slot.block(slot);
      next[i] = slot != 0 ? Slot.block(slot) : Buckets.startOf(buckets[i], hashes[i]);
    }
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += Block.readLines(next[i]);
    }
    return sum;
  }

  /** An image's header says how far it runs past the lines that have been read. */
  private long readRests(int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      long image = images[i];
      int last = Math.clamp(Block.HEADER_BYTES - 1L + Block.length(image), 0, MOST_BYTES);
      sum += Block.near(image, last) + Block.near(image, Math.min(last, 6 * LINE_BYTES));
      for (long at = 7 * LINE_BYTES; at < last; at += LINE_BYTES) {
        sum += Block.near(image + at, 0);
      }
    }
    return sum;
  }
}
