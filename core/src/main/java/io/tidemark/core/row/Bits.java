package io.tidemark.core.row;

/** Appends fields of up to 56 bits to an array. It writes zeros over the word that follows them. */
final class Bits {
  private static final int MAX_BITS = 56;

  private final byte[] to;
  private int at;
  private long pending;
  private int count;

  Bits(byte[] to, int at) {
    this.to = to;
    this.at = at;
  }

  /** The field of this width at a bit, counted from the byte at {@code start}. */
  static long read(byte[] from, int start, int bit, int width) {
    return (RowLayout.word(from, start + (bit >>> 3)) >>> (bit & 7)) & RowLayout.mask(width);
  }

  void add(long value, int width) {
    pending |= value << count;
    count += width;
    RowLayout.putWord(to, at, pending);
    at += count >>> 3;
    pending >>>= count & ~7;
    count &= 7;
  }

  void copy(byte[] from, int start, int firstBit, int endBit) {
    for (int bit = firstBit; bit < endBit; bit += MAX_BITS) {
      int width = Math.min(MAX_BITS, endBit - bit);
      add(read(from, start, bit, width), width);
    }
  }

  int end() {
    return at + ((count + 7) >>> 3);
  }
}
