package io.tidemark.publish.erasure;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Where one feed's sources ended soon after each erasure that the feed has yet to pass. A record
 * past such an end is newer than the erasure, though the feed is behind. Safe on any thread.
 */
final class ErasureDates {
  private static final int MOST_OFFSETS = 1 << 14;

  /** By a position that the log had reached before they were read. */
  private final NavigableMap<Long, Map<String, Long>> ends = new TreeMap<>();

  /**
   * @param passed the feed has saved all that it had when the log stood here
   * @param lastErasure the position of the latest
   */
  synchronized void note(long position, Map<String, Long> read, long passed, long lastErasure) {
    ends.headMap(passed, true).clear();
    long dated = ends.isEmpty() ? passed : ends.lastKey();
    if (lastErasure > dated && position > dated) {
      if (ends.size() * read.size() >= MOST_OFFSETS) {
        ends.pollLastEntry(); // Its erasures are then dated by this later reading.
      }
      ends.put(position, Map.copyOf(read));
    }
  }

  synchronized boolean isNewer(String source, long offset, long erasedAt) {
    var next = ends.ceilingEntry(erasedAt);
    return next != null && offset > next.getValue().getOrDefault(source, Long.MAX_VALUE);
  }
}
