package io.tidemark.publish.merge;

import io.tidemark.core.Change;
import io.tidemark.core.TagCursor;
import io.tidemark.core.Tags;
import io.tidemark.core.row.Deadlines;
import io.tidemark.core.row.RowComparer;
import io.tidemark.publish.rows.EncodedRow;
import io.tidemark.publish.rows.Rows;
import io.tidemark.publish.work.Weight;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Fits the deadlines of one partition of a build to its base, once both stand at one position. */
final class BuildExpiry {
  private final Rows next;
  private final Rows base;
  private final long time;
  private final RowComparer comparer = new RowComparer();
  private boolean altered;
  private boolean sawDeadline;

  /** {@code time} is that of the position. */
  BuildExpiry(Rows next, Rows base, long time) {
    this.next = next;
    this.base = base;
    this.time = time;
  }

  /**
   * For a row that took its changes out of order. Whether its last tag was removed or expired, and
   * so whether it is empty or absent, depends on the order too.
   */
  void fit(EncodedRow key) {
    EncodedRow built = next.at(key, time);
    EncodedRow live = base.at(key, time);
    if (isBare(built) && isBare(live) && !same(built, live)) {
      next.set(key, live);
      altered = true;
    }
  }

  private static boolean isBare(@Nullable EncodedRow row) {
    return row == null || !row.tags().next();
  }

  /**
   * Puts back the base's tags that the job dropped as expired. While the log's time is held, resent
   * increments must still find their windows, or they would open others that last into the present.
   */
  void keepDropped(JobTime jobTime) {
    long now = jobTime.now(time);
    for (EncodedRow row : base.all()) {
      if (row.expiresBy(now) && next.knows(row)) {
        var built = LaterBuilds.tags(next.at(row, time));
        var dropped = new Tags.Builder();
        for (TagCursor tag = row.tags(); tag.next(); ) {
          if (tag.deadline() > time
              && !built.containsKey(ByteBuffer.wrap(tag.name()))
              && jobTime.hadPassed(tag.deadline(), time)) {
            dropped.put(tag.name(), tag.value(), tag.deadline());
          }
        }
        Tags tags = dropped.build();
        if (!tags.equals(Tags.EMPTY)) {
          next.apply(List.of(Change.setTags(row.key(), tags).at(time)));
          altered = true;
        }
      }
    }
  }

  /**
   * Keeps expiry out of the delta. A row that reads as the base's becomes the base's, with whatever
   * that has yet to sweep. Any other loses its expired tags.
   */
  void sweep() {
    List<EncodedRow> expiring =
        Stream.concat(next.all().stream(), base.all().stream())
            .filter(row -> hasExpiredTag(row) && next.knows(row))
            .distinct()
            .toList();
    for (EncodedRow key : expiring) {
      EncodedRow shown = next.at(key, time);
      EncodedRow kept = same(shown, base.at(key, time)) ? base.get(key) : shown;
      altered |= !same(kept, next.get(key));
      next.set(key, kept);
    }
  }

  /** How much more of the build than of its base has expired between the position and now. */
  Weight lapsedBy(long now) {
    long bytes = 0;
    long rows = 0;
    for (EncodedRow row : sawDeadline && now > time ? next.all() : List.<EncodedRow>of()) {
      if (row.expiresBy(now)) {
        Weight own = lapsed(row, now);
        Weight old = lapsed(base.get(row), now);
        bytes += Math.max(0, own.bytes() - old.bytes());
        rows += Math.max(0, own.rows() - old.rows());
      }
    }
    return new Weight(bytes, rows);
  }

  private static Weight lapsed(@Nullable EncodedRow row, long now) {
    if (row == null) {
      return Weight.NONE;
    }
    EncodedRow left = row.at(now);
    return left == null
        ? new Weight(row.length(), 1)
        : new Weight((long) row.length() - left.length(), 0);
  }

  /** Reads a row only once, except the first that has a deadline. */
  private boolean hasExpiredTag(EncodedRow row) {
    sawDeadline = sawDeadline || row.expiresBy(Deadlines.LATEST);
    return sawDeadline && row.expiresBy(time);
  }

  private boolean same(@Nullable EncodedRow one, @Nullable EncodedRow other) {
    return one == null ? other == null : other != null && one.sameTags(other, comparer);
  }

  boolean sawDeadline() {
    return sawDeadline;
  }

  /** Whether it has changed a row of the build. */
  boolean altered() {
    return altered;
  }
}
