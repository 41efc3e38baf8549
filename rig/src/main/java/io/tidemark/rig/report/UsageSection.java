package io.tidemark.rig.report;

import io.tidemark.rig.history.Event.Phase;
import io.tidemark.rig.history.Event.Usage;
import io.tidemark.rig.history.History;
import io.tidemark.rig.history.Trace;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** What a process of each role used, on average over those processes. */
final class UsageSection {
  private static final List<String> ROLES =
      List.of("origin", "table-server", "relay", Trace.SUBSCRIBER);

  enum Measure {
    CPU("CPU, % of a core"),
    MEMORY("Resident memory, MB"),
    THREADS("Threads"),
    DESCRIPTORS("Open descriptors"),
    DISK("Disk, MB");

    private final String title;

    Measure(String title) {
      this.title = title;
    }

    double between(Usage before, Usage now) {
      return switch (this) {
        case CPU -> (now.cpuMillis() - before.cpuMillis()) * 1e5 / (now.micros() - before.micros());
        case MEMORY -> now.memoryKib() * 1.024e-3;
        case THREADS -> (double) now.threads();
        case DESCRIPTORS -> (double) now.descriptors();
        case DISK -> now.diskKib() * 1.024e-3;
      };
    }
  }

  private UsageSection() {}

  static void print(History history, PrintStream out, Figures figures) {
    out.printf(
        "%n%-34s %8s %8s %8s   %s%n",
        "Use by one process", "steady", "mean", "peak", "by quarter of the run");
    for (String role : ROLES) {
      for (Measure measure : Measure.values()) {
        NavigableMap<Long, Double> series = series(history, role, measure);
        if (series.isEmpty()) {
          continue;
        }
        List<Double> all = List.copyOf(series.values());
        double steady = mean(steady(history, series));
        double peak = Collections.max(all);
        out.printf(
            "  %-11s %-20s %8.1f %8.1f %8.1f  ", role, measure.title, steady, mean(all), peak);
        for (int quarter = 0; quarter < 4; quarter++) {
          out.printf(
              " %8.1f",
              mean(all.subList(all.size() * quarter / 4, all.size() * (quarter + 1) / 4)));
        }
        out.println();
        if (measure == Measure.CPU) {
          figures.put(role + "_cpu_pct", steady);
        } else if (measure == Measure.MEMORY) {
          figures.put(role + "_peak_mb", peak);
        }
      }
    }
    long loads =
        history.subscribers().stream()
            .mapToLong(trace ->
                trace.all(Usage.class).stream().mapToLong(Usage::snapshotLoads).max().orElse(0))
            .sum();
    out.printf("  %d snapshot loads by %d subscribers%n", loads, history.run().subscribers());
    figures.put("snapshot_loads", loads);
  }

  static Chart chart(History history, Measure measure) {
    var chart = new Chart(measure.title + ", mean of a role's processes", false);
    for (String role : ROLES) {
      series(history, role, measure)
          .forEach((second, value) -> chart.add(role, second.doubleValue(), value));
    }
    return chart;
  }

  /** By second of the run. A sample stands for every second since the one before it. */
  private static NavigableMap<Long, Double> series(History history, String role, Measure measure) {
    long start = history.run().micros();
    var values = new TreeMap<Long, List<Double>>();
    for (Trace trace : history.traces(role)) {
      List<Usage> samples = trace.all(Usage.class);
      for (int i = 1; i < samples.size(); i++) {
        long from = Math.max(0, (samples.get(i - 1).micros() - start) / 1_000_000);
        for (long second = from; second < (samples.get(i).micros() - start) / 1_000_000; second++) {
          values
              .computeIfAbsent(second, _ -> new ArrayList<>())
              .add(measure.between(samples.get(i - 1), samples.get(i)));
        }
      }
    }
    // The end of a run is the rig hashing whole tables, which is no cost of the product.
    List<Phase> phases = history.all(Phase.class);
    long last = phases.isEmpty() ? 0 : (phases.getLast().micros() - start) / 1_000_000;
    var series = new TreeMap<Long, Double>();
    values.headMap(last).forEach((second, each) -> series.put(second, mean(each)));
    return series;
  }

  private static List<Double> steady(History history, NavigableMap<Long, Double> series) {
    return Span.phases(history).stream()
        .filter(phase -> phase.name().startsWith("steady"))
        .flatMap(phase -> phase.of(series).stream())
        .toList();
  }

  private static double mean(List<Double> values) {
    return values.stream().mapToDouble(value -> value).average().orElse(Double.NaN);
  }
}
