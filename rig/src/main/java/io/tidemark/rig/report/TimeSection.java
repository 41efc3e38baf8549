package io.tidemark.rig.report;

import io.tidemark.rig.history.Event.Built;
import io.tidemark.rig.history.Event.Shortage;
import io.tidemark.rig.history.Event.Usage;
import io.tidemark.rig.history.History;
import java.io.PrintStream;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;

/** Where the hosts' time went in one refresh, and how the last tenth differed from the rest. */
final class TimeSection {
  /** Each moment of a host counts once, for what stood between it and the new version. */
  private enum Use {
    ORIGINS("waiting for the upload and the build"),
    LINK("receiving at its link's speed"),
    PEERS("waiting for chunks, with room on its link"),
    COMMIT("with every chunk, waiting for the commit"),
    COMPUTING("with every chunk, computing"),
    TURN("with every chunk, awaiting a core, budget, wave or disk"),
    SERVING("serving it");

    final String words;

    Use(String words) {
      this.words = words;
    }
  }

  private final Built build;
  private final long mbit;
  private final List<HostRefresh> hosts;
  private final PrintStream out;

  private TimeSection(Built build, long mbit, List<HostRefresh> hosts, PrintStream out) {
    this.build = build;
    this.mbit = mbit;
    this.hosts = hosts;
    this.out = out;
  }

  static void print(History history, Built build, PrintStream out) {
    List<HostRefresh> hosts =
        history.subscribers().stream()
            .flatMap(trace -> HostRefresh.of(trace, build).stream())
            .sorted(Comparator.comparingLong(HostRefresh::servedMicros))
            .toList();
    if (!hosts.isEmpty()) {
      new TimeSection(build, history.run().subscriberMbit(), hosts, out).print();
    }
  }

  private void print() {
    out.printf("  %-56s %7s %7s %7s%n", "seconds from the start of publish", "half", "90%", "last");
    printPhase("download begun", HostRefresh::beganMicros);
    printPhase("download ended", HostRefresh::fetchedMicros);
    printPhase("serving", HostRefresh::servedMicros);
    int most = count(90);
    printUses(hosts.get(most - 1).servedMicros());
    if (most < hosts.size()) {
      printTail(hosts.subList(0, most), hosts.subList(most, hosts.size()));
    }
  }

  private void printPhase(String name, ToLongFunction<HostRefresh> micros) {
    long[] times = hosts.stream().mapToLong(micros).sorted().toArray();
    out.printf("    %-54s", name);
    for (int percent : new int[] {50, 90, 100}) {
      out.printf(" %7.1f", (times[count(percent) - 1] - build.startedMicros()) / 1e6);
    }
    out.println();
  }

  private int count(int percent) {
    return Math.ceilDiv(hosts.size() * percent, 100);
  }

  private void printUses(long untilMicros) {
    var micros = new EnumMap<Use, Double>(Use.class);
    for (HostRefresh host : hosts) {
      micros.merge(
          Use.SERVING, (double) Math.max(0, untilMicros - host.servedMicros()), Double::sum);
      for (int i = 1; i < host.samples().size(); i++) {
        Usage before = host.samples().get(i - 1);
        Usage after = host.samples().get(i);
        long span =
            Math.min(after.micros(), Math.min(untilMicros, host.servedMicros()))
                - Math.max(before.micros(), build.startedMicros());
        shares(host, before, after)
            .forEach((use, share) -> micros.merge(use, share * Math.max(0, span), Double::sum));
      }
    }
    out.println("  a host's mean seconds, until 90% served");
    micros.forEach(
        (use, sum) -> out.printf("    %-54s %7.1f%n", use.words, sum / hosts.size() / 1e6));
  }

  /** How the time between two samples divides. A link with no cap is never full. */
  private Map<Use, Double> shares(HostRefresh host, Usage before, Usage after) {
    double span = Math.max(1, after.micros() - before.micros());
    if (after.micros() < host.beganMicros()) {
      return Map.of(Use.ORIGINS, 1.0);
    } else if (before.micros() < host.fetchedMicros()) {
      double received = (after.bulkReceived() - before.bulkReceived()) * 8 / span;
      double link = mbit == 0 ? 0 : Math.min(1, received / mbit);
      return Map.of(Use.LINK, link, Use.PEERS, 1 - link);
    } else if (after.micros() < build.micros()) {
      return Map.of(Use.COMMIT, 1.0);
    }
    double computing = Math.min(1, (after.cpuMillis() - before.cpuMillis()) * 1e3 / span);
    return Map.of(Use.COMPUTING, computing, Use.TURN, 1 - computing);
  }

  private void printTail(List<HostRefresh> rest, List<HostRefresh> last) {
    record Row(String name, ToDoubleFunction<HostRefresh> figure) {}
    List<Row> rows =
        List.of(
            new Row("download, s", host -> (host.fetchedMicros() - host.beganMicros()) / 1e6),
            new Row(
                "then to the switch, s",
                host -> (host.servedMicros() - host.fetchedMicros()) / 1e6),
            new Row("processor, s", host -> host.rise(Usage::cpuMillis) / 1e3),
            new Row("received, MB", host -> host.rise(Usage::bulkReceived) / 1e6),
            new Row("sent, MB", host -> host.rise(Usage::bulkSent) / 1e6),
            new Row("its machine's cores busy, %", host -> host.mean(Shortage::busyPercent)),
            new Row("its machine's cores stolen, %", host -> host.mean(Shortage::stolenPercent)),
            new Row(
                "some thread there waits for the disk, %",
                host -> host.mean(Shortage::diskPercent)),
            new Row(
                "some thread there waits for memory, %",
                host -> host.mean(Shortage::memoryPercent)));
    out.printf("  %-52s %11s %11s%n", "a host's means", "first 90%", "last 10%");
    for (Row row : rows) {
      out.printf(
          "    %-50s %11.1f %11.1f%n",
          row.name(),
          rest.stream().mapToDouble(row.figure()).average().orElseThrow(),
          last.stream().mapToDouble(row.figure()).average().orElseThrow());
    }
    out.println(
        "  the last to serve: "
            + last.reversed().stream().limit(8).map(host -> host.trace().name()).toList());
  }
}
