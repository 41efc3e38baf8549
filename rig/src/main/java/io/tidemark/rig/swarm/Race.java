package io.tidemark.rig.swarm;

import io.tidemark.core.Role;
import io.tidemark.rig.swarm.Contestant.Report;
import io.tidemark.rig.swarm.Shape.Fate;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;

/** Starts all nodes at once, times the healthy subscribers, and checks what they got. */
final class Race {
  private final List<Contestant> nodes;
  private final List<Contestant> healthy;
  private final Shape shape;
  private final long crcSum;

  Race(List<Contestant> nodes, Shape shape, long crcSum) {
    this.nodes = nodes;
    this.healthy =
        nodes.stream()
            .filter(node -> node.role == Role.SUBSCRIBER && node.fate == Fate.HEALTHY)
            .toList();
    this.shape = shape;
    this.crcSum = crcSum;
  }

  void run(boolean warmUp, RandomGenerator random, PrintWriter out)
      throws IOException, InterruptedException {
    double[] seconds = time(prepare(warmUp), random);
    var reports = new LinkedHashMap<Contestant, Report>();
    for (Contestant node : nodes) {
      if (node.fate == Fate.HEALTHY) {
        reports.put(node, node.report());
      }
    }
    List<Report> loaded = healthy.stream().map(reports::get).toList();
    if (loaded.stream().anyMatch(report -> report.crcSum() != crcSum)) {
      throw new IOException("a subscriber got the wrong bytes");
    }
    shape.print(out, seconds, sent(reports, Role.ORIGIN), sent(reports, Role.RELAY));
    out.printf(
        "processor: %.1f s a subscriber%n",
        loaded.stream().mapToLong(report -> report.cpu().toMillis()).average().orElse(0) / 1e3);
    if (worstMillis(loaded, Report::worstMicros) > 0) {
      out.printf(
          "stream round trip at the worst subscriber: median %.0f ms, 99%% %.0f ms, worst %.0f ms%n",
          worstMillis(loaded, Report::medianMicros),
          worstMillis(loaded, Report::p99Micros),
          worstMillis(loaded, Report::worstMicros));
    }
    out.flush();
  }

  /** Waits for every node, and returns the table's name. */
  private String prepare(boolean warmUp) throws IOException, InterruptedException {
    String[] tables = nodes.getFirst().expect("ready").split(" ", 2);
    for (Contestant node : nodes.subList(1, nodes.size())) {
      node.expect("ready");
    }
    for (Contestant node : nodes) {
      node.tell("follow");
      node.expect("following");
    }
    if (warmUp && tables.length > 1) {
      warmUp(tables[1]);
    }
    Thread.sleep(Duration.ofSeconds(warmUp ? 5 : 1));
    nodes.forEach(Contestant::markStart);
    return tables[0];
  }

  private void warmUp(String table) throws IOException {
    List<Contestant> quick = nodes.stream().filter(node -> node.fate != Fate.SLOW).toList();
    for (Contestant node : quick) {
      node.tell("start " + table);
    }
    for (Contestant node : quick) {
      if (node.role == Role.SUBSCRIBER) {
        node.expect("done");
      }
    }
  }

  private double[] time(String table, RandomGenerator random) throws IOException {
    long start = System.nanoTime();
    var finishes = new ArrayList<CompletableFuture<Double>>();
    for (Contestant node : nodes) {
      node.tell("start " + table);
      if (node.fate == Fate.DYING) {
        long millis = (long) (random.nextDouble() * shape.wireSeconds() * 1e3);
        CompletableFuture.delayedExecutor(millis, TimeUnit.MILLISECONDS).execute(node::kill);
      } else if (healthy.contains(node)) {
        finishes.add(
            CompletableFuture.supplyAsync(
                () -> secondsUntilDone(node, start), Thread.ofPlatform().daemon()::start));
      }
    }
    long limitSeconds = 60 + (long) (20 * shape.wireSeconds());
    return finishes.stream()
        .mapToDouble(finish -> finish.orTimeout(limitSeconds, TimeUnit.SECONDS).join())
        .sorted()
        .toArray();
  }

  private static double secondsUntilDone(Contestant node, long start) {
    try {
      node.expect("done");
      return (System.nanoTime() - start) / 1e9;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static long sent(Map<Contestant, Report> reports, Role role) {
    return reports.entrySet().stream()
        .filter(entry -> entry.getKey().role == role)
        .mapToLong(entry -> entry.getValue().bytesSent())
        .sum();
  }

  private static double worstMillis(List<Report> reports, ToLongFunction<Report> micros) {
    return reports.stream().mapToLong(micros).max().orElse(0) / 1e3;
  }
}
