package io.tidemark.rig.report;

import io.tidemark.rig.check.Evidence;
import io.tidemark.rig.check.Freshness;
import io.tidemark.rig.check.Freshness.Window;
import io.tidemark.rig.history.Event.Read;
import io.tidemark.rig.history.Event.Switched;
import io.tidemark.rig.history.History;
import io.tidemark.rig.history.Outage;
import java.io.PrintStream;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.function.ToLongFunction;

/** Fleet freshness over the whole run and in each phase. */
final class FreshnessSection {
  private static final List<ToLongFunction<Window>> COLUMNS =
      List.of(Window::savedMicros, Window::p50Micros, Window::p99Micros, Window::p100Micros);

  private FreshnessSection() {}

  static Chart print(Evidence evidence, PrintStream out, Figures figures) {
    History history = evidence.history();
    NavigableMap<Long, Window> windows = evidence.freshness().windows();
    out.printf(
        "%n%-46s %7s %31s %31s%n", "Fleet freshness, ms", "", "worst second", "median second");
    out.printf("  %-44s %7s%s%n", "phase", "from s", "   saved     50%     99%    100%".repeat(2));
    long start = history.run().micros();
    for (Span phase : Span.phases(history)) {
      printRow(phase.name(), phase.fromSecond(), phase.of(windows), out);
    }
    printRow("whole run", 0, windows.values(), out);
    for (Outage outage : history.outages().stream().limit(12).toList()) {
      out.printf(
          "  %s of %s at %.1f s%n",
          outage.kind(), outage.node(), (outage.fromMicros() - start) / 1e6);
    }
    printSingle(
        "change, to one host", Freshness.sampledWaitsMicros(history, evidence.model().log()), out);
    printSingle(
        "read", history.all(Read.class).stream().mapToLong(Read::tookMicros).toArray(), out);
    printSingle("read within a second of its host's switch", readsAtSwitches(history), out);
    if (!windows.isEmpty()) {
      figures.put("fresh99_ms", millis(windows.values(), Window::p99Micros, 1));
      figures.put("fresh100_ms", millis(windows.values(), Window::p100Micros, 1));
      figures.put("fresh99_median_ms", millis(windows.values(), Window::p99Micros, 0.5));
    }
    long recovery = evidence.freshness().slowestRecoveryMicros();
    if (recovery > 0) {
      out.printf(
          "  Subscribers that were themselves struck were within 1 s again after %.1f s%n",
          recovery / 1e6);
      figures.put("recovery_s", recovery / 1e6);
    }
    var chart = new Chart("Fleet freshness, worst change of each second (ms)", true);
    for (Window window : windows.values()) {
      chart.add("100%", (double) window.second(), window.p100Micros() / 1e3);
      chart.add("99%", (double) window.second(), window.p99Micros() / 1e3);
    }
    return chart;
  }

  /** How long they took. A host's first version is no switch. */
  static long[] readsAtSwitches(History history) {
    return history.subscribers().stream()
        .flatMap(host ->
            host.all(Switched.class).stream()
                .skip(1)
                .flatMap(switched ->
                    host.all(Read.class).stream()
                        .filter(read -> Math.abs(read.micros() - switched.micros()) <= 1_000_000)))
        .mapToLong(Read::tookMicros)
        .toArray();
  }

  private static void printSingle(String what, long[] micros, PrintStream out) {
    if (micros.length > 0) {
      out.printf(
          "  One %s: typically %.3f ms; the slowest 1%% over %.3f ms%n",
          what, Freshness.quantile(micros, 0.5) / 1e3, Freshness.quantile(micros, 0.99) / 1e3);
    }
  }

  private static void printRow(
      String name, long from, Collection<Window> windows, PrintStream out) {
    if (!windows.isEmpty()) {
      out.printf("  %-44s %7d", name, from);
      for (double quantile : new double[] {1, 0.5}) {
        COLUMNS.forEach(column -> out.printf(" %7.1f", millis(windows, column, quantile)));
      }
      out.println();
    }
  }

  private static double millis(
      Collection<Window> windows, ToLongFunction<Window> micros, double quantile) {
    return Freshness.quantile(windows.stream().mapToLong(micros).toArray(), quantile) / 1e3;
  }
}
