package io.tidemark.peers;

import io.tidemark.cli.Quantities;
import io.tidemark.rig.check.Freshness;
import io.tidemark.rig.roles.Waits;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/**
 * Plays the steps of a rig script on a peer, and gives each step's freshness. A step that publishes
 * does its other actions as the first rows go out, and lasts until every reader has the last. No
 * step ends while a reader is stalled.
 */
final class Play {
  /**
   * A write belongs to the step in which the last reader showed it, so a fault is charged with
   * those that it caught on their way.
   *
   * @param refreshed the last write that held a refresh's row, or 0
   */
  private record Step(String name, long beganNanos, int after, int through, int refreshed) {}

  private record Wait(long p99Nanos, long p100Nanos) {
    Wait worse(Wait other) {
      return new Wait(Math.max(p99Nanos, other.p99Nanos), Math.max(p100Nanos, other.p100Nanos));
    }
  }

  private final Peer peer;
  private final Source source;
  private final Servers servers;
  private final List<Integer> struck = new ArrayList<>();
  private final List<Step> steps = new ArrayList<>();

  Play(Peer peer, Source source, Servers servers) {
    this.peer = peer;
    this.source = source;
    this.servers = servers;
  }

  /** Returns once the traffic has ended and every reader has seen its end. */
  void run(String script) throws IOException {
    for (String step : script.split(",", -1)) {
      System.err.println(step);
      long began = System.nanoTime();
      int after = steps.isEmpty() ? 0 : steps.getLast().through();
      int refreshed = 0;
      for (String action : step.split("\\+", -1)) {
        act(List.of(action.split(":", -1)));
      }
      if (step.contains("publish")) {
        servers.await("the refresh to be sent", source::finishRefresh);
        refreshed = source.lastRefreshed();
        awaitReaders(refreshed);
      }
      awaitReaders(source.writes() + 1);
      steps.add(new Step(step, began, after, shownByAll(), refreshed));
    }
    awaitReaders(source.end());
  }

  private void act(List<String> words) throws IOException {
    switch (words.getFirst()) {
      case "steady", "wait", "warm-up" -> Waits.sleep(Quantities.duration(words.get(1)));
      case "build" -> source.build(Double.parseDouble(words.get(1)) / 100, false);
      case "rewrite" -> source.build(Double.parseDouble(words.get(1)) / 100, true);
      case "publish" -> source.publish();
      case "kill-leader" -> servers.kill(strike(peer.leader()));
      case "freeze-leader" -> servers.freeze(strike(peer.leader()));
      case "kill-relay" -> servers.kill(strike(nextRelay()));
      case "freeze-relay" -> servers.freeze(strike(nextRelay()));
      case "heal" -> heal();
      default -> throw new IllegalArgumentException("no peer can " + words.getFirst());
    }
  }

  private int nextRelay() {
    return peer.relays().stream().filter(port -> !struck.contains(port)).findFirst().orElseThrow();
  }

  private int strike(int port) {
    struck.add(port);
    return port;
  }

  private void heal() throws IOException {
    for (int port : struck) {
      servers.revive(port);
    }
    peer.rejoin(struck);
    struck.clear();
  }

  private void awaitReaders(int write) {
    servers.await("the readers", () -> shownByAll() >= write);
  }

  private int shownByAll() {
    return peer.sightings().stream().mapToInt(Sightings::last).min().orElseThrow();
  }

  void printFreshness() {
    System.out.printf("%-50s %7s %15s %15s%n", "", "", "worst second", "median second");
    System.out.printf(
        "%-50s %7s%s %s%n",
        "Fleet freshness, ms", "from s", "     99%    100%".repeat(2), "refresh s");
    steps.forEach(this::print);
  }

  private void print(Step step) {
    long from = source.dueNanos(step.after() + 1);
    Map<Long, Wait> seconds = new TreeMap<>();
    for (int write = step.after() + 1; write <= step.through(); write++) {
      seconds.merge((source.dueNanos(write) - from) / 1_000_000_000, waitFor(write), Wait::worse);
    }
    System.out.printf("  %-48s %7.0f", step.name(), (from - source.dueNanos(1)) / 1e9);
    for (double quantile : new double[] {1, 0.5}) {
      for (var column : List.<ToLongFunction<Wait>>of(Wait::p99Nanos, Wait::p100Nanos)) {
        long[] nanos = seconds.values().stream().mapToLong(column).toArray();
        System.out.printf(" %7.1f", Freshness.quantile(nanos, quantile) / 1e6);
      }
    }
    if (step.refreshed() > step.after()) {
      long shown = source.dueNanos(step.refreshed()) + waitFor(step.refreshed()).p100Nanos();
      System.out.printf(" %9.1f", (shown - step.beganNanos()) / 1e9);
    }
    System.out.println();
  }

  private Wait waitFor(int write) {
    long due = source.dueNanos(write);
    long[] waits =
        peer.sightings().stream().mapToLong(reader -> reader.nanos(write) - due).sorted().toArray();
    return new Wait(waits[Freshness.rank99(waits.length)], waits[waits.length - 1]);
  }
}
