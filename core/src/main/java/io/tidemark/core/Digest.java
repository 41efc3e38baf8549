package io.tidemark.core;

import com.dynatrace.hash4j.hashing.Hasher128;
import com.dynatrace.hash4j.hashing.Hashing;

/** The 128-bit sum of the hashes of some rows. Order does not matter, and rows can be taken out. */
public record Digest(long high, long low) {
  public static final Digest ZERO = new Digest(0, 0);

  private static final Hasher128 HASHER = Hashing.xxh3_128();

  /** The hash of one encoded row: its key behind the key's length, then its {@link Tags}. */
  public static Digest ofRow(byte[] row, int offset, int length) {
    var hash = HASHER.hashBytesTo128Bits(row, offset, length);
    return new Digest(hash.getMostSignificantBits(), hash.getLeastSignificantBits());
  }

  public Digest plus(Digest other) {
    long sum = low + other.low;
    return new Digest(high + other.high + (Long.compareUnsigned(sum, low) < 0 ? 1 : 0), sum);
  }

  public Digest minus(Digest other) {
    long borrow = Long.compareUnsigned(low, other.low) < 0 ? 1 : 0;
    return new Digest(high - other.high - borrow, low - other.low);
  }

  public void encode(Encoder out) {
    out.i64(high).i64(low);
  }

  public static Digest decode(Decoder in) {
    return new Digest(in.i64(), in.i64());
  }

  @Override
  public String toString() {
    return "%016x%016x".formatted(high, low);
  }
}
