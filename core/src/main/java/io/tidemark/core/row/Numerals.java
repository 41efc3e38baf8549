package io.tidemark.core.row;

import static io.tidemark.core.row.RowLayout.putWord;
import static io.tidemark.core.row.RowLayout.word;
import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;

/**
 * Values as numbers, and back to the very same bytes.
 *
 * <p>A value is a number if printing gives its bytes: no plus, no leading zero, no negative zero,
 * and at most 16 digits, 8 of them after the point. Other values that have only digits and a few
 * separators, such as {@code 1799000000:17}, take a nibble for each character.
 */
public final class Numerals {
  /** What {@link #parse} returns for a value that is not a number. */
  public static final long NONE = Long.MIN_VALUE;

  /** The room that {@link #print} needs, whatever it is given. */
  public static final int ROOM_BYTES = 48;

  /** The most digits after the point. */
  public static final int MAX_SCALE = 8;

  private static final int MAX_DIGITS = 16;
  private static final long EIGHT_DIGITS = 100_000_000;
  private static final long ZEROS = 0x3030303030303030L;
  private static final long PAST_NINE = 0x7676767676767676L;
  private static final long HIGH_BITS = 0x8080808080808080L;
  private static final long[] POWERS = new long[16];
  private static final byte[] SYMBOLS = "0123456789.:-,_|".getBytes(US_ASCII);
  private static final byte[] NIBBLES = new byte[256];

  /** The two characters of each byte of nibbles. */
  private static final char[] PAIRS = new char[256];

  /**
   * Four digits, one to a byte. Looking them up takes half the instructions of working them out.
   */
  private static final int[] FOURS = new int[10_000];

  /** For up to three digits that eight more follow: the length of all, and then those three. */
  private static final int[] LEADS = new int[1024];

  static {
    for (int i = 1; i < 1000; i++) {
      byte[] digits = Arrays.copyOf(Integer.toString(i).getBytes(US_ASCII), 3);
      LEADS[i] =
          (i < 10 ? 9 : i < 100 ? 10 : 11) | digits[0] << 8 | digits[1] << 16 | digits[2] << 24;
    }
    for (int i = 0; i < FOURS.length; i++) {
      FOURS[i] = i / 1000 | i / 100 % 10 << 8 | i / 10 % 10 << 16 | i % 10 << 24;
    }
    Arrays.setAll(POWERS, exponent -> Math.powExact(10L, exponent));
    Arrays.fill(NIBBLES, (byte) -1);
    for (int i = 0; i < SYMBOLS.length; i++) {
      NIBBLES[SYMBOLS[i]] = (byte) i;
    }
    for (int i = 0; i < PAIRS.length; i++) {
      PAIRS[i] = (char) (SYMBOLS[i & 15] | SYMBOLS[i >>> 4] << 8);
    }
  }

  private Numerals() {}

  public static long powerOfTen(int exponent) {
    return POWERS[exponent];
  }

  /** The value's digits as a number, above four bits that count those after the point. */
  public static long parse(byte[] text, int offset, int length) {
    if (length == 0 || length > MAX_DIGITS + 2) {
      return NONE;
    }
    int end = offset + length;
    if (length > 8 && length <= MAX_DIGITS && text[offset] != '0') {
      long upper = (word(text, offset) ^ ZEROS) << (8 * (MAX_DIGITS - length));
      long lower = word(text, end - 8) ^ ZEROS;
      if (((upper | (upper + PAST_NINE) | lower | (lower + PAST_NINE)) & HIGH_BITS) == 0) {
        return (gather(upper) * EIGHT_DIGITS + gather(lower)) << 4;
      }
    }
    boolean negative = text[offset] == '-';
    int first = negative ? offset + 1 : offset;
    int point = end;
    long digits = 0;
    for (int at = first; at < end; at++) {
      int digit = text[at] - '0';
      if (digit >= 0 && digit <= 9) {
        digits = digits * 10 + digit;
      } else if (text[at] == '.' && point == end && at + 1 < end) {
        point = at;
      } else {
        return NONE;
      }
    }
    int scale = Math.max(0, end - point - 1);
    int whole = point - first;
    if (whole == 0
        || (whole > 1 && text[first] == '0')
        || (negative && digits == 0)
        || scale > MAX_SCALE
        || whole + scale > MAX_DIGITS) {
      return NONE;
    }
    return (negative ? -digits : digits) << 4 | scale;
  }

  /** Prints a number, as {@link #parse} gives it, behind its length. Returns the end. */
  static int printValue(long number, byte[] out, int at) {
    long whole = Long.rotateRight(number, 4);
    // Counts, and times in seconds.
    if (whole >>> 36 == 0) {
      int upper = (int) (((whole >>> 8) * 2_882_303_762L) >>> 50);
      if (upper != 0) {
        int lead = LEADS[upper & (LEADS.length - 1)];
        int end = at + 1 + (lead & 0xFF);
        putWord(out, at, lead);
        putWord(out, end - 8, spread((int) whole - upper * (int) EIGHT_DIGITS) | ZEROS);
        return end;
      }
    }
    int end = print(number >> 4, (int) number & 15, out, at + 1);
    out[at] = (byte) (end - at - 1);
    return end;
  }

  /** What {@link #printValue} prints; 0 if {@link #parse} would not give the number back. */
  static int printedBytes(long number) {
    long size = Math.abs(number >> 4);
    int scale = (int) number & 15;
    if (size >= EIGHT_DIGITS * EIGHT_DIGITS || scale > MAX_SCALE) {
      return 0;
    }
    int fewest = (RowLayout.bits(size) * 1233) >>> 12; // Times the logarithm of 2.
    int digits = fewest + (fewest < POWERS.length && size >= POWERS[fewest] ? 1 : 0);
    return 1 + (int) (number >>> 63) + Math.max(digits, scale + 1) + Integer.signum(scale);
  }

  /** Prints a number with {@code scale} of its digits after the point, and returns the end. */
  public static int print(long digits, int scale, byte[] out, int offset) {
    if (digits < 0) {
      out[offset] = '-';
      return printUnsigned(-digits, scale, out, offset + 1);
    }
    return printUnsigned(digits, scale, out, offset);
  }

  private static int printUnsigned(long digits, int scale, byte[] out, int at) {
    long last;
    int end;
    if (digits < EIGHT_DIGITS && scale < 8) {
      last = spread((int) digits);
      end = putFrom(last, 7 - scale, out, at);
    } else {
      long upper = digits / EIGHT_DIGITS;
      last = spread((int) (digits - upper * EIGHT_DIGITS));
      end = putFrom(spread((int) (upper % EIGHT_DIGITS)), 7, out, at) + 8;
      putWord(out, end - 8, last | ZEROS);
    }
    if (scale == 0) {
      return end;
    }
    out[end - scale] = '.';
    putWord(out, end - scale + 1, (last | ZEROS) >>> (64 - 8 * scale));
    return end + 1;
  }

  /** Prints eight digits, less as many as {@code most} leading zeros, and returns the end. */
  private static int putFrom(long digits, int most, byte[] out, int at) {
    int zeros = Long.numberOfTrailingZeros(digits | 1L << (most << 3)) >>> 3;
    putWord(out, at, (digits | ZEROS) >>> (zeros << 3));
    return at + 8 - zeros;
  }

  /** Eight digits, one to a byte. */
  private static long spread(int number) {
    int upper = (int) ((number * 109_951_163L) >>> 40);
    return FOURS[upper] | (long) FOURS[number - upper * 10_000] << 32;
  }

  /** Undoes {@link #spread}. */
  private static long gather(long digits) {
    long twos = (digits * 10 + (digits >>> 8)) & 0x00FF00FF00FF00FFL;
    long fours = (twos * 100 + (twos >>> 16)) & 0x0000FFFF0000FFFFL;
    return (fours * 10_000 + (fours >>> 32)) & 0xFFFFFFFFL;
  }

  static boolean fitsNibbles(byte[] text, int offset, int length) {
    for (int at = offset; at < offset + length; at++) {
      if (NIBBLES[text[at] & 0xFF] < 0) {
        return false;
      }
    }
    return length > 1;
  }

  static void toNibbles(byte[] text, int offset, int length, byte[] out, int at) {
    for (int i = 0; i < length; i += 2) {
      int second = i + 1 < length ? NIBBLES[text[offset + i + 1]] : 0;
      out[at + i / 2] = (byte) (NIBBLES[text[offset + i]] | second << 4);
    }
  }

  /** Spells a value out. Both arrays need a word of room past it. */
  static void fromNibbles(byte[] nibbles, int offset, int length, byte[] out, int at) {
    for (int i = 0; i < length; i += 8) {
      int eight = (int) word(nibbles, offset + (i >>> 1));
      putWord(
          out,
          at + i,
          PAIRS[eight & 0xFF]
              | (long) PAIRS[eight >>> 8 & 0xFF] << 16
              | (long) PAIRS[eight >>> 16 & 0xFF] << 32
              | (long) PAIRS[eight >>> 24] << 48);
    }
  }

  /** The character at an index of a value in nibbles, given the byte at half that index. */
  public static byte fromNibble(byte pair, int index) {
    return SYMBOLS[pair >> ((index & 1) << 2) & 15];
  }
}
