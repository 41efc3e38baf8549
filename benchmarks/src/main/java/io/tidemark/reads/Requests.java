package io.tidemark.reads;

import java.util.BitSet;
import java.util.SplittableRandom;

/** A ring of keys to look up with their right answers, laid out to be read in sequence. */
final class Requests {
  /** Far more rows than any processor's cache holds. */
  static final int COUNT = 1 << 22;

  /** Holds the widest row of the workload. */
  static final int BUFFER_BYTES = 64 << 10;

  /** The answer for a row that changes are flowing into, which is checked at the end instead. */
  private static final int ANY = 0;

  private final int keyBytes;
  private final byte[] keys;
  final int[] rowPrints = new int[COUNT];
  final int[] tagPrints = new int[COUNT];
  final int[] nextRowPrints = new int[COUNT];

  Requests(Dataset data, boolean hot, BitSet changing) {
    keyBytes = data.key(0).length;
    keys = new byte[COUNT * keyBytes];
    var random = new SplittableRandom(data.workload.seed());
    for (int i = 0; i < COUNT; i++) {
      int key = hot ? data.workload.hotKey(random) : random.nextInt(data.workload.rows());
      System.arraycopy(data.key(key), 0, keys, i * keyBytes, keyBytes);
      if (!changing.get(key)) {
        rowPrints[i] = data.rowPrints[key];
        tagPrints[i] = data.tagPrints[key];
        nextRowPrints[i] = data.nextRowPrints[key];
      }
    }
  }

  byte[] newKeyBuffer() {
    return new byte[keyBytes];
  }

  byte[] key(int request, byte[] into) {
    System.arraycopy(keys, request * keyBytes, into, 0, keyBytes);
    return into;
  }

  static void check(int expected, byte[] answer, int length) {
    int found = Dataset.fingerprint(answer, length);
    if (found != expected && expected != ANY) {
      throw new AssertionError("a wrong answer");
    }
  }

  static void checkPresent(int expected, boolean present) {
    if (!present && expected != ANY) {
      throw new AssertionError("a missing row");
    }
  }
}
