package io.tidemark.formats;

import java.math.BigDecimal;
import tools.jackson.core.JsonGenerator;

/** One spelling for a float or double, so that a build and a feed give a tag the same value. */
public final class FloatingPoint {
  private FloatingPoint() {}

  /** The shortest text of a finite number, with no exponent. */
  public static String text(Number number) {
    return new BigDecimal(number.toString()).stripTrailingZeros().toPlainString();
  }

  /** Writes NaN and the infinities as strings. */
  public static void write(JsonGenerator out, Number number) {
    if (Double.isFinite(number.doubleValue())) {
      out.writeNumber(text(number));
    } else {
      out.writeString(number.toString());
    }
  }
}
