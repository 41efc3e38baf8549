package io.tidemark.publish.build;

import io.tidemark.core.TagCursor;
import io.tidemark.publish.content.TagTally;
import io.tidemark.publish.content.Tallier;
import io.tidemark.publish.rows.EncodedRow;
import io.tidemark.publish.rows.Rows;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tallies the tags in which one partition of two tables differs. Spelling a row out costs more than
 * all else that a build does with it, so where many differ, some are drawn by their keys' hashes.
 */
final class TagSample {
  /** So much of a partition is always read, which makes the counts of a small build exact. */
  private static final int LEAST_BYTES = 24 << 10;

  private static final int LEAST_ROWS = 4;

  /** Of a large partition, one row in so many is read. */
  private static final int ONE_IN = 256;

  private TagSample() {}

  /** The rows have been compared, with this result. {@code samples} asks for examples. */
  static TagTally of(Difference difference, Rows base, Rows next, long time, boolean samples) {
    long rowBytes =
        1
            + (difference.stagedBytes() + difference.removed() * anyLength(base))
                / Math.max(1, difference.rows());
    long wanted =
        Math.max(Math.max(LEAST_ROWS, LEAST_BYTES / rowBytes), difference.rows() / ONE_IN);
    List<EncodedRow> drawn = differing(base, next, (double) wanted / difference.rows());
    return drawn.isEmpty()
        ? TagTally.NONE
        : tally(
                drawn,
                base,
                next,
                new Tallier(time, (double) difference.rows() / drawn.size(), samples))
            .finish();
  }

  private static int anyLength(Rows rows) {
    return rows.all().stream().findAny().map(EncodedRow::length).orElse(0);
  }

  /** The keys of about this share of the rows that differ. */
  static List<EncodedRow> differing(Rows base, Rows next, double share) {
    var keys = new ArrayList<EncodedRow>();
    for (EncodedRow row : next.all()) {
      if (isDrawn(row, share)) {
        EncodedRow old = base.get(row);
        if (old == null || !old.held().digest().equals(row.held().digest())) {
          keys.add(row);
        }
      }
    }
    base.all().stream()
        .filter(old -> isDrawn(old, share) && next.get(old) == null)
        .forEach(keys::add);
    return keys;
  }

  /** A partition's keys share the high bits of their hashes. */
  private static boolean isDrawn(EncodedRow row, double share) {
    return (row.hash() & 0xFFFFFF) < share * (1 << 24);
  }

  static Tallier tally(List<EncodedRow> keys, Rows base, Rows next, Tallier tallier) {
    keys.forEach(key -> tallier.add(key.key(), tags(base.get(key)), tags(next.get(key))));
    return tallier;
  }

  private static @Nullable TagCursor tags(@Nullable EncodedRow row) {
    return row == null ? null : row.tags();
  }
}
