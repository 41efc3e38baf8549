package io.tidemark.rig.tree;

import io.tidemark.simkit.SimHost;
import io.tidemark.stream.OriginFeed;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Takes every relay out and brings some or all back, with a line for each second. */
final class RelayOutage {
  private static final Duration SECOND = Duration.ofSeconds(1);

  private final SimulatedTree tree;
  private final Arrivals arrivals;
  private final OriginPing ping;

  RelayOutage(SimulatedTree tree, Arrivals arrivals) {
    this.tree = tree;
    this.arrivals = arrivals;
    this.ping = new OriginPing(tree.sim, tree.origins.get(0), tree.origins.get(1));
  }

  /** The outage and the return each last so many seconds. */
  void play(Consumer<SimHost> fault, int returning, int seconds) {
    List<SimHost> relays = List.copyOf(tree.relays.keySet());
    System.out.println(
        "second  within 1 s  on origins  waiting  origin Mbit/s  between origins ms");
    watch("healthy", 3);
    long lostNanos = tree.sim.nanos() - SECOND.toNanos();
    relays.forEach(fault);
    watch("every relay lost", seconds);
    long backNanos = tree.sim.nanos();
    relays.stream().limit(returning).forEach(tree::restart);
    watch(Math.min(returning, relays.size()) + " back", seconds);
    long endNanos = tree.sim.nanos();
    tree.sim.runFor(SECOND);
    System.out.println("every relay lost: " + arrivals.worst(lostNanos, backNanos));
    System.out.println("relays back: " + arrivals.worst(backNanos, endNanos));
  }

  private void watch(String phase, int seconds) {
    System.out.println(phase);
    SimHost origin = tree.origins.getFirst();
    for (int second = 1; second <= seconds; second++) {
      long sentBytes = origin.bytesSent();
      tree.sim.runFor(SECOND);
      System.out.printf(
          "%6d %11d %11d %8d %14d %19d%n",
          second,
          arrivals.holdingAllSavedBy(tree.sim.nanos() - SECOND.toNanos()),
          tree.feeds.stream().mapToInt(OriginFeed::children).sum(),
          tree.feeds.stream().mapToInt(OriginFeed::waitingChildren).sum(),
          (origin.bytesSent() - sentBytes) * Byte.SIZE / 1_000_000,
          ping.takeWorstMillis());
    }
  }
}
