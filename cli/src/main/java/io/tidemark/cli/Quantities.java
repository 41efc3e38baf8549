package io.tidemark.cli;

import io.tidemark.formats.Units;
import java.time.Duration;
import java.util.Map;
import java.util.function.Function;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Durations and sizes as flags spell them. Every {@link Duration} flag is read so by itself. */
public final class Quantities {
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
