package io.tidemark.rig.report;

import io.tidemark.rig.check.Evidence;
import io.tidemark.rig.check.Freshness;
import io.tidemark.rig.check.Freshness.Window;
import io.tidemark.rig.history.Event.Shortage;
import io.tidemark.rig.history.History;
import io.tidemark.rig.history.Trace;
import java.io.PrintStream;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Whether the machines were short of cores, disk or memory in the worst second of each phase. */
final class ShortageSection {
  private static final List<String> ROLES = List.of("driver", "origin", "relay", Trace.SUBSCRIBER);
  private static final String ROW = "  %-30.30s %6s %7s %11s %11s %11s %11s %11s %7s %6s %5s %6s%n";

  /** One process's samples. */
  private record Samples(List<Shortage> all) {
    /** Those that overlap the time from the window's start until its last change had arrived. */
    Stream<Shortage> during(Window window, long startMicros) {
      long from = startMicros + window.second() * 1_000_000;
      long to = from + 1_000_000 + window.p100Micros();
      return all.stream().filter(s -> s.micros() > from && s.micros() - s.spanMicros() < to);
    }
  }

  private final Map<String, List<Samples>> byRole;
  private final long startMicros;

  private ShortageSection(History history) {
    startMicros = history.run().micros();
    byRole =
        history.traces().stream()
            .collect(
                Collectors.groupingBy(
                    trace -> trace.started().role(),
                    Collectors.mapping(
                        trace -> new Samples(trace.all(Shortage.class)), Collectors.toList())));
  }

  static Chart print(Evidence evidence, PrintStream out) {
    var section = new ShortageSection(evidence.history());
    out.printf(
        "%nShortages in the worst second: the ms a second that a thread waited for a core"
            + " / %% of its cores busy%n");
    out.printf(
        ROW, "", "", "100%,", "", "worst", "worst", "median", "last", "its", "stolen", "disk",
        "memory");
    out.printf(
        ROW,
        "phase",
        "at s",
        "ms",
        "driver",
        "origin",
        "relay",
        "subscriber",
        "subscriber",
        "age, s",
        "%",
        "%",
        "%");
    for (Span phase : Span.phases(evidence.history())) {
      phase.of(evidence.freshness().windows()).stream()
          .max(Comparator.comparingLong(Window::p100Micros))
          .ifPresent(worst -> section.printRow(phase.name(), worst, out));
    }
    return section.chart(evidence);
  }

  private void printRow(String phase, Window window, PrintStream out) {
    out.printf(
        ROW,
        phase,
        window.second(),
        window.p100Micros() / 1000,
        cores(of("driver"), window, 1),
        cores(of("origin"), window, 1),
        cores(of("relay"), window, 1),
        cores(of(Trace.SUBSCRIBER), window, 0.5),
        cores(List.of(new Samples(window.last().all(Shortage.class))), window, 1),
        window.second() - (window.last().started().micros() - startMicros) / 1_000_000,
        worstOfAll(window, Shortage::stolenPercent),
        worstOfAll(window, Shortage::diskPercent),
        worstOfAll(window, Shortage::memoryPercent));
  }

  private List<Samples> of(String role) {
    return byRole.getOrDefault(role, List.of());
  }

  private String cores(List<Samples> processes, Window window, double quantile) {
    long[] waits = peaks(processes, window, Shortage::waitedMillisPerSecond);
    long[] busy = peaks(processes, window, Shortage::busyPercent);
    return waits.length == 0
        ? "-"
        : "%d / %3d"
            .formatted(Freshness.quantile(waits, quantile), Freshness.quantile(busy, quantile));
  }

  private long worstOfAll(Window window, ToLongFunction<Shortage> measure) {
    return ROLES.stream()
        .flatMapToLong(role -> Arrays.stream(peaks(of(role), window, measure)))
        .max()
        .orElse(0);
  }

  /** The highest value in the window for each of the processes that then ran. */
  private long[] peaks(List<Samples> processes, Window window, ToLongFunction<Shortage> measure) {
    return processes.stream()
        .flatMapToLong(
            samples -> samples.during(window, startMicros).mapToLong(measure).max().stream())
        .toArray();
  }

  private Chart chart(Evidence evidence) {
    var chart = new Chart("Wait for a core, ms a second: worst server, median subscriber", false);
    for (String role : ROLES) {
      for (Window window : evidence.freshness().windows().values()) {
        long[] waits = peaks(of(role), window, Shortage::waitedMillisPerSecond);
        if (waits.length > 0) {
          double quantile = role.equals(Trace.SUBSCRIBER) ? 0.5 : 1;
          chart.add(role, (double) window.second(), (double) Freshness.quantile(waits, quantile));
        }
      }
    }
    return chart;
  }
}
