package io.tidemark.publish.build;

import io.tidemark.core.Change;
import io.tidemark.core.Deadlines;
import io.tidemark.core.RowComparer;
import io.tidemark.core.TagCursor;
import io.tidemark.core.Tags;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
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
   *
   * @param expiring whether the table has ever had a deadline
   */
  void fit(EncodedRow key, Crossing crossing, boolean expiring) {
    takeWindows(key, crossing.reordered());
    EncodedRow built = shown(next, key);
    EncodedRow live = shown(base, key);
    if (expiring && isBare(built) && isBare(live) && !same(built, live)) {
      next.set(key, live);
      altered = true;
    }
  }

  private static boolean isBare(@Nullable EncodedRow row) {
    return row == null || !row.tags().next();
  }

  /**
   * Increments with a window do not commute, so a counter that took them out of order gets the
   * base's value and deadline.
   *
   * @param counters as {@link Crossing#reordered} gives them
   */
  private void takeWindows(EncodedRow key, Map<ByteBuffer, Boolean> counters) {
    counters.forEach((name, windowed) -> {
      Tags live = only(base.get(key), name);
      Tags built = only(next.get(key), name);
      if ((windowed || live.hasDeadlines() || built.hasDeadlines()) && !live.equals(built)) {
        // Nothing has removed it since an increment, so the base lacks it only if it has expired.
        Tags taken = live.equals(Tags.EMPTY) ? built.withDeadline(1) : live;
        next.apply(List.of(Change.setTags(key.key(), taken).at(time)));
        altered = true;
      }
    });
  }

  private static Tags only(@Nullable EncodedRow row, ByteBuffer name) {
    for (TagCursor tag = row == null ? Tags.EMPTY.cursor() : row.tags(); tag.next(); ) {
      if (name.equals(ByteBuffer.wrap(tag.name()))) {
        return new Tags.Builder().put(tag.name(), tag.value(), tag.deadline()).build();
      }
    }
    return Tags.EMPTY;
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
      EncodedRow shown = shown(next, key);
      EncodedRow kept = same(shown, shown(base, key)) ? base.get(key) : shown;
      altered |= !same(kept, next.get(key));
      next.set(key, kept);
    }
  }

  /** Reads a row only once, except the first that has a deadline. */
  private boolean hasExpiredTag(EncodedRow row) {
    sawDeadline = sawDeadline || row.expiresBy(Deadlines.LATEST);
    return sawDeadline && row.expiresBy(time);
  }

  private @Nullable EncodedRow shown(Rows table, EncodedRow key) {
    EncodedRow row = table.get(key);
    return row == null ? null : row.at(time);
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
