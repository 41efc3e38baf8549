package io.tidemark.core.row;

import java.util.Arrays;

/** A canonical row's tags, taken apart: what packing works out, and unpacking knows already. */
public final class TagList {
  /** The canonical row, which the offsets point into. */
  byte[] row = {};

  int count;

  /** Where each tag starts, and after them where the last one ends. */
  int[] starts = new int[1];

  int[] ids = {};

  /** As {@link TimedNumbers#parse} gives them. */
  long[] numbers = {};

  void reserve(int tags) {
    if (tags > ids.length) {
      int capacity = Math.max(tags, 2 * ids.length + 64);
      starts = Arrays.copyOf(starts, capacity + 1);
      ids = Arrays.copyOf(ids, capacity);
      numbers = Arrays.copyOf(numbers, capacity);
    }
  }

  /** Forgets the row. */
  public void clear() {
    count = 0;
  }

  int nameLength(int tag) {
    return lengthAt(starts[tag]);
  }

  int nameOffset(int tag) {
    return after(starts[tag]);
  }

  /** Where the name ends, and the deadline or the value's length starts. */
  int nameEnd(int tag) {
    return nameOffset(tag) + nameLength(tag);
  }

  int valueOffset(int tag) {
    int at = nameEnd(tag);
    return after(Deadlines.markedAt(row, at) ? at + Deadlines.BYTES : at);
  }

  long deadline(int tag) {
    int at = nameEnd(tag);
    return Deadlines.markedAt(row, at)
        ? Deadlines.read(row, at + Deadlines.MARK_BYTES)
        : Deadlines.NEVER;
  }

  /** Works out the number of the tag that ends here, from its text. */
  long parse(int tag, int end) {
    int value = valueOffset(tag);
    return TimedNumbers.parse(row, value, end - value, deadline(tag));
  }

  // No length in a row that can be packed takes more than two bytes.
  private int lengthAt(int at) {
    return row[at] >= 0 ? row[at] : (row[at] & 0x7F) | row[at + 1] << 7;
  }

  private int after(int prefix) {
    return prefix + (row[prefix] >= 0 ? 1 : 2);
  }
}
