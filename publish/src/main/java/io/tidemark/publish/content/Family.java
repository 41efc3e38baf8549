package io.tidemark.publish.content;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/**
 * The tags whose names agree up to their first separator or digit, such as {@code seg:*}. They lie
 * together in a row. A name with neither is a family of its own.
 *
 * @param names those with the most harm, and then the most rows, as a table can have millions. Each
 *     byte is a character
 * @param crowded whether any have been left out
 */
record Family(Counts all, Map<String, Counts> names, boolean crowded) {
  private static final int NAMES_KEPT = 32;
  private static final String SEPARATORS = ":._-/=|# ";

  /** How much of a name its family shares; -1 if it has no prefix. */
  static int prefixLength(byte[] array, int offset, int length) {
    for (int i = 0; i < length; i++) {
      byte next = array[offset + i];
      if (next >= '0' && next <= '9') {
        return i;
      } else if (next < 'a' ? SEPARATORS.indexOf(next) >= 0 : next == '|') {
        return i + 1;
      }
    }
    return -1;
  }

  static String labelOf(byte[] array, int offset, int length) {
    int prefix = prefixLength(array, offset, length);
    return prefix < 0
        ? new String(array, offset, length, ISO_8859_1)
        : new String(array, offset, prefix, ISO_8859_1) + "*";
  }

  Family plus(Family other) {
    var both = new HashMap<>(names);
    other.names.forEach((name, counts) -> both.merge(name, counts, Counts::plus));
    return new Family(all.plus(other.all), both, crowded || other.crowded).trimmed();
  }

  Family trimmed() {
    return names.size() <= NAMES_KEPT
        ? this
        : new Family(all, heaviest(names, NAMES_KEPT, Counts::harm, Counts::total), true);
  }

  /** The most that it or any of its names has. */
  double harm() {
    return names.values().stream().mapToDouble(Counts::harm).reduce(all.harm(), Math::max);
  }

  static <T> Map<String, T> heaviest(
      Map<String, T> all, int most, ToDoubleFunction<T> harm, ToDoubleFunction<T> rows) {
    record Ranked<T>(Map.Entry<String, T> entry, double harm, double rows) {}
    return all.entrySet().stream()
        .map(each ->
            new Ranked<>(
                each, harm.applyAsDouble(each.getValue()), rows.applyAsDouble(each.getValue())))
        .sorted(
            Comparator.<Ranked<T>>comparingDouble(Ranked::harm)
                .thenComparingDouble(Ranked::rows)
                .reversed())
        .map(Ranked::entry)
        .limit(most)
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  void write(FieldWriter out) {
    out.message(3, all::write)
        .map(4, names, (counts, to) -> to.message(2, counts::write))
        .bool(5, crowded);
  }

  static Family read(FieldReader in) {
    return new Family(
        in.message(3, Counts::read), in.map(4, each -> each.message(2, Counts::read)), in.bool(5));
  }
}
