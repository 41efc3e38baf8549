package io.tidemark.store;

import io.tidemark.core.Change;
import io.tidemark.core.Groups;
import io.tidemark.core.Shards;
import io.tidemark.core.row.Deadlines;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The changes of one call that are for the same row, in order. The row is written once for all. */
final class RowChanges implements Comparable<RowChanges> {
  private static final byte[] NO_NAMES = {};

  final byte[] key;
  final long keyHash;
  final List<Change> changes = new ArrayList<>(2);

  /** For a partial row that is to be merged, the names in which it is right. */
  byte[] names = NO_NAMES;

  /** For the same, a time before which none of the tags that it lacks can expire. */
  long firstDeadline = Deadlines.NEVER;

  /** The served slot with which another thread has merged it. */
  long mergedFrom;

  /** Set if other threads may work out the row. */
  @Nullable Lookahead lookahead;

  /** What they have worked out from its served image, and from a staged one. */
  volatile @Nullable NextImage served;

  volatile @Nullable NextImage staged;

  RowChanges(byte[] key) {
    this.key = key;
    keyHash = Shards.hash(key, 0, key.length);
  }

  /** Leaves out the rows that are not held. */
  static List<RowChanges> group(List<Change> changes, Groups held) {
    Prefetch.changes(changes);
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

  /** The image that has been worked out to follow this slot, if there is one. */
  @Nullable NextImage after(long previous) {
    if (lookahead == null || !lookahead.isValid()) {
      return null;
    }
    NextImage next = served;
    next = next != null && next.previous() == previous ? next : staged;
    return next != null && next.previous() == previous ? next : null;
  }

  /** What has been worked out for it, if anything: for the served row, or else for a staged one. */
  @Nullable NextImage workedOut() {
    NextImage next = served;
    return next != null ? next : staged;
  }

  /** As {@link Lookahead#keep}. */
  @Nullable NextImage keep(NextImage image) {
    return lookahead == null ? null : lookahead.keep(image);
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
