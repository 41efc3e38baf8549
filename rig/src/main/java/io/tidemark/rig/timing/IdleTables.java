package io.tidemark.rig.timing;

import io.tidemark.rig.roles.ProcStat;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** What idle tables add to each process: the cost of one, and then of that one and many more. */
record IdleTables(Site site, Duration duration) {
  private static final List<String> SERVERS =
      List.of("origin-1", "origin-2", "origin-3", "relay-1");

  /** Compilers are counted, so most of their work is left to end first. */
  private static final int SETTLE_FACTOR = 3;

  private record Cost(double percent, long mebibytes, int threads) {}

  void measure(int count) throws IOException, InterruptedException {
    Map<String, Cost> one = with(0, 1);
    Map<String, Cost> many = with(1, count + 1);
    System.out.printf(
        "| With 1 table, and %d | %% of a core | MiB | Threads |%n|---|---|---|---|%n", count + 1);
    many.forEach((node, after) -> {
      Cost before = Objects.requireNonNull(one.get(node));
      System.out.printf(
          Locale.ROOT,
          "| %s | %.1f, %.1f | %d, %d | %d, %d |%n",
          node,
          before.percent,
          after.percent,
          before.mebibytes,
          after.mebibytes,
          before.threads,
          after.threads);
    });
  }

  private Map<String, Cost> with(int existing, int count) throws IOException, InterruptedException {
    var words = new ArrayList<>(List.of("subscriber", "--dir", "host", "--name", "host"));
    words.addAll(List.of("--listen", "127.0.0.1:0", "--http", "127.0.0.1:0"));
    for (int i = 0; i < count; i++) {
      if (i >= existing) {
        site.http("origin-1", "POST", "/v1/tables/t" + i + "?builds=false", "");
      }
      words.addAll(List.of("--table", "t" + i));
    }
    Process host = site.start("host.log", words);
    try {
      for (int i = 0; i < count; i++) {
        site.await(
            "/v1/fleet?table=t" + i, status -> status.at("/totals/states/live").asInt() == 1);
      }
      var processes = new TreeMap<>(Map.of("host", Path.of("/proc/" + host.pid())));
      SERVERS.forEach(
          node -> processes.put(node, Path.of("/proc/" + site.node(node).path("pid").asLong())));
      Thread.sleep(duration.multipliedBy(existing == 0 ? 1 : SETTLE_FACTOR));
      return costs(processes);
    } finally {
      host.destroy();
      host.waitFor();
    }
  }

  private Map<String, Cost> costs(Map<String, Path> processes)
      throws IOException, InterruptedException {
    var before = new HashMap<Path, Long>();
    for (Path process : processes.values()) {
      before.put(process, ProcStat.read(process).cpuMillis());
    }
    Thread.sleep(duration);
    var costs = new TreeMap<String, Cost>();
    for (var each : processes.entrySet()) {
      var now = ProcStat.read(each.getValue());
      long used = now.cpuMillis() - Objects.requireNonNull(before.get(each.getValue()));
      costs.put(
          each.getKey(),
          new Cost(
              100.0 * used / duration.toMillis(),
              ProcStat.residentKib(each.getValue()) >> 10,
              now.threads()));
    }
    return costs;
  }
}
