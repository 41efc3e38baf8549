package io.tidemark.replica;

import io.tidemark.core.Digest;
import io.tidemark.core.StateDigest;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The last few thousand batch ends that one state passed, to hold ticks and digests against. */
final class Trail {
  /** At the highest batch rate, several times the age of an agreed digest. */
  private static final int CAPACITY = 4096;

  /** A state, and a time by which its position had been saved. */
  record Point(long version, long position, long chain, Digest digest, long reachedAtNanos) {}

  private final TreeMap<Long, Point> points = new TreeMap<>();

  synchronized void add(Point point) {
    points.put(point.position(), point);
    if (points.size() > CAPACITY) {
      points.pollFirstEntry();
    }
  }

  synchronized void clear() {
    points.clear();
  }

  synchronized @Nullable Point at(long position) {
    return points.get(position);
  }

  synchronized @Nullable Point after(long position) {
    var entry = points.higherEntry(position);
    return entry == null ? null : entry.getValue();
  }

  /** How a state compares with the digest that the origins agree on. */
  record Comparison(long position, boolean matches) {}

  /** Compares at the newest position that is both agreed and on this trail, if there is one. */
  @Nullable Comparison compare(long version, List<StateDigest> agreed) {
    for (StateDigest theirs : agreed.reversed()) {
      Point ours = theirs.version() == version ? at(theirs.position()) : null;
      if (ours != null) {
        return new Comparison(ours.position(), ours.digest().equals(theirs.digest()));
      }
    }
    return null;
  }
}
