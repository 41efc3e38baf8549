package io.tidemark.publish.merge;

import io.tidemark.publish.merge.Counter.Count;
import io.tidemark.publish.merge.Counter.Increment;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** The last window of some increments, for any deadline that their counter had before them. */
final class Windows {
  /** Opened by the increment at a position. */
  record Window(long position, Count count) {}

  private final List<Increment> increments;

  /** The latest time so far. Increments that were sent again have their own, in any order. */
  private final long[] times;

  /** The sum of each increment and all later ones. */
  private final long[] sums;

  /** Which increment opens the last window if this one opens any. */
  private final int[] lastOpeners;

  /** The increments are in the log's order. */
  Windows(List<Increment> increments) {
    this.increments = increments;
    int count = increments.size();
    times = increments.stream().mapToLong(Increment::time).toArray();
    for (int i = 1; i < count; i++) {
      times[i] = Math.max(times[i], times[i - 1]);
    }
    sums = new long[count + 1];
    lastOpeners = new int[count];
    for (int i = count - 1; i >= 0; i--) {
      sums[i] = sums[i + 1] + increments.get(i).by();
      int next = Math.max(i + 1, firstFrom(increments.get(i).deadline()));
      lastOpeners[i] = next == count ? i : lastOpeners[next];
    }
  }

  /** Null if they all join the earlier counter, whose deadline is 0 if there was none. */
  @Nullable Window last(long earlierDeadline) {
    return lastFrom(firstFrom(earlierDeadline));
  }

  /** The same for the increments from a position on, with no counter before them. */
  @Nullable Window lastSince(long position) {
    return lastFrom(firstSincePosition(position));
  }

  /** The first increment from a position on; or null. */
  @Nullable Increment firstSince(long position) {
    int first = firstSincePosition(position);
    return first == increments.size() ? null : increments.get(first);
  }

  private @Nullable Window lastFrom(int first) {
    return first == increments.size() ? null : openedBy(lastOpeners[first]);
  }

  private Window openedBy(int index) {
    Increment opener = increments.get(index);
    return new Window(opener.position(), new Count(sums[index], opener.deadline()));
  }

  private int firstFrom(long time) {
    return first(i -> times[i], time);
  }

  private int firstSincePosition(long position) {
    return first(i -> increments.get(i).position(), position);
  }

  /** By binary search, as a busy counter is asked about once for each of its increments. */
  private int first(IntToLongFunction order, long from) {
    int low = 0;
    for (int high = increments.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (order.applyAsLong(middle) < from) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
