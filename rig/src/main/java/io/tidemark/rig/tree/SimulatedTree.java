package io.tidemark.rig.tree;

import io.tidemark.bulk.Bulk;
import io.tidemark.bulk.BulkSettings;
import io.tidemark.core.Catalog;
import io.tidemark.core.Change;
import io.tidemark.core.Health;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.Write;
import io.tidemark.rig.cluster.Network;
import io.tidemark.rig.workload.Changes;
import io.tidemark.rig.workload.Workload;
import io.tidemark.simkit.LogHead;
import io.tidemark.simkit.SimHost;
import io.tidemark.simkit.Simulation;
import io.tidemark.stream.Directory;
import io.tidemark.stream.Follower;
import io.tidemark.stream.OriginFeed;
import io.tidemark.stream.Relay;
import io.tidemark.stream.StreamSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Three origins, relays and subscribers in three zones, on the reference network. */
final class SimulatedTree {
  private static final int ZONES = 3;
  private static final Duration BATCH_EVERY = Duration.ofMillis(4);
  private static final Duration TICK_EVERY = Duration.ofMillis(100);
  private static final long SERVER_BITS = Network.SERVER_MBIT * 1_000_000L;
  private static final long SUBSCRIBER_BITS = Network.SUBSCRIBER_MBIT * 1_000_000L;
  private static final UUID LOG_ID = new UUID(0, 1);

  final Simulation sim;
  final List<SimHost> origins = new ArrayList<>();
  final List<OriginFeed> feeds = new ArrayList<>();
  final List<SimHost> subscribers = new ArrayList<>();
  final Map<SimHost, Relay> relays = new LinkedHashMap<>();

  private final Workload workload;
  private final Arrivals arrivals;
  private final StreamSettings subscriberSettings;
  private final Map<SimHost, String> zones = new HashMap<>();
  private final Catalog catalog;
  private final Directory directory;
  private int changesPerBatch;
  private final LogHead head = new LogHead();

  SimulatedTree(
      long seed,
      int relayCount,
      int subscriberCount,
      long windowBytes,
      Duration hopJitter,
      Arrivals arrivals)
      throws IOException {
    this.sim = new Simulation(seed);
    this.workload = new Workload(seed, 1_000_000);
    this.arrivals = arrivals;
    var usual = StreamSettings.defaults();
    long parts = usual.windowBytes() / usual.windowBytes(Role.SUBSCRIBER);
    subscriberSettings =
        usual.withSizes(parts * windowBytes, usual.segmentBytes(), usual.sealedChanges());
    sim.network()
        .delay(
            (from, to) ->
                Duration.ofNanos(
                    Objects.equals(zones.get(from), zones.get(to)) ? 150_000 : 1_000_000),
            hopJitter);
    sim.network().weigh(Network::wireBytes);

    var servers = new ArrayList<>(nodes(Role.ORIGIN, ZONES));
    servers.addAll(nodes(Role.RELAY, relayCount));
    catalog = new Catalog(LOG_ID, 1, servers, List.of(), 0, null, 0, 0);
    directory = () -> CompletableFuture.completedFuture(catalog);
    for (Node node : catalog.nodes(Role.ORIGIN)) {
      startOrigin(node);
    }
    catalog.nodes(Role.RELAY).forEach(this::startRelay);
    sim.every(BATCH_EVERY, this::save);
    sim.runFor(Duration.ofSeconds(2));
    for (Node node : nodes(Role.SUBSCRIBER, subscriberCount)) {
      sim.schedule(Duration.ofMillis(sim.random().nextInt(1000)), () -> startSubscriber(node));
    }
    sim.runFor(Duration.ofSeconds(3));
  }

  /** Ends the relay's process, if it has one, and starts another. */
  void restart(SimHost relay) {
    relay.kill();
    relay.restart();
    catalog.nodes(Role.RELAY).stream()
        .filter(node -> node.name().equals(relay.name()))
        .forEach(this::startRelay);
  }

  void writeAt(int changesPerSecond) {
    changesPerBatch = (int) Math.ceilDiv(changesPerSecond * BATCH_EVERY.toMillis(), 1000);
  }

  /** The relays that other relays follow, if there are two levels, or else those that none does. */
  List<SimHost> level(boolean feeders) {
    var followed = new HashSet<String>();
    relays.values().forEach(relay -> followed.add(relay.upstream()));
    return relays.keySet().stream()
        .filter(host -> followed.contains(host.name()) == feeders)
        .sorted(
            Comparator.comparingInt(host -> -Objects.requireNonNull(relays.get(host)).children()))
        .toList();
  }

  private List<Node> nodes(Role role, int count) {
    return IntStream.range(0, count)
        .mapToObj(number -> {
          SimHost host =
              sim.host(role.word() + "-" + number)
                  .linkRate(role == Role.SUBSCRIBER ? SUBSCRIBER_BITS : SERVER_BITS);
          String zone = "z" + number % ZONES;
          zones.put(host, zone);
          return new Node(
              host.name(), role, zone, host.address(), "http://" + host.name() + ":7401");
        })
        .toList();
  }

  private void startRelay(Node node) {
    SimHost host = sim.host(node.name());
    relays.put(
        host,
        new Relay(
            host.env(),
            bulk(node),
            host.disk().folder("log"),
            node,
            directory,
            StreamSettings.defaults()));
  }

  private Bulk bulk(Node node) {
    SimHost host = sim.host(node.name());
    return new Bulk(host.env(), host.disk().folder("chunks"), node, BulkSettings.defaults());
  }

  private void startOrigin(Node node) throws IOException {
    SimHost host = sim.host(node.name());
    var feed =
        new OriginFeed(
            host.env(), host.disk().folder("log"), node, bulk(node), StreamSettings.defaults());
    feed.catalog(catalog);
    feed.serving(true);
    feeds.add(feed);
    origins.add(host);
    sim.every(TICK_EVERY, () -> feed.tick(head.tick(host.clock().nanos())));
  }

  private void startSubscriber(Node node) {
    SimHost host = sim.host(node.name());
    // Simulated disks are memory, and there are thousands. A stand-in needs its whole window.
    host.disk().full(true);
    var follower =
        new Follower(
            host.env(), host.disk().folder("log"), node, directory, bulk(node), subscriberSettings);
    follower.report(() ->
        new Health(
            Health.State.LIVE,
            LOG_ID,
            1,
            follower.head(),
            100,
            follower.head(),
            false,
            1,
            Health.NONE,
            "",
            Health.NONE));
    int number = subscribers.size();
    subscribers.add(host);
    follower.listen(() -> arrivals.reached(number, follower.head(), sim.nanos()));
  }

  private void save() {
    if (changesPerBatch > 0) {
      List<Change> changes =
          IntStream.range(0, changesPerBatch)
              .mapToObj(i -> Changes.of(workload, head.position() + i))
              .toList();
      var batch = head.append(sim.nanos() / 1_000_000, List.of(Write.of(changes)));
      arrivals.saved(head.position(), sim.nanos());
      feeds.forEach(feed -> feed.append(batch));
    }
  }
}
