package io.tidemark.load;

import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;

/** Some changes in a row, by their number and their hash. */
record Stretch(int length, long hash) {
  static final int LONGEST = 4096;

  /** Takes the hashes of changes one by one, and gives that of any stretch which ends there. */
  static final class Window {
    private static final long BASE = 0x9E3779B97F4A7C15L;
    private static final long[] POWERS = new long[LONGEST + 1];

    static {
      POWERS[0] = 1;
      for (int i = 1; i < POWERS.length; i++) {
        POWERS[i] = POWERS[i - 1] * BASE;
      }
    }

    private final long[] totals = new long[LONGEST + 1];
    private long count;

    void add(long hash) {
      long total = total() * BASE + hash;
      totals[slot(++count)] = total;
    }

    long count() {
      return count;
    }

    /** The hash of all that was added. */
    long total() {
      return totals[slot(count)];
    }

    /** The hash of the last so many, of which there must be enough. */
    long last(int length) {
      return total() - totals[slot(count - length)] * POWERS[length];
    }

    boolean endsWith(Stretch stretch) {
      return count >= stretch.length && last(stretch.length) == stretch.hash;
    }

    private int slot(long index) {
      return Math.floorMod(index, totals.length);
    }
  }

  void encode(Encoder out) {
    out.varint(length).i64(hash);
  }

  static Stretch decode(Decoder in) {
    return new Stretch(in.upTo(LONGEST), in.i64());
  }
}
