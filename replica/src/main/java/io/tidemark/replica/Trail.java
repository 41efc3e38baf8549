package io.tidemark.replica;

import io.tidemark.core.Groups;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.digest.GroupDigests;
import io.tidemark.core.digest.StateDigest;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The last few thousand batch ends that one state passed, to hold ticks and digests against. */
final class Trail {
  /** At the highest batch rate, several times the age of an agreed digest. */
  private static final int CAPACITY = 4096;

  /** How many old points are dropped at a time. */
  private static final int TRIM = 256;

  /** Votes are on the last second, and the digests of all groups take kilobytes. */
  private static final int WITH_GROUPS = 512;

  /**
   * A state, and a time by which its position had been saved.
   *
   * @param digest null if the table did not stop here
   * @param groups only at an origin, and only while the point is recent
   */
  record Point(
      long version,
      long position,
      long chain,
      @Nullable Digest digest,
      long reachedAtNanos,
      GroupDigests groups) {
    Point(long version, long position, long chain, @Nullable Digest digest, long reachedAtNanos) {
      this(version, position, chain, digest, reachedAtNanos, GroupDigests.NONE);
    }

    Point with(GroupDigests others) {
      return new Point(version, position, chain, digest, reachedAtNanos, others);
    }
  }

  /** In order of position. */
  private final List<Point> points = new ArrayList<>();

  synchronized void add(Point point) {
    while (!points.isEmpty() && points.getLast().position() >= point.position()) {
      points.removeLast();
    }
    points.add(point);
    int aged = points.size() - 1 - WITH_GROUPS;
    if (aged >= 0 && points.get(aged).groups().ends() != 0) {
      points.set(aged, points.get(aged).with(GroupDigests.NONE));
    }
    if (points.size() > CAPACITY + TRIM) {
      points.subList(0, TRIM).clear();
    }
  }

  /** Becomes the same as another, whose states have this version's number from now on. */
  void copy(Trail other, long version) {
    List<Point> theirs;
    synchronized (other) {
      theirs = List.copyOf(other.points);
    }
    synchronized (this) {
      points.clear();
      theirs.forEach(at ->
          points.add(
              new Point(
                  version,
                  at.position(),
                  at.chain(),
                  at.digest(),
                  at.reachedAtNanos(),
                  at.groups())));
    }
  }

  synchronized void clear() {
    points.clear();
  }

  synchronized @Nullable Point at(long position) {
    int index = firstAfter(position) - 1;
    return index >= 0 && points.get(index).position() == position ? points.get(index) : null;
  }

  synchronized @Nullable Point last() {
    return points.isEmpty() ? null : points.getLast();
  }

  synchronized @Nullable Point after(long position) {
    int index = firstAfter(position);
    return index < points.size() ? points.get(index) : null;
  }

  /** Ticks and digests are recent, so a walk from the end touches less than a binary search. */
  private int firstAfter(long position) {
    int index = points.size();
    while (index > 0 && points.get(index - 1).position() > position) {
      index--;
    }
    return index;
  }

  /** How a state compares with the digest that the origins agree on. */
  record Comparison(long position, boolean matches) {}

  /** Compares at the newest position that is both agreed and on this trail, if there is one. */
  @Nullable Comparison compare(long version, List<StateDigest> agreed, Groups held) {
    for (StateDigest theirs : agreed.reversed()) {
      Point ours = theirs.version() == version ? at(theirs.position()) : null;
      Digest right = ours == null ? null : theirs.digestOf(held);
      if (ours != null && ours.digest() != null && right != null) {
        return new Comparison(ours.position(), ours.digest().equals(right));
      }
    }
    return null;
  }
}
