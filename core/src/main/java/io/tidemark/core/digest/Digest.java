package io.tidemark.core.digest;

import com.dynatrace.hash4j.hashing.Hasher128;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.tidemark.core.Shards;
import io.tidemark.core.TagCursor;
import io.tidemark.core.Tags;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.row.Deadlines;
import io.tidemark.core.row.Numerals;
import io.tidemark.core.row.RowHasher;
import io.tidemark.core.row.TimedNumbers;
import java.util.HexFormat;

/** The 128-bit sum of the hashes of some rows. Order does not matter, and rows can be taken out. */
public record Digest(long high, long low) {
  public static final Digest ZERO = new Digest(0, 0);

  private static final Digest ONE = new Digest(0, 1);
  private static final Hasher128 HASHER = Hashing.xxh3_128();

  // With seeds of their own, so that no name, text and number can stand in for one another.
  private static final Hasher64 TEXTS = Hashing.xxh3_64(1);
  private static final Hasher64 NUMBERS = Hashing.xxh3_64(2);
  private static final Hasher64 DEADLINES = Hashing.xxh3_64(3);

  /**
   * The hash of one canonical row, which is its key behind the key's length and then its {@link
   * Tags}: one more than the sum of its tags' hashes, times its key's. So a change need hash only
   * the tags that it touches.
   *
   * @throws MalformedException if the bytes are no row
   */
  public static Digest ofRow(byte[] row, int offset, int length) {
    var in = new Decoder(row, offset, length);
    int keyLength = in.count();
    int key = in.skip(keyLength);
    return ofTags(row, in.offset(), offset + length).asRow(row, key, keyLength);
  }

  /** Makes the hash of a row from the sum of all its tags. */
  public Digest asRow(byte[] key, int offset, int length) {
    return plus(ONE).forKey(key, offset, length);
  }

  /**
   * The sum of the hashes of the canonical tags in this range, and of their size. A tag's is the
   * full product of its name's and its value's, so a {@link RowHasher} need spell out neither.
   */
  public static Digest ofTags(byte[] tags, int from, int end) {
    long high = 0;
    long low = (long) end - from;
    for (var tag = new TagCursor().reset(tags, from, end - from); tag.next(); ) {
      long name = ofName(tags, tag.nameOffset(), tag.nameLength());
      long value = ofValue(tags, tag.valueOffset(), tag.valueLength(), tag.deadline());
      high += Math.unsignedMultiplyHigh(name, value) + carry(low, name * value);
      low += name * value;
    }
    return new Digest(high, low);
  }

  /** Never 0. */
  public static long ofName(byte[] name, int offset, int length) {
    return Shards.hash(name, offset, length) | Long.MIN_VALUE;
  }

  public static long ofValue(byte[] value, int offset, int length) {
    long number = Numerals.parse(value, offset, length);
    return number == Numerals.NONE
        ? TEXTS.hashBytesToLong(value, offset, length)
        : ofNumber(number);
  }

  /** Of a value together with its deadline, which may be {@link Deadlines#NEVER}. */
  public static long ofValue(byte[] value, int offset, int length, long deadline) {
    if (deadline == Deadlines.NEVER) {
      return ofValue(value, offset, length);
    }
    long number = TimedNumbers.parse(value, offset, length, deadline);
    return number == Numerals.NONE
        ? DEADLINES.hashLongLongToLong(ofValue(value, offset, length), deadline)
        : ofNumber(number);
  }

  /** Of a number as {@link TimedNumbers#parse} gives it. No two have the same hash. */
  public static long ofNumber(long number) {
    return NUMBERS.hashLongToLong(number);
  }

  /** The carry out of a sum, without a branch that could not be foreseen. */
  public static long carry(long a, long b) {
    return ((a & b) | ((a | b) & ~(a + b))) >>> 63;
  }

  /**
   * Multiplies a sum of tags by a key's hash. That is made odd, so no two sums give one product.
   */
  public Digest forKey(byte[] key, int offset, int length) {
    Digest factor = ofBytes(key, offset, length);
    long odd = factor.low | 1;
    return new Digest(
        Math.unsignedMultiplyHigh(low, odd) + high * odd + low * factor.high, low * odd);
  }

  public static Digest ofBytes(byte[] bytes, int offset, int length) {
    var hash = HASHER.hashBytesTo128Bits(bytes, offset, length);
    return new Digest(hash.getMostSignificantBits(), hash.getLeastSignificantBits());
  }

  public Digest plus(Digest other) {
    return new Digest(high + other.high + carry(low, other.low), low + other.low);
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

  /** From {@link #toString}. */
  public static Digest parse(String text) {
    return new Digest(
        HexFormat.fromHexDigitsToLong(text, 0, 16), HexFormat.fromHexDigitsToLong(text, 16, 32));
  }

  @Override
  public String toString() {
    return "%016x%016x".formatted(high, low);
  }
}
