package io.tidemark.core;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/** Splits keys by hash into the ranges that digests, chunks and repairs share. */
public final class Shards {
  public static final int BITS = 12;
  public static final int COUNT = 1 << BITS;

  /** The hash of keys. Part of every stored format. */
  public static final Hasher64 KEY_HASHER = Hashing.xxh3_64();

  private Shards() {}

  public static long hash(byte[] key, int offset, int length) {
    return KEY_HASHER.hashBytesToLong(key, offset, length);
  }

  public static int of(long keyHash) {
    return (int) (keyHash >>> (Long.SIZE - BITS));
  }

  /** Which of the 64 groups a shard is in. A slice of a table is a range of them. */
  public static int groupOf(int shard) {
    return shard / (COUNT / Long.SIZE);
  }

  public static int of(byte[] key) {
    return of(hash(key, 0, key.length));
  }
}
