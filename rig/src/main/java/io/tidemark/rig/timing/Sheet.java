package io.tidemark.rig.timing;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** Collects the times, in a row for each operation and a column for each size. */
final class Sheet {
  /** One run of an operation. */
  interface Trial {
    /** Returns the milliseconds that it took. Runs are numbered from 0. */
    double run(int run) throws IOException;
  }

  private final int runs;
  private final Map<String, Map<String, List<Double>>> rows = new LinkedHashMap<>();
  private final List<String> columns = new ArrayList<>();

  Sheet(int runs) {
    this.runs = runs;
  }

  int runs() {
    return runs;
  }

  /** Later times go in this column. */
  void column(String name) {
    columns.add(name);
  }

  void time(String name, Trial trial) throws IOException {
    for (int run = 0; run < runs; run++) {
      add(name, trial.run(run));
    }
  }

  void add(String name, double millis) {
    System.err.printf(Locale.ROOT, "%s, %s: %.1f ms%n", columns.getLast(), name, millis);
    rows.computeIfAbsent(name, _ -> new LinkedHashMap<>())
        .computeIfAbsent(columns.getLast(), _ -> new ArrayList<>())
        .add(millis);
  }

  /** A Markdown table. */
  String table() {
    var table = new StringBuilder("| Median (worst), ms | " + String.join(" | ", columns) + " |\n");
    table.append("|---".repeat(columns.size() + 1)).append("|\n");
    rows.forEach((name, cells) ->
        table.append(
            columns.stream()
                .map(column -> cell(cells.getOrDefault(column, List.of())))
                .collect(Collectors.joining(" | ", "| `" + name + "` | ", " |\n"))));
    return table.toString();
  }

  private static String cell(List<Double> times) {
    List<Double> sorted = times.stream().sorted().toList();
    return sorted.isEmpty()
        ? ""
        : number(sorted.get(sorted.size() / 2)) + " (" + number(sorted.getLast()) + ")";
  }

  private static String number(double millis) {
    return String.format(Locale.ROOT, millis < 10 ? "%.1f" : "%,.0f", millis);
  }
}
