package io.tidemark.rig.report;

import io.tidemark.rig.check.Freshness;
import io.tidemark.rig.history.Event.Built;
import io.tidemark.rig.history.Event.Switched;
import io.tidemark.rig.history.Event.Usage;
import io.tidemark.rig.history.History;
import io.tidemark.rig.history.Trace;
import java.io.PrintStream;
import java.util.HashMap;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;

/** How long each version took to reach the fleet, and who sent its bytes. */
final class RefreshSection {
  private RefreshSection() {}

  static Chart print(History history, PrintStream out, Figures figures) {
    var chart = new Chart("Subscribers on the newest version (%)", false);
    List<Built> builds = history.all(Built.class);
    for (int i = 0; i < builds.size(); i++) {
      Built build = builds.get(i);
      String key = i == 0 ? "load" : i == 1 ? "refresh" : "refresh" + i;
      String kind =
          i == 0
              ? "first load"
              : "%.0f%% of rows %s"
                  .formatted(
                      build.churnPerMillion() / 1e4, build.whole() == 1 ? "rewritten" : "edited");
      double publishSeconds = (build.micros() - build.startedMicros()) / 1e6;
      out.printf(
          "%nVersion %d, %s: snapshot %.2f MB, delta %.2f MB, publish %.1f s%n",
          build.version(),
          kind,
          build.snapshotBytes() / 1e6,
          build.deltaBytes() / 1e6,
          publishSeconds);
      figures.put(key + "_publish_s", publishSeconds);
      long[] switches = switches(history, build);
      if (switches.length > 0) {
        printTimes(history, build, switches, key, out, figures);
      }
      long until = i + 1 < builds.size() ? builds.get(i + 1).startedMicros() : Long.MAX_VALUE;
      printBytes(history, build.startedMicros(), until, key, out, figures);
      TimeSection.print(history, build, out);
      long start = history.run().micros();
      chart.add("version " + build.version(), (build.micros() - start) / 1e6, 0);
      for (int done = 0; done < switches.length; done++) {
        chart.add(
            "version " + build.version(),
            (switches[done] - start) / 1e6,
            100.0 * (done + 1) / switches.length);
      }
    }
    return chart;
  }

  /** When each subscriber first served the version, in order. */
  private static long[] switches(History history, Built build) {
    var first = new HashMap<String, Long>();
    for (Trace subscriber : history.subscribers()) {
      subscriber.all(Switched.class).stream()
          .filter(switched -> switched.version() >= build.version())
          .forEach(switched -> first.merge(subscriber.name(), switched.micros(), Math::min));
    }
    return first.values().stream().mapToLong(micros -> micros).sorted().toArray();
  }

  private static void printTimes(
      History history, Built build, long[] switches, String key, PrintStream out, Figures figures) {
    double p99 = (switches[Freshness.rank99(switches.length)] - build.micros()) / 1e6;
    double p100 = (switches[switches.length - 1] - build.micros()) / 1e6;
    out.printf(
        "  from accepted to served by %d subscribers: 99%% in %.1f s, 100%% in %.1f s%n",
        switches.length, p99, p100);
    figures.put(key + "99_s", p99);
    figures.put(key + "100_s", p100);
    long bytes =
        build.deltaBytes() > 0
            ? Math.min(build.deltaBytes(), build.snapshotBytes())
            : build.snapshotBytes();
    if (history.run().subscriberMbit() > 0 && bytes > 0) {
      double bound = bytes * 8 / 1e6 / history.run().subscriberMbit();
      out.printf(
          "  wire bound %.2f s: 99%% in %.2f x, 100%% in %.2f x%n",
          bound, p99 / bound, p100 / bound);
      figures.put(key + "99_bound", p99 / bound);
    }
  }

  private static void printBytes(
      History history, long from, long until, String key, PrintStream out, Figures figures) {
    ToDoubleFunction<String> sent =
        role -> megabytes(history.traces(role), Usage::bulkSent, from, until);
    double received = megabytes(history.subscribers(), Usage::bulkReceived, from, until);
    double originsKept = megabytes(history.traces("origin"), Usage::bulkReceived, from, until);
    double origins = sent.applyAsDouble("origin") - originsKept;
    out.printf(
        "  bulk MB sent to the fleet: origins %.1f, relays %.1f, subscribers %.1f; each subscriber received %.1f%n",
        origins,
        sent.applyAsDouble("relay"),
        sent.applyAsDouble(Trace.SUBSCRIBER),
        received / history.run().subscribers());
    figures.put(key + "_origin_mb", origins);
    figures.put(key + "_relay_mb", sent.applyAsDouble("relay"));
    figures.put(key + "_peer_mb", sent.applyAsDouble(Trace.SUBSCRIBER));
  }

  private static double megabytes(
      List<Trace> traces, ToLongFunction<Usage> counter, long from, long until) {
    return traces.stream()
            .mapToLong(trace -> countAt(trace, counter, until) - countAt(trace, counter, from))
            .sum()
        / 1e6;
  }

  private static long countAt(Trace trace, ToLongFunction<Usage> counter, long micros) {
    return trace.all(Usage.class).stream()
        .filter(usage -> usage.micros() <= micros)
        .mapToLong(counter)
        .max()
        .orElse(0);
  }
}
