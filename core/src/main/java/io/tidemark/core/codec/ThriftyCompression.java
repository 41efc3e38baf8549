package io.tidemark.core.codec;

/**
 * {@link Compression} for a run of like pieces, such as packed numbers, that may not compress at
 * all. After one that does not, it leaves the next few as they are. Belongs to one thread.
 */
public final class ThriftyCompression {
  private static final int UNTRIED = 15;

  /** A smaller piece says nothing of the next. */
  private static final int TELLING_BYTES = 2048;

  private int untried;

  /** As {@link Compression#pack}. */
  public void pack(byte[] raw, int length, Encoder out) {
    if (untried > 0) {
      untried--;
      out.varint(length).bytes(raw, 0, length);
      return;
    }
    int start = out.length();
    Compression.pack(raw, length, out);
    if (length >= TELLING_BYTES && out.length() - start > length - length / 32) {
      untried = UNTRIED;
    }
  }
}
