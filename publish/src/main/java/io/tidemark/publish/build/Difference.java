package io.tidemark.publish.build;

import io.tidemark.core.RowChunk;
import io.tidemark.core.codec.Encoder;
import io.tidemark.publish.content.TagTally;
import io.tidemark.publish.rows.EncodedRow;
import io.tidemark.publish.rows.RowDelta;
import io.tidemark.publish.rows.Rows;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a new version differs from a base, both at one position.
 *
 * @param stagedBytes the size of the added and changed rows, which a refresh holds beside the base
 * @param tags what it does to them, where that was asked
 */
public record Difference(long added, long removed, long changed, long stagedBytes, TagTally tags) {
  static final Difference NONE = new Difference(0, 0, 0, 0);

  Difference(long added, long removed, long changed, long stagedBytes) {
    this(added, removed, changed, stagedBytes, TagTally.NONE);
  }

  /** That of a version with no base. */
  static Difference ofAll(Rows next) {
    return new Difference(next.all().size(), 0, 0, BuildTotals.sizeOf(next.all()).bytes());
  }

  /** The same for one whole partition, with its tags. {@code samples} asks for examples. */
  Difference tallied(Rows base, Rows next, boolean samples) {
    // A job may drop what has expired since the last change.
    long now = System.currentTimeMillis() / 1000;
    return rows() == 0
        ? this
        : new Difference(
            added, removed, changed, stagedBytes, TagSample.of(this, base, next, now, samples));
  }

  /**
   * Writes the delta's entries for one shard, given each version's rows in that shard. Without
   * {@code entries} it only counts.
   */
  static Difference write(
      @Nullable Encoder entries,
      Rows base,
      List<EncodedRow> olds,
      Rows next,
      List<EncodedRow> news) {
    var delta = new RowDelta();
    long added = 0;
    long changed = 0;
    long staged = 0;
    for (EncodedRow row : news) {
      EncodedRow old = base.get(row);
      // Both digests have been worked out, and are enough for a count.
      if (old != null
          && (entries == null ? old.held().digest().equals(row.held().digest()) : base.has(row))) {
        continue;
      }
      added += old == null ? 1 : 0;
      changed += old == null ? 0 : 1;
      staged += row.length();
      if (entries != null && old == null) {
        RowChunk.addRow(entries, row.array(), row.offset(), row.length());
      } else if (entries != null && old != null) {
        delta.add(entries, old, row);
      }
    }
    long removed = olds.size() - (news.size() - added);
    for (int i = 0; entries != null && removed > 0 && i < olds.size(); i++) {
      if (next.get(olds.get(i)) == null) {
        RowChunk.addTombstone(entries, olds.get(i).key());
      }
    }
    return new Difference(added, removed, changed, staged);
  }

  /** How many entries the delta has. */
  long rows() {
    return added + removed + changed;
  }

  Difference plus(Difference other) {
    return new Difference(
        added + other.added,
        removed + other.removed,
        changed + other.changed,
        stagedBytes + other.stagedBytes,
        tags.plus(other.tags));
  }
}
