package io.tidemark.core.digest;

import io.tidemark.core.Groups;
import io.tidemark.core.Shards;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One state's digest, split into runs of {@link Groups}, so that a slice can be checked by itself.
 *
 * @param ends a bit for the last group of each run
 */
public record GroupDigests(long ends, List<Digest> runs) {
  /** Tells nothing. */
  public static final GroupDigests NONE = new GroupDigests(0, List.of());

  /** Of no rows, with a run for each group. */
  public static final GroupDigests ZERO = new Sums().digests();

  /** Adds digests up group by group. */
  public static final class Sums {
    private final Digest[] groups = new Digest[Groups.COUNT];

    public Sums() {
      Arrays.fill(groups, Digest.ZERO);
    }

    public Sums add(int shard, Digest more) {
      int group = Shards.groupOf(shard);
      groups[group] = groups[group].plus(more);
      return this;
    }

    /** With a run for each group. */
    public GroupDigests digests() {
      return new GroupDigests(-1, List.of(groups));
    }
  }

  public GroupDigests {
    Decoder.require(Long.bitCount(ends) == runs.size(), "wrong number of groups' digests");
  }

  public static GroupDigests ofShards(List<Digest> shards) {
    var sums = new Sums();
    for (int shard = 0; shard < Shards.COUNT; shard++) {
      sums.add(shard, shards.get(shard));
    }
    return sums.digests();
  }

  /** Where runs must end for {@link #of} to answer for these groups. */
  public static long endsFor(Groups groups) {
    return groups.bits() ^ (groups.bits() >>> 1);
  }

  /** The digest of these groups' rows; null if they are not made of whole runs. */
  public @Nullable Digest of(Groups groups) {
    if ((endsFor(groups) & ~ends) != 0) {
      return null;
    }
    Digest sum = Digest.ZERO;
    long left = ends;
    for (Digest run : runs) {
      sum = (Long.lowestOneBit(left) & groups.bits()) == 0 ? sum : sum.plus(run);
      left &= left - 1;
    }
    return sum;
  }

  /** The same with fewer runs, which end only where {@code kept} has a bit. */
  public GroupDigests merged(long kept) {
    var fewer = new ArrayList<Digest>();
    Digest sum = Digest.ZERO;
    for (long left = ends; (left & kept) != 0; left &= left - 1) {
      sum = sum.plus(runs.get(runs.size() - Long.bitCount(left)));
      if ((Long.lowestOneBit(left) & kept) != 0) {
        fewer.add(sum);
        sum = Digest.ZERO;
      }
    }
    return new GroupDigests(ends & kept, List.copyOf(fewer));
  }

  public GroupDigests plus(GroupDigests other) {
    return combine(other, Digest::plus);
  }

  public GroupDigests minus(GroupDigests other) {
    return combine(other, Digest::minus);
  }

  private GroupDigests combine(GroupDigests other, BinaryOperator<Digest> how) {
    if (ends != other.ends) {
      throw new IllegalArgumentException("the digests are of different runs");
    }
    return new GroupDigests(
        ends,
        IntStream.range(0, runs.size())
            .mapToObj(i -> how.apply(runs.get(i), other.runs.get(i)))
            .toList());
  }

  /** {@link #NONE} takes no byte. */
  public void write(FieldWriter out, int field) {
    if (ends != 0) {
      out.value(field, runs, (all, to) -> to.i64(ends).list(all, Digest::encode));
    }
  }

  public static GroupDigests read(FieldReader in, int field) {
    return in.has(field)
        ? in.value(field, from -> new GroupDigests(from.i64(), from.list(Digest::decode)))
        : NONE;
  }
}
