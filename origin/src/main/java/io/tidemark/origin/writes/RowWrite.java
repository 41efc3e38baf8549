package io.tidemark.origin.writes;

import io.tidemark.core.Change;
import io.tidemark.core.Shards;
import io.tidemark.core.TagCursor;
import io.tidemark.core.Write;
import io.tidemark.core.row.Deadlines;
import io.tidemark.origin.ledger.Proposal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** What one write does to one row. Two are equal if they are for the same key. */
final class RowWrite implements Comparable<RowWrite> {
  /** An increment's size counts its amount in binary, and the row spells out the sum. */
  private static final int COUNTER_BYTES = 20;

  /**
   * A write by row.
   *
   * @param rows each once
   * @param ofChange the row of each change, through all the parts
   */
  record Grouped(List<RowWrite> rows, List<RowWrite> ofChange) {}

  final byte[] key;
  final List<Change> changes = new ArrayList<>(1);

  /** Its neighbours among the {@link RecentWrites} to this row. */
  @Nullable RowWrite older;

  @Nullable RowWrite newer;

  /** Where its write ends in the log, once that is known. */
  long through = Long.MAX_VALUE;

  private final int hash;
  private long bytes;
  private boolean increments;
  private boolean sets;
  private boolean replaces;
  private boolean puts;

  RowWrite(byte[] key) {
    this.key = key;
    this.hash = (int) Shards.hash(key, 0, key.length);
  }

  static Grouped group(Proposal.Save save) {
    int count = Write.count(save.parts());
    var byKey = HashMap.<RowWrite, RowWrite>newHashMap(count);
    var grouped = new Grouped(new ArrayList<>(), new ArrayList<>(count));
    for (Write part : save.parts()) {
      for (Change change : part.changes()) {
        RowWrite row = byKey.computeIfAbsent(new RowWrite(change.key()), first -> first);
        if (row.changes.isEmpty()) {
          grouped.rows.add(row);
        }
        row.add(change);
        grouped.ofChange.add(row);
      }
    }
    return grouped;
  }

  /** Stands for a change that takes a position and alters no row that a check reads. */
  static RowWrite of(Change sweep) {
    var row = new RowWrite(sweep.key());
    row.add(sweep);
    return row;
  }

  /** A ttl counts from a save that is yet to come, so a check takes its tags for alive. */
  static Change undated(Change change) {
    return change.countedFrom(1000L * Deadlines.LATEST);
  }

  private void add(Change change) {
    changes.add(undated(change));
    increments |= change.op() == Change.Op.INCREMENT;
    sets |= change.op() == Change.Op.SET_TAGS;
    replaces |= change.op().replaces();
    puts |= change.op() == Change.Op.PUT;
    bytes += change.size() + (change.op() == Change.Op.INCREMENT ? COUNTER_BYTES : 0);
  }

  boolean increments() {
    return increments;
  }

  /** The names that it increments, in order. */
  Set<byte[]> counters() {
    var names = new TreeSet<byte[]>(Arrays::compareUnsigned);
    for (Change change : changes) {
      TagCursor tag = change.tags().cursor();
      if (change.op() == Change.Op.INCREMENT && tag.next()) {
        names.add(tag.name());
      }
    }
    return names;
  }

  boolean setsTags() {
    return sets;
  }

  /** Whether it leaves nothing of the row that it finds. */
  boolean replaces() {
    return replaces;
  }

  /** The most that it can add to the row. */
  long bytes() {
    return bytes;
  }

  /** The most that it can add to the table: see {@link Headroom}. */
  long mostGrowth() {
    return sets || increments || puts ? bytes + Headroom.ROW_BYTES : 0;
  }

  @Override
  public int compareTo(RowWrite other) {
    return Arrays.compare(key, other.key);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RowWrite row && Arrays.equals(key, row.key);
  }

  @Override
  public int hashCode() {
    return hash;
  }
}
