package io.tidemark.store;

import io.tidemark.core.Change;
import io.tidemark.core.Groups;
import io.tidemark.core.Shards;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The changes of one call that are for the same row, in order. The row is written once for all. */
final class RowChanges implements Comparable<RowChanges> {
  final byte[] key;
  final long keyHash;
  final List<Change> changes = new ArrayList<>(2);

  RowChanges(byte[] key) {
    this.key = key;
    keyHash = Shards.hash(key, 0, key.length);
  }

  /** Leaves out the rows that are not held. */
  static List<RowChanges> group(List<Change> changes, Groups held) {
    var rows = new ArrayList<RowChanges>(changes.size());
    Map<RowChanges, RowChanges> known = HashMap.newHashMap(changes.size());
    for (Change change : changes) {
      var fresh = new RowChanges(change.key());
      if (!held.hasShard(fresh.shard())) {
        continue;
      }
      RowChanges row = known.putIfAbsent(fresh, fresh);
      if (row == null) {
        row = fresh;
        rows.add(row);
      }
      row.changes.add(change);
    }
    return rows;
  }

  int shard() {
    return Shards.of(keyHash);
  }

  @Override
  public int compareTo(RowChanges other) {
    return Arrays.compare(key, other.key);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RowChanges row && Arrays.equals(key, row.key);
  }

  @Override
  public int hashCode() {
    return (int) keyHash;
  }
}
