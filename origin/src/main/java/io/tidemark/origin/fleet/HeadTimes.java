package io.tidemark.origin.fleet;

import io.tidemark.core.Tick;
import java.util.Iterator;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * When the head stood where, from this origin's own ticks. It bounds a node's staleness from its
 * position alone, however long its report took to arrive. Safe on any thread.
 */
public final class HeadTimes {
  private static final int CAPACITY = 4_096;

  /** See {@link Tick}. */
  record Moment(long atNanos, long feedLagNanos) {}

  private final TreeMap<Long, Moment> byPosition = new TreeMap<>();

  public synchronized void add(Tick tick) {
    byPosition.merge(
        tick.position(),
        new Moment(tick.atNanos(), tick.feedLagNanos()),
        (one, other) -> one.atNanos > other.atNanos ? one : other);
    if (byPosition.size() > CAPACITY) {
      // Thinning the older half keeps recent answers exact, and makes old ones err early.
      Iterator<Long> positions = byPosition.keySet().iterator();
      for (int i = 0; i < CAPACITY / 2; i++) {
        positions.next();
        if (i % 2 == 1) {
          positions.remove();
        }
      }
    }
  }

  /** The last known time at which the head had not passed the position. */
  synchronized Optional<Moment> notPassed(long position) {
    return Optional.ofNullable(byPosition.floorEntry(position)).map(Map.Entry::getValue);
  }
}
