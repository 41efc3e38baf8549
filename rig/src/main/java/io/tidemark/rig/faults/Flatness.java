package io.tidemark.rig.faults;

import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Judges a soak's samples. The first quarter is for warming up. Use rises and falls with builds and
 * retention, so the last quarter's median is held against the second quarter's peak.
 */
final class Flatness {
  static final String HEADER = "second,process,measure,value";
  private static final double MOST_GROWTH = 1.05;

  private Flatness() {}

  /** Prints each series in these lines of CSV, and returns whether all are flat. */
  static boolean check(List<String> lines, PrintStream out) {
    var series = new TreeMap<String, List<Long>>();
    for (String line : lines.subList(1, lines.size())) {
      String[] fields = line.split(",", -1);
      series
          .computeIfAbsent(fields[1] + " " + fields[2], _ -> new ArrayList<>())
          .add(Long.parseLong(fields[3]));
    }
    if (series.values().stream().mapToInt(List::size).min().orElse(0) < 4) {
      out.println("The soak was too short to judge.");
      return false;
    }
    out.println("Medians by quarter of the soak");
    boolean flat = true;
    for (var each : series.entrySet()) {
      flat &= check(each.getKey(), each.getValue(), out);
    }
    return flat;
  }

  private static boolean check(String name, List<Long> values, PrintStream out) {
    List<List<Long>> quarters =
        IntStream.range(0, 4)
            .mapToObj(i -> values.subList(values.size() * i / 4, values.size() * (i + 1) / 4))
            .map(quarter -> quarter.stream().sorted().toList())
            .toList();
    boolean flat = median(quarters.getLast()) <= MOST_GROWTH * quarters.get(1).getLast();
    out.printf("  %-30s", name);
    quarters.forEach(quarter -> out.printf(" %,11d", median(quarter)));
    out.println(flat ? "  flat" : "  GREW");
    return flat;
  }

  private static long median(List<Long> sorted) {
    return sorted.get(sorted.size() / 2);
  }
}
