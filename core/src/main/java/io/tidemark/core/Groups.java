package io.tidemark.core;

import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.version.Manifest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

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

  public static Groups of(List<Integer> numbers) {
    return new Groups(numbers.stream().mapToLong(group -> 1L << group).reduce(0, (a, b) -> a | b));
  }

  /** In order. */
  public List<Integer> numbers() {
    return BitSet.valueOf(new long[] {bits}).stream().boxed().toList();
  }

  /** As ranges, such as {@code 0-3, 8-11}. */
  @Override
  public String toString() {
    var set = BitSet.valueOf(new long[] {bits});
    var ranges = new ArrayList<String>();
    for (int first = set.nextSetBit(0);
        first >= 0;
        first = set.nextSetBit(set.nextClearBit(first))) {
      int last = set.nextClearBit(first) - 1;
      ranges.add(first == last ? "" + first : first + "-" + last);
    }
    return ranges.isEmpty() ? "none" : String.join(", ", ranges);
  }

  /** An absent field stands for all groups. */
  public void write(FieldWriter out, int field) {
    out.fixed(field, ~bits);
  }

  public static Groups read(FieldReader in, int field) {
    return new Groups(~in.fixed(field));
  }
}
