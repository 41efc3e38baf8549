package io.tidemark.store.memory;

/**
 * Which of a slab's cells are taken, and which of those are wanted: not yet on their way to being
 * freed. A cell's two bits share a cache line, and no call but a walk reads more than two others.
 */
final class Cells {
  private static final int TAKEN = 0;
  private static final int WANTED = 1;

  /** For each group of 64 cells, a word of each kind. */
  private final long[] bits;

  /** A bit for each group, which is set while all its cells are taken. */
  private final long[] full;

  Cells(int count) {
    bits = new long[2 * Math.ceilDiv(count, Long.SIZE)];
    full = new long[Math.ceilDiv(count, Long.SIZE * Long.SIZE)];
  }

  /** Takes the lowest free cell, of which there must be one. */
  int take() {
    int word = 0;
    while (full[word] == -1) {
      word++;
    }
    int group = word * Long.SIZE + Long.numberOfTrailingZeros(~full[word]);
    int cell = group * Long.SIZE + Long.numberOfTrailingZeros(~bits[2 * group + TAKEN]);
    take(cell);
    return cell;
  }

  void take(int cell) {
    int group = cell >>> 6;
    bits[2 * group + TAKEN] |= 1L << cell;
    bits[2 * group + WANTED] |= 1L << cell;
    if (bits[2 * group + TAKEN] == -1) {
      full[group >>> 6] |= 1L << group;
    }
  }

  private static int at(int cell, int kind) {
    return 2 * (cell >>> 6) + kind;
  }

  /** For any number, as a rotted address may lie past the last cell. */
  boolean wanted(int cell) {
    return (wordOf(cell) >>> cell & 1) != 0;
  }

  long wordOf(int cell) {
    return at(cell, WANTED) < bits.length ? bits[at(cell, WANTED)] : 0;
  }

  void unwant(int cell) {
    bits[at(cell, WANTED)] &= ~(1L << cell);
  }

  void free(int cell) {
    bits[at(cell, TAKEN)] &= ~(1L << cell);
    full[cell >>> 12] &= ~(1L << (cell >>> 6));
  }

  /** The first wanted cell from this one on, or -1. */
  int nextWanted(int from) {
    return next(from, WANTED);
  }

  /** The first taken cell from this one on, or -1. */
  int nextTaken(int from) {
    return next(from, TAKEN);
  }

  private int next(int from, int kind) {
    long mask = -1L << from;
    for (int at = at(from, kind); at < bits.length; at += 2, mask = -1) {
      if ((bits[at] & mask) != 0) {
        return at / 2 * Long.SIZE + Long.numberOfTrailingZeros(bits[at] & mask);
      }
    }
    return -1;
  }
}
