package io.tidemark.core;

import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;

/**
 * Names one published table. Its number alone does not, as origins that have lost a version give
 * that number to the next build.
 *
 * @param commit the point of its commit. One of a release before 0.4.0 has no epoch, and in place
 *     of an index the time of its commit, or 0 if even that is unknown
 */
public record VersionId(long number, Point commit) {
  /** Stands for the commit that a release before 0.4.0 made at this time, by the log's clock. */
  public static Point committedAt(long millis) {
    return new Point(0, millis);
  }

  /** Whether the two are known to be different versions that have one number. */
  public boolean isRivalOf(VersionId other) {
    boolean unknown =
        (commit.equals(Point.NONE) && !other.commit.hasEpoch())
            || (other.commit.equals(Point.NONE) && !commit.hasEpoch());
    return number == other.number && !commit.equals(other.commit) && !unknown;
  }

  public void write(FieldWriter out) {
    out.uint(1, number).message(2, commit::write);
  }

  public static VersionId read(FieldReader in) {
    return new VersionId(in.uint(1), in.message(2, Point::read));
  }
}
