package io.tidemark.formats;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;

/** Numbers with units, as flags and changes spell them. */
public final class Units {
  private static final Pattern QUANTITY =
      Pattern.compile("(\\d{1,15}(?:\\.\\d{1,9})?) ?([a-zA-Z]*)");
  private static final Map<String, Long> MILLIS =
      Map.of("ms", 1L, "s", 1000L, "m", 60_000L, "h", 3_600_000L, "d", 86_400_000L);

  private Units() {}

  public static Duration duration(String text) {
    if (text.endsWith("M")) {
      throw new IllegalArgumentException(
          "'" + text + "' could mean months: give minutes as m, or days as d");
    }
    return Duration.ofMillis(parse(text, MILLIS, "a duration, such as 500ms, 5s, 10m, 48h or 7d"));
  }

  /** Throws {@link IllegalArgumentException} unless it is a number with one of these units. */
  public static long parse(String text, Map<String, Long> units, String what) {
    var match = QUANTITY.matcher(text);
    Long unit = match.matches() ? units.get(match.group(2).toLowerCase(Locale.ROOT)) : null;
    if (unit == null) {
      throw new IllegalArgumentException("'" + text + "' is not " + what);
    }
    var value = new BigDecimal(match.group(1)).multiply(BigDecimal.valueOf(unit));
    // Milliseconds up to here still fit a long as nanoseconds.
    if (value.compareTo(BigDecimal.valueOf(Long.MAX_VALUE / 2_000_000)) > 0) {
      throw new IllegalArgumentException("'" + text + "' is too large");
    }
    return value.longValue();
  }
}
