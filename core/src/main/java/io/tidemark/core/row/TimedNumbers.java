package io.tidemark.core.row;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.MalformedException;

/**
 * A deadline and a small value as one number, so that segments and counters with deadlines lie in
 * the columns of a {@linkplain RowLayout packed row}, and are patched and hashed like any number.
 *
 * <p>Such a number has a scale that no {@linkplain Numerals numeral} has. Its digits are the
 * deadline above the value's bits. A value takes the first scale that fits it.
 */
public final class TimedNumbers {
  /** The value is empty, and has no bits. */
  public static final int EMPTY = 9;

  /** The value is a whole number from 0 to 15. */
  private static final int COUNT = 10;

  /** The value is 18 bits of digits above 4 of scale, and is not negative. */
  public static final int DECIMAL = 11;

  private static final int COUNT_BITS = 4;
  private static final int DECIMAL_BITS = 22;

  private TimedNumbers() {}

  /** As {@link Numerals#parse}, for a value with a deadline that may be NEVER. */
  public static long parse(byte[] value, int offset, int length, long deadline) {
    return length == 0 && deadline != Deadlines.NEVER
        ? deadline << 4 | EMPTY
        : of(Numerals.parse(value, offset, length), deadline);
  }

  /** Joins a numeral and a deadline that may be NEVER. Gives NONE if they do not fit. */
  static long of(long numeral, long deadline) {
    if (deadline == Deadlines.NEVER) {
      return numeral;
    }
    if (Long.rotateRight(numeral, 4) >>> COUNT_BITS == 0) {
      return (deadline << COUNT_BITS | numeral >> 4) << 4 | COUNT;
    }
    return numeral >>> DECIMAL_BITS == 0
        ? (deadline << DECIMAL_BITS | numeral) << 4 | DECIMAL
        : Numerals.NONE;
  }

  static boolean isTimed(long number) {
    return (number & 15) > Numerals.MAX_SCALE;
  }

  /** The deadline of any number. */
  public static long deadline(long number) {
    return switch ((int) number & 15) {
      case EMPTY -> number >> 4;
      case COUNT -> number >> (4 + COUNT_BITS);
      case DECIMAL -> number >> (4 + DECIMAL_BITS);
      default -> Deadlines.NEVER;
    };
  }

  /**
   * The value of any number, as digits above four bits of scale; NONE if it is empty.
   *
   * @throws MalformedException if it has no such scale
   */
  public static long numeral(long number) {
    return switch ((int) number & 15) {
      case EMPTY -> Numerals.NONE;
      case COUNT -> number & RowLayout.mask(COUNT_BITS) << 4;
      case DECIMAL -> checked(number >> 4 & RowLayout.mask(DECIMAL_BITS));
      default -> checked(number);
    };
  }

  private static long checked(long numeral) {
    Decoder.require(!isTimed(numeral), "too many digits after a point");
    return numeral;
  }

  /** What {@link #print} prints; 0 if {@link #parse} would not give the number back. */
  static int printedBytes(long number) {
    if (!isTimed(number)) {
      return Numerals.printedBytes(number);
    }
    long deadline = deadline(number);
    if (deadline < 1 || deadline > Deadlines.LATEST) {
      return 0;
    } else if ((number & 15) == EMPTY) {
      return Deadlines.BYTES + 1;
    }
    long numeral = numeral(number);
    return of(numeral, deadline) == number ? Deadlines.BYTES + Numerals.printedBytes(numeral) : 0;
  }

  /** Prints all that follows a canonical tag's name, and returns the end. */
  static int print(long number, byte[] out, int offset) {
    if (!isTimed(number)) {
      return Numerals.printValue(number, out, offset);
    }
    int at = Deadlines.put(out, offset, deadline(number));
    out[at] = 0;
    return (number & 15) == EMPTY ? at + 1 : Numerals.printValue(numeral(number), out, at);
  }
}
