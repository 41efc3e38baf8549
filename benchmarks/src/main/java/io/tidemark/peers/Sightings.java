package io.tidemark.peers;

/** When one reader first showed each change. One thread records, and any may read. */
final class Sightings {
  private final long[] nanos;
  private volatile int position;

  Sightings(int changes) {
    nanos = new long[changes + 1];
  }

  void reached(int through) {
    long now = System.nanoTime();
    for (int next = position + 1; next <= through; next++) {
      nanos[next] = now;
    }
    position = Math.max(position, through);
  }

  int position() {
    return position;
  }

  /** A change that was never shown counts until now. */
  long nanos(int change) {
    return change <= position ? nanos[change] : System.nanoTime();
  }
}
