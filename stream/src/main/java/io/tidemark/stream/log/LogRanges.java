package io.tidemark.stream.log;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A set of log positions, kept as merged stretches. Safe on any thread, and never blocks for long.
 */
public final class LogRanges {
  /** The positions after one, through another. */
  public record Stretch(long after, long through) {}

  private final TreeMap<Long, Long> throughByAfter = new TreeMap<>();

  synchronized void add(long after, long through) {
    if (after >= through) {
      return;
    }
    remove(after, through);
    Map.Entry<Long, Long> before = throughByAfter.floorEntry(after);
    Long following = throughByAfter.remove(through);
    throughByAfter.put(
        before != null && before.getValue() == after ? before.getKey() : after,
        following != null ? following : through);
  }

  synchronized void remove(long after, long through) {
    if (after >= through) {
      return;
    }
    Map.Entry<Long, Long> last = throughByAfter.lowerEntry(through);
    if (last != null && last.getValue() > through) {
      throughByAfter.put(through, last.getValue());
    }
    throughByAfter.subMap(after, through).clear();
    Map.Entry<Long, Long> first = throughByAfter.lowerEntry(after);
    if (first != null && first.getValue() > after) {
      throughByAfter.put(first.getKey(), after);
    }
  }

  /** Whether the position just after this one is held. */
  public synchronized boolean hasAfter(long position) {
    Map.Entry<Long, Long> stretch = throughByAfter.floorEntry(position);
    return stretch != null && stretch.getValue() > position;
  }

  /** The first stretch of the range that is not held; null if all of it is. */
  public synchronized @Nullable Stretch firstGap(long after, long through) {
    Map.Entry<Long, Long> held = throughByAfter.floorEntry(after);
    long from = held == null ? after : Math.max(after, held.getValue());
    Long next = throughByAfter.higherKey(from);
    return from >= through
        ? null
        : new Stretch(from, next == null ? through : Math.min(next, through));
  }

  /** Where the first stretch starts; 0 if there is none. */
  public synchronized long after() {
    return throughByAfter.isEmpty() ? 0 : throughByAfter.firstKey();
  }

  /** Where the last stretch ends; 0 if there is none. */
  public synchronized long through() {
    return throughByAfter.isEmpty() ? 0 : throughByAfter.lastEntry().getValue();
  }
}
