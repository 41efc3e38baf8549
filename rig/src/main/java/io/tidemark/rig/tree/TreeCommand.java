package io.tidemark.rig.tree;

import io.tidemark.core.Role;
import io.tidemark.rig.cluster.Network;
import io.tidemark.simkit.SimHost;
import io.tidemark.stream.StreamSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code rig sim-tree}. */
@Command(
    name = "sim-tree",
    description =
        "Simulates the stream to thousands of subscribers, through a killed and a frozen relay at each level, or the loss of every relay.")
public final class TreeCommand implements Callable<Integer> {
  private static final Duration SECOND = Duration.ofSeconds(1);
  private static final int IDLE_SECONDS = 4;

  private static final Map<String, Consumer<SimHost>> OUTAGES =
      Map.of("kill-all-relays", SimHost::kill, "freeze-all-relays", SimHost::pause);

  @Spec private CommandSpec spec;

  @Parameters(
      arity = "0..1",
      paramLabel = "ACTION",
      description = "kill-all-relays or freeze-all-relays. Without one, the busiest are struck.")
  private @Nullable String action;

  @Option(
      names = "--seconds",
      description = "How long an action's outage lasts, and the return after it.")
  private int seconds = 15;

  @Option(
      names = "--returning",
      description = "How many relays come back after an action. Default: all.")
  private int returning = Integer.MAX_VALUE;

  @Option(names = "--origin-mbit", description = "The rate of each origin's link.")
  private long originMbit = Network.SERVER_MBIT;

  @Option(names = "--subscribers", description = "Each takes about 2 MB of heap.")
  private int subscribers = 1000;

  @Option(
      names = "--window-kib",
      description =
          "The log that each keeps. Less fits more of them, but stand-ins need seconds of it.")
  private long windowKib = StreamSettings.defaults().windowBytes(Role.SUBSCRIBER) >> 10;

  @Option(names = "--per-relay", description = "Subscribers for each relay.")
  private int perRelay = 100;

  @Option(names = "--rate", description = "Changes a second.")
  private int rate = 2000;

  @Option(
      names = "--hop-jitter",
      description = "The most that is added at random to each message, for waits for a processor.")
  private Duration hopJitter = Duration.ofNanos(100_000);

  @Option(names = "--seed", description = "Chooses the changes and the timing.")
  private long seed = 1;

  @Override
  public Integer call() throws IOException {
    if (action != null && !OUTAGES.containsKey(action)) {
      throw new ParameterException(spec.commandLine(), "there is no action '" + action + "'");
    }
    var arrivals = new Arrivals(subscribers);
    var tree =
        new SimulatedTree(
            seed,
            Math.max(3, subscribers / perRelay),
            subscribers,
            windowKib << 10,
            hopJitter,
            arrivals);
    tree.origins.forEach(origin -> origin.linkRate(originMbit * 1_000_000));
    List<SimHost> feeders = tree.level(true);
    List<SimHost> leaves = tree.level(false);
    System.out.printf(
        "Simulated, from saved to received: %d subscribers, %d leaf relays, %d zone relays, %d changes/s, seed %d%n",
        subscribers, leaves.size(), feeders.size(), rate, seed);
    Consumer<SimHost> outage = action == null ? null : OUTAGES.get(action);
    if (outage != null) {
      tree.writeAt(rate);
      new RelayOutage(tree, arrivals).play(outage, returning, seconds);
      return 0;
    }
    printStatusCost(tree, feeders, leaves);

    tree.writeAt(rate);
    var phases = new LinkedHashMap<String, Long>();
    phases.put("healthy", tree.sim.nanos());
    tree.sim.runFor(SECOND);
    phases.put("the two busiest leaf relays killed and frozen", strike(tree, leaves));
    if (!feeders.isEmpty()) {
      phases.put("then the two busiest zone relays", strike(tree, feeders));
    }
    tree.writeAt(0);
    tree.sim.runFor(SECOND);
    phases.forEach((name, start) ->
        System.out.printf("%s: %s%n", name, arrivals.worst(start, start + SECOND.toNanos())));
    return 0;
  }

  /** Returns a time shortly before the faults, since what was then on its way suffers most. */
  private static long strike(SimulatedTree tree, List<SimHost> busiestFirst) {
    long start = tree.sim.nanos();
    tree.sim.runFor(Duration.ofMillis(50 + tree.sim.random().nextInt(100)));
    busiestFirst.get(0).kill();
    busiestFirst.get(1).pause();
    tree.sim.runFor(SECOND);
    return start;
  }

  /** With no writes, nearly all that a relay or origin receives is status. */
  private static void printStatusCost(
      SimulatedTree tree, List<SimHost> feeders, List<SimHost> leaves) {
    var before = new HashMap<SimHost, Long>();
    tree.sim.hosts().forEach(host -> before.put(host, host.bytesReceived()));
    long sentBefore = tree.subscribers.stream().mapToLong(SimHost::bytesSent).sum();
    tree.sim.runFor(Duration.ofSeconds(IDLE_SECONDS));
    Function<List<SimHost>, Long> busiest =
        hosts ->
            hosts.stream()
                    .mapToLong(host -> host.bytesReceived() - before.getOrDefault(host, 0L))
                    .max()
                    .orElse(0)
                / IDLE_SECONDS;
    long sent =
        (tree.subscribers.stream().mapToLong(SimHost::bytesSent).sum() - sentBefore)
            / tree.subscribers.size()
            / IDLE_SECONDS;
    System.out.printf(
        "status, in bytes/s: %d from a subscriber; into the busiest leaf relay %d, zone relay %d, origin %d%n",
        sent, busiest.apply(leaves), busiest.apply(feeders), busiest.apply(tree.origins));
  }
}
