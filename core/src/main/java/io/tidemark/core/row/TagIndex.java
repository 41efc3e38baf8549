package io.tidemark.core.row;

import io.tidemark.core.TagCursor;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Finds names in encoded tags. It walks each tag at most once, and searches what it has walked. */
final class TagIndex {
  private static final int[] NONE = {};

  final byte[] array;
  final int from;
  final int to;

  private final TagCursor tag = new TagCursor();
  private int[] starts = NONE;
  private int count;
  private int walked;

  /** 0 until it is asked for. */
  private long earliestDeadline;

  TagIndex(byte[] array, int from, int to) {
    this.array = array;
    this.from = from;
    this.to = to;
    walked = from;
  }

  /** The tag of this name, or null. Either way, {@link #start} then says where it belongs. */
  @Nullable TagCursor find(byte[] name) {
    int order = count == 0 ? -1 : compareAt(count - 1, name);
    if (order > 0) {
      order = search(name);
    } else if (order < 0) {
      order = walk(name);
    }
    return order == 0 ? tag : null;
  }

  long earliestDeadline() {
    if (earliestDeadline == 0) {
      earliestDeadline = Deadlines.earliest(array, from, to);
    }
    return earliestDeadline;
  }

  int start() {
    return tag.start();
  }

  private int search(byte[] name) {
    int low = 0;
    for (int high = count - 1; low < high; ) {
      int middle = (low + high) >>> 1;
      if (compareAt(middle, name) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return compareAt(low, name);
  }

  private int walk(byte[] name) {
    int order = -1;
    tag.reset(array, walked, to - walked);
    while (order < 0 && tag.next()) {
      if (count == starts.length) {
        starts = Arrays.copyOf(starts, Math.max(64, 2 * count));
      }
      starts[count++] = tag.start();
      walked = tag.valueOffset() + tag.valueLength();
      order = tag.compareName(name, 0, name.length);
    }
    return order;
  }

  private int compareAt(int number, byte[] name) {
    tag.reset(array, starts[number], to - starts[number]).next();
    return tag.compareName(name, 0, name.length);
  }
}
