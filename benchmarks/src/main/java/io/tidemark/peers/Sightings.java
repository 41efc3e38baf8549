package io.tidemark.peers;

import java.util.Arrays;

/** When one reader first showed each write. One thread records, and any may read. */
final class Sightings {
  private volatile long[] nanos = new long[1 << 15];
  private volatile int last;

  void reached(int write) {
    if (write <= last) {
      return;
    }
    if (write >= nanos.length) {
      nanos = Arrays.copyOf(nanos, 2 * write);
    }
    Arrays.fill(nanos, last + 1, write + 1, System.nanoTime());
    last = write;
  }

  int last() {
    return last;
  }

  /** When a write, up to the last, was first shown. */
  long nanos(int write) {
    return nanos[write];
  }
}
