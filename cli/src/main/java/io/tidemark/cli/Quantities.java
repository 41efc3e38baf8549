package io.tidemark.cli;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Durations and sizes as flags spell them. Every {@link Duration} flag is read so by itself. */
public final class Quantities {
  private static final Pattern QUANTITY =
      Pattern.compile("(\\d{1,15}(?:\\.\\d{1,9})?) ?([a-zA-Z]*)");
  private static final Map<String, Long> MILLIS =
      Map.of("ms", 1L, "s", 1000L, "m", 60_000L, "h", 3_600_000L, "d", 86_400_000L);
  private static final Map<String, Long> BYTES =
      Map.of(
          "",
          1L,
          "b",
          1L,
          "kb",
          1000L,
          "mb",
          1_000_000L,
          "gb",
          1_000_000_000L,
          "kib",
          1L << 10,
          "mib",
          1L << 20,
          "gib",
          1L << 30);

  /** For a flag of bytes: {@code converter = Quantities.Bytes.class}. */
  public static final class Bytes implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) throws Exception {
      return converter(Quantities::bytes).convert(text);
    }
  }

  private Quantities() {}

  public static Duration duration(String text) {
    return Duration.ofMillis(parse(text, MILLIS, "a duration, such as 500ms, 5s, 10m, 48h or 7d"));
  }

  public static long bytes(String text) {
    return parse(text, BYTES, "a size, such as 500MB or 16GiB");
  }

  private static long parse(String text, Map<String, Long> units, String what) {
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

  static <T> ITypeConverter<T> converter(Function<String, T> parser) {
    return text -> {
      try {
        return parser.apply(text);
      } catch (IllegalArgumentException e) {
        throw new TypeConversionException(String.valueOf(e.getMessage()));
      }
    };
  }
}
