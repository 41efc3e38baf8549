package io.tidemark.api.publish;

import io.tidemark.core.Groups;
import io.tidemark.core.Shards;
import java.util.List;
import java.util.stream.IntStream;

/** Runs of neighbouring shards: the unit in which a table is spilled and held in memory. */
public final class Partitions {
  /** A 30 GB table then needs 60 MB at a time, and an upload's segments still compress well. */
  public static final int COUNT = 512;

  public static final int SHARDS = Shards.COUNT / COUNT;

  private Partitions() {}

  public static int of(long keyHash) {
    return Shards.of(keyHash) / SHARDS;
  }

  public static int of(byte[] key) {
    return Shards.of(key) / SHARDS;
  }

  /** Those of these groups, in order. */
  public static List<Integer> in(Groups groups) {
    return IntStream.range(0, COUNT).filter(partition -> isIn(groups, partition)).boxed().toList();
  }

  public static boolean isIn(Groups groups, int partition) {
    return groups.hasShard(partition * SHARDS);
  }
}
