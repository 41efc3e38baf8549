package io.tidemark.replica;

import io.tidemark.core.Batch;
import io.tidemark.core.codec.MalformedException;

/**
 * Bounds how much of the log is unpacked at once, in changes and in bytes. Neither a count nor a
 * packed size says what a batch takes on the heap. A batch is never split, so the last one may pass
 * the bound.
 */
final class UnpackLimit {
  private static final int RAW_BYTES = 2 << 20;
  private static final int LARGE_CHANGES = 5000;

  /** A sweep counts as one change, but costs as many. The log has at most two a second. */
  private static final long SPAN_MILLIS = 4000;

  private long firstMillis = Long.MAX_VALUE;
  private long changesLeft;
  private long bytesLeft = RAW_BYTES;

  UnpackLimit(int changes) {
    changesLeft = changes;
  }

  /** Whether a batch unpacks to so much that a node's tables must take turns at the like. */
  static boolean isLarge(Batch batch) {
    var limit = new UnpackLimit(LARGE_CHANGES);
    limit.add(batch);
    return limit.full();
  }

  /** Is told of a batch before it is unpacked. */
  void add(Batch batch) {
    firstMillis = Math.min(firstMillis, batch.savedAtMillis());
    changesLeft =
        batch.savedAtMillis() - firstMillis > SPAN_MILLIS ? 0 : changesLeft - batch.count();
    try {
      bytesLeft -= batch.rawLength();
    } catch (MalformedException e) {
      bytesLeft = 0; // Unpacking it fails too.
    }
  }

  long rawBytes() {
    return RAW_BYTES - bytesLeft;
  }

  boolean tooLarge() {
    return bytesLeft <= 0;
  }

  boolean full() {
    return changesLeft <= 0 || tooLarge();
  }
}
