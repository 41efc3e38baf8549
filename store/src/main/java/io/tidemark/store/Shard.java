package io.tidemark.store;

import io.tidemark.core.Digest;
import org.jspecify.annotations.Nullable;

/** One shard of one version. Readers use the volatile fields; the rest belong to the writer. */
final class Shard {
  final int number;
  volatile long index = Index.EMPTY;

  /** Set when its memory is found to be wrong. Only a replacement is trusted again. */
  volatile boolean damaged;

  /** Set while the origins' digest disagrees with it. */
  volatile boolean distrusted;

  /** Slots in use: rows and tombstones. */
  int slots;

  int rows;
  long rowBytes;
  Digest digest = Digest.ZERO;
  long lastTombstoneStep;

  /**
   * The same shard of another version, with an index of its own. Twins share the images of equal
   * rows, and an image is retired by the last of the two to let go of it.
   */
  @Nullable Shard twin;

  boolean discarded;

  Shard(int number) {
    this.number = number;
  }

  boolean refusesReads() {
    return damaged || distrusted;
  }

  long find(long keyHash, byte[] key) {
    return Index.find(index, keyHash, key, 0, key.length);
  }

  void count(Totals change) {
    rows += (int) change.rows();
    rowBytes += change.rowBytes();
    digest = digest.plus(change.digest());
  }

  Totals totals() {
    return new Totals(digest, rows, rowBytes);
  }
}
