package io.tidemark.store;

import io.tidemark.store.layout.BlockChecksum;
import java.util.Arrays;

/**
 * A row's next image, worked out on the heap. It holds for as long as the row has this slot.
 *
 * @param row as an {@link ImagePacker} left it, in the first {@code length} bytes
 * @param length 0 if the row stays absent
 */
record NextImage(
    long previous,
    boolean exists,
    byte[] row,
    int length,
    Totals difference,
    int anomalies,
    long sum) {
  NextImage(
      long previous, boolean exists, byte[] row, int length, Totals difference, int anomalies) {
    this(previous, exists, row, length, difference, anomalies, BlockChecksum.sumOf(row, 0, length));
  }

  /** The same with bytes of its own. */
  NextImage copy() {
    return new NextImage(
        previous, exists, Arrays.copyOf(row, length), length, difference, anomalies, sum);
  }
}
