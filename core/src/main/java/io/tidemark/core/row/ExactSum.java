package io.tidemark.core.row;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.regex.Pattern;

/**
 * What a saved increment makes of a value that no 64-bit sum fits, as a rollback or a new build can
 * bring. It drops neither the value nor the increment, and the order of increments does not matter.
 * It is part of the log's format.
 */
public final class ExactSum {
  /** The bounds keep the work small, whatever a row holds. */
  private static final Pattern DECIMAL =
      Pattern.compile("[-+]?[0-9]{1,2000}(\\.[0-9]{1,2000})?([eE][-+]?[0-9]{1,3})?");

  private static final Pattern SUM = Pattern.compile("0|-?[1-9][0-9]{0,99}");

  /** Text such as {@code 3e}, which one plus and a sum would turn into a number. */
  private static final Pattern AWAITS_EXPONENT = Pattern.compile("[-+]?[0-9.]++[eE]");

  private ExactSum() {}

  /** Whether a value has the form that {@link #of} gives to text. */
  public static boolean hasSumBeside(byte[] value) {
    int plus = value.length - 1;
    while (plus > 0 && (value[plus] == '-' || Character.isDigit(value[plus]))) {
      plus--;
    }
    if (plus <= 0 || value[plus] != '+') {
      return false;
    }
    var text = new String(value, ISO_8859_1);
    return SUM.matcher(text).region(plus + 1, text.length()).matches()
        && !DECIMAL.matcher(text).matches();
  }

  /** {@code 100.0} and 3 give {@code 103}. Other text keeps the sum beside it: {@code abc+3}. */
  static String of(String value, long by) {
    if (value.isEmpty()) {
      return Long.toString(by);
    } else if (DECIMAL.matcher(value).matches()) {
      return new BigDecimal(value).add(BigDecimal.valueOf(by)).stripTrailingZeros().toPlainString();
    }
    int plus = value.lastIndexOf('+');
    return plus >= 0 && SUM.matcher(value).region(plus + 1, value.length()).matches()
        ? value.substring(0, plus + 1)
            + new BigInteger(value.substring(plus + 1)).add(BigInteger.valueOf(by))
        : value + (AWAITS_EXPONENT.matcher(value).matches() ? "++" : "+") + by;
  }
}
