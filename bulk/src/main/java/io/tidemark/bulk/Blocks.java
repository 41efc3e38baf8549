package io.tidemark.bulk;

/** A chunk is stored and requested in blocks, so that a large one blocks no link for long. */
final class Blocks {
  /** Part of the wire and disk formats. */
  static final int BYTES = 128 << 10;

  private Blocks() {}

  static int count(int chunkBytes) {
    return Math.max(1, Math.ceilDiv(chunkBytes, BYTES));
  }

  static int length(int chunkBytes, int block) {
    return Math.min(BYTES, chunkBytes - block * BYTES);
  }
}
