package io.tidemark.store;

import io.tidemark.core.row.Numerals;
import io.tidemark.store.memory.Block;

/** One value that a search found: a number, or text that is still in the table's memory. */
final class FoundValue {
  /** The scale of text that is not, or not yet, known to be a number. */
  static final int TEXT = -1;

  /** The scale of a number that a long cannot hold exactly. Its digits are a double's bits. */
  private static final int ROUNDED = 127;

  private static final int NO_EXPONENT = Integer.MIN_VALUE;

  /** Past any double, however many digits a row can have before it. */
  private static final int HUGE_EXPONENT = 100_000_000;

  long digits;

  /** How many of the digits come after the point. */
  int scale;

  long deadline;

  private long address;
  private int length;
  private boolean nibbles;
  private final byte[] printed = new byte[Numerals.ROOM_BYTES];

  void number(long newDigits, int newScale) {
    digits = newDigits;
    scale = newScale;
  }

  void text(long at, int textLength, boolean inNibbles) {
    scale = TEXT;
    address = at;
    length = textLength;
    nibbles = inNibbles;
  }

  /** The length of the value's bytes. Comes before {@link #copyTo}. */
  int measure() {
    if (scale != TEXT) {
      length = Numerals.print(digits, scale, printed, 0);
    }
    return length;
  }

  void copyTo(byte[] into) {
    if (scale != TEXT) {
      System.arraycopy(printed, 0, into, 0, length);
    } else if (nibbles) {
      for (int i = 0; i < length; i++) {
        into[i] = (byte) charAt(i);
      }
    } else {
      Block.read(address, into, 0, length);
    }
  }

  /** Comes after {@link #measure}. */
  void copyTo(float[] into) {
    if (scale == TEXT && !nibbles) {
      Block.read(address, into, length / Float.BYTES);
      return;
    }
    // Its bytes happen to spell a number.
    for (int i = 0; i < length; i += Float.BYTES) {
      int bits = 0;
      for (int at = i + Float.BYTES - 1; at >= i; at--) {
        bits = bits << Byte.SIZE | (scale == TEXT ? charAt(at) : printed[at]);
      }
      into[i / Float.BYTES] = Float.intBitsToFloat(bits);
    }
  }

  private int charAt(int index) {
    return nibbles
        ? Numerals.fromNibble((byte) Block.u8(address + (index >>> 1)), index)
        : Block.u8(address + index);
  }

  /** Makes a number of text that spells one, so that it never shows how a value was kept. */
  void parse() {
    if (scale == TEXT && length > 0) {
      parseText();
    }
  }

  private void parseText() {
    boolean negative = charAt(0) == '-';
    int first = negative || charAt(0) == '+' ? 1 : 0;
    int end = first;
    while (end < length && (charAt(end) | ' ') != 'e') {
      end++;
    }
    int exponent = end == length ? 0 : parseExponent(end + 1);
    if (end == first || exponent == NO_EXPONENT) {
      return;
    }
    int point = -1;
    int dropped = 0;
    // Summed below zero, where a long has one more.
    long sum = 0;
    for (int at = first; at < end; at++) {
      int digit = charAt(at) - '0';
      if (digit == '.' - '0' && point < 0 && at > first && at + 1 < end) {
        point = at;
      } else if (digit < 0 || digit > 9) {
        return;
      } else if (dropped > 0 || sum < (Long.MIN_VALUE + digit) / 10) {
        dropped++;
      } else {
        sum = sum * 10 - digit;
      }
    }
    int places = point < 0 ? 0 : end - point - 1;
    if (end < length || dropped > 0 || places > 15 || (!negative && sum == Long.MIN_VALUE)) {
      double size = timesPowerOfTen(0 - (double) sum, exponent + dropped - places);
      number(Double.doubleToRawLongBits(negative ? -size : size), ROUNDED);
    } else {
      number(negative ? sum : -sum, places);
    }
  }

  private int parseExponent(int from) {
    boolean negative = from < length && charAt(from) == '-';
    int first = negative || (from < length && charAt(from) == '+') ? from + 1 : from;
    int size = 0;
    for (int at = first; at < length; at++) {
      int digit = charAt(at) - '0';
      if (digit < 0 || digit > 9) {
        return NO_EXPONENT;
      }
      size = Math.min(10 * size + digit, HUGE_EXPONENT);
    }
    return first == length ? NO_EXPONENT : negative ? -size : size;
  }

  /** Powers of ten up to the 22nd are exact, so with few digits this rounds only once. */
  private static double timesPowerOfTen(double digits, int exponent) {
    if (digits == 0 || exponent >= 0) {
      return digits == 0 ? 0 : digits * Math.pow(10, exponent);
    }
    int finite = Math.min(-exponent, 300);
    return digits / Math.pow(10, finite) / Math.pow(10, -exponent - finite);
  }

  static double toDouble(long digits, int scale) {
    return scale == ROUNDED
        ? Double.longBitsToDouble(digits)
        : (double) digits / Numerals.powerOfTen(scale);
  }
}
