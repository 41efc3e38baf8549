package io.tidemark.publish.roll;

import io.tidemark.api.publish.Partitions;
import io.tidemark.core.Change;
import io.tidemark.core.Shards;
import io.tidemark.publish.log.Logged;
import io.tidemark.publish.rows.Rows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * The sweeps in a stretch of the log. Sweeping once after a replay gives what they would have given
 * along the way, so they are kept apart from the changes. Once filled, it is safe on any thread.
 */
public final class Horizons {
  /** For each partition, in the log's order. */
  private final List<List<Logged>> sweeps =
      Stream.<List<Logged>>generate(ArrayList::new).limit(Partitions.COUNT).toList();

  void add(Logged sweep) {
    int end = Math.ceilDiv(sweep.change().endShard(), Partitions.SHARDS);
    for (int i = sweep.change().firstShard() / Partitions.SHARDS; i < end; i++) {
      sweeps.get(i).add(sweep);
    }
  }

  public boolean anyIn(int partition) {
    return !sweeps.get(partition).isEmpty();
  }

  /** Does to a partition what the sweeps between two positions do. */
  public void apply(int partition, Rows rows, long after, long through) {
    var horizons = new long[Partitions.SHARDS];
    int first = partition * Partitions.SHARDS;
    for (Logged logged : sweeps.get(partition)) {
      Change sweep = logged.change();
      if (logged.position() > after && logged.position() <= through) {
        Arrays.fill(
            horizons,
            Math.max(0, sweep.firstShard() - first),
            Math.min(Partitions.SHARDS, sweep.endShard() - first),
            sweep.time());
      }
    }
    if (anyIn(partition)) {
      rows.sweep(row -> horizons[Shards.of(row.hash()) - first]);
    }
  }
}
