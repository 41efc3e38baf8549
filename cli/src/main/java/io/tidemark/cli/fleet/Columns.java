package io.tidemark.cli.fleet;

import io.tidemark.cli.Text;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Lines up rows of text. A missing value shows as a dash. */
final class Columns {
  private final List<List<String>> rows = new ArrayList<>();

  Columns(String... headings) {
    rows.add(List.of(headings));
  }

  void add(@Nullable Object... cells) {
    rows.add(
        Arrays.stream(cells)
            .map(cell -> cell == null ? "-" : Text.printable(cell.toString()))
            .toList());
  }

  static @Nullable String maybe(@Nullable Long number, Function<Long, String> words) {
    return number == null ? null : words.apply(number);
  }

  @Override
  public String toString() {
    var widths = new int[rows.getFirst().size()];
    for (List<String> row : rows) {
      Arrays.setAll(widths, column -> Math.max(widths[column], row.get(column).length()));
    }
    return rows.stream().map(row -> line(row, widths)).collect(Collectors.joining("\n"));
  }

  private static String line(List<String> row, int[] widths) {
    var line = new StringBuilder();
    for (int column = 0; column < widths.length; column++) {
      line.append(row.get(column)).repeat(' ', widths[column] + 2 - row.get(column).length());
    }
    return line.toString().stripTrailing();
  }
}
