package io.tidemark.core;

import java.util.BitSet;

/** A set of the 64 {@linkplain Shards#groupOf groups} of shards, with one bit for each. */
public record Groups(long bits) {
  public static final int COUNT = Long.SIZE;
  public static final Groups ALL = new Groups(-1);
  public static final Groups NONE = new Groups(0);

  /** Those from {@code first} up to {@code end}. */
  public static Groups range(int first, int end) {
    return first >= end ? NONE : new Groups(-1L >>> (COUNT - (end - first)) << first);
  }

  public static Groups only(int group) {
    return range(group, group + 1);
  }

  /** Those that have any of these shards. */
  public static Groups of(BitSet shards) {
    long bits = 0;
    for (int shard = shards.nextSetBit(0); shard >= 0; shard = shards.nextSetBit(shard + 1)) {
      bits |= 1L << Shards.groupOf(shard);
    }
    return new Groups(bits);
  }

  public boolean isAll() {
    return bits == -1;
  }

  public boolean hasShard(int shard) {
    return (bits >>> Shards.groupOf(shard) & 1) != 0;
  }

  public boolean hasAny(Groups other) {
    return (bits & other.bits) != 0;
  }

  public boolean hasAll(Groups other) {
    return (other.bits & ~bits) == 0;
  }

  /** Whether a table's chunk covers any of their shards. */
  public boolean overlaps(Manifest.Chunk chunk) {
    return hasAny(of(chunk));
  }

  /** Those that a table's chunk has any shard of. */
  public static Groups of(Manifest.Chunk chunk) {
    return chunk.from() == chunk.to()
        ? NONE
        : range(Shards.groupOf((int) chunk.from()), Shards.groupOf((int) chunk.to() - 1) + 1);
  }

  public Groups and(Groups other) {
    return new Groups(bits & other.bits);
  }

  public Groups or(Groups other) {
    return new Groups(bits | other.bits);
  }

  public int size() {
    return Long.bitCount(bits);
  }

  /** About their part of something that is spread evenly over a whole table. */
  public long shareOf(long amount) {
    return amount * size() / COUNT;
  }

  public BitSet shards() {
    var words = new long[COUNT];
    for (int group = 0; group < COUNT; group++) {
      words[group] = -(bits >>> group & 1);
    }
    return BitSet.valueOf(words);
  }

  /** An absent field stands for all groups. */
  public void write(FieldWriter out, int field) {
    out.fixed(field, ~bits);
  }

  public static Groups read(FieldReader in, int field) {
    return new Groups(~in.fixed(field));
  }
}
