package io.tidemark.rig.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.row.Deadlines;
import io.tidemark.rig.workload.TimedTags;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * A hash of a row that ignores the order of its tags. A missing row hashes to 0, and a table to the
 * sum of its rows, so histories need hold no rows at all.
 */
public final class RowHash {
  private long sum;

  public static long of(String key, @Nullable Map<String, String> row) {
    if (row == null) {
      return 0;
    }
    var hash = new RowHash();
    row.forEach((name, value) -> hash.tag(name.getBytes(UTF_8), value.getBytes(UTF_8)));
    return hash.finish(key.getBytes(UTF_8));
  }

  /** The part of a hash that a sampled read records. */
  public static long shortened(long hash) {
    return hash >>> 32;
  }

  public void tag(byte[] name, byte[] value) {
    sum += mix(mix(1, name), value);
  }

  public void tag(byte[] name, byte[] value, long deadline) {
    tag(
        name,
        deadline == Deadlines.NEVER
            ? value
            : TimedTags.tag(new String(value, UTF_8), deadline).getBytes(UTF_8));
  }

  public long finish(byte[] key) {
    return mix(sum, key);
  }

  private static long mix(long seed, byte[] bytes) {
    long hash = seed + bytes.length;
    for (byte next : bytes) {
      hash = (hash ^ next) * 0x100000001b3L;
    }
    return new SplittableRandom(hash).nextLong();
  }
}
