package io.tidemark.cli;

import io.tidemark.formats.Units;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.Map;
import java.util.function.Function;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Durations and sizes as flags spell them. Every {@link Duration} flag is read so by itself. */
public final class Quantities {
  public static final long NONE = -1;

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
    return Units.duration(text);
  }

  /** For a flag of a time, where a duration means that long ago. */
  public static final class Past implements ITypeConverter<Instant> {
    @Override
    public Instant convert(String text) throws Exception {
      return converter(given -> time(given, Instant.now(), -1)).convert(text);
    }
  }

  /** For a flag of a time, where a duration means that long from now. */
  public static final class Future implements ITypeConverter<Instant> {
    @Override
    public Instant convert(String text) throws Exception {
      return converter(given -> time(given, Instant.now(), 1)).convert(text);
    }
  }

  /** For a flag of a limit, where {@code none} gives {@link #NONE}. */
  public static final class CountOrNone implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) throws Exception {
      return text.equals("none")
          ? NONE
          : converter(given -> Units.parse(given, Map.of("", 1L), "a count, or none"))
              .convert(text);
    }
  }

  /** The same for a limit of bytes. */
  public static final class BytesOrNone implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) throws Exception {
      return text.equals("none") ? NONE : new Bytes().convert(text);
    }
  }

  /** A time with no zone is refused, as the operator's and the cluster's may differ. */
  static Instant time(String text, Instant now, int direction) {
    try {
      if (text.matches("\\d{9,11}(\\.\\d{1,9})?")) {
        return Instant.ofEpochMilli(new BigDecimal(text).movePointRight(3).longValue());
      }
      return text.contains(":")
          ? OffsetDateTime.parse(text).toInstant()
          : now.plus(duration(text).multipliedBy(direction));
    } catch (DateTimeException | IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "'%s' is not a time, such as 2027-01-05T14:30:00Z, Unix seconds, or 90m for that long %s"
              .formatted(text, direction < 0 ? "ago" : "from now"),
          e);
    }
  }

  public static long bytes(String text) {
    return Units.parse(text, BYTES, "a size, such as 500MB or 16GiB");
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
