package io.tidemark.experiments.stream;

import io.tidemark.bulk.Bulk;
import io.tidemark.bulk.BulkSettings;
import io.tidemark.core.Catalog;
import io.tidemark.core.Change;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.Write;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Link;
import io.tidemark.core.io.Network;
import io.tidemark.core.io.Plane;
import io.tidemark.rig.workload.Changes;
import io.tidemark.rig.workload.Workload;
import io.tidemark.simkit.LogHead;
import io.tidemark.simkit.SimHost;
import io.tidemark.simkit.Simulation;
import io.tidemark.stream.Directory;
import io.tidemark.stream.OriginFeed;
import io.tidemark.stream.StreamSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Runs a {@link Plan} in the simulator, in three zones 2 ms apart. It counts what a healthy child
 * receives, and then times the worst change through pauses of relays and origins.
 */
final class Contest {
  /** What TLS and the length add to a frame. */
  private static final int FRAMING_BYTES = 26;

  private static final int HEALTHY_SECONDS = 2;
  private static final int PAUSES = 8;

  private final Plan plan;
  private final Simulation sim = new Simulation(1);
  private final Workload workload = new Workload(1, 1_000_000);
  private final LogHead head = new LogHead();
  private final Map<String, String> zonesByAddress = new HashMap<>();
  private final List<OriginFeed> feeds = new ArrayList<>();
  private final TreeMap<Long, Long> savedNanosByStart = new TreeMap<>();
  private final List<Node> origins;
  private final List<Node> relays;
  private long worstNanos;
  private long frames;
  private long bytes;
  private long bytesAcross;

  private Contest(Plan plan) throws IOException {
    this.plan = plan;
    origins = nodes(Role.ORIGIN, 3);
    relays = nodes(Role.RELAY, plan.relays);
    sim.network().delay(this::oneWay, Duration.ofNanos(plan.jitterMicros * 1000L));
    var servers = new ArrayList<>(origins);
    servers.addAll(relays);
    var catalog = new Catalog(new UUID(0, 1), 1, servers, List.of(), 0, null, 0, 0);
    Directory directory = () -> CompletableFuture.completedFuture(catalog);
    for (Node node : origins) {
      SimHost host = sim.host(node.name());
      var feed =
          new OriginFeed(
              host.env(), host.disk().folder("log"), node, bulk(node), StreamSettings.defaults());
      feed.catalog(catalog);
      feed.serving(true);
      feeds.add(feed);
      sim.every(Duration.ofMillis(100), () -> feed.tick(head.tick(host.clock().nanos())));
    }
    for (Node node : relays) {
      SimHost host = sim.host(node.name());
      plan.startRelay(
          host.env(), bulk(node), host.disk().folder("log"), node, directory, plan.relaySettings());
    }
    sim.runFor(Duration.ofSeconds(1));
    nodes(Role.SUBSCRIBER, plan.children).forEach(node -> startChild(node, directory));
    sim.runFor(Duration.ofSeconds(1));
    sim.every(Plan.BEAT, this::save);
    sim.runFor(Duration.ofSeconds(1));
  }

  static void main(String[] arguments) throws IOException {
    System.out.println(
        String.join(" ", arguments) + ": " + new Contest(Plan.parse(arguments)).run());
  }

  private String run() {
    worstNanos = frames = bytes = bytesAcross = 0;
    sim.runFor(Duration.ofSeconds(HEALTHY_SECONDS));
    double each = HEALTHY_SECONDS * plan.children;
    String healthy =
        "a child: %.0f frames/s, %.1f KB/s, %.1f between zones; worst ms: healthy %.1f"
            .formatted(
                frames / each, bytes / each / 1e3, bytesAcross / each / 1e3, worstNanos / 1e6);
    return healthy
        + ", a relay frozen %.1f, two %.1f, an origin %.1f"
            .formatted(worstMillis(relays, 1), worstMillis(relays, 2), worstMillis(origins, 1));
  }

  /** Over several pauses, as much depends on where in a turn each begins. */
  private double worstMillis(List<Node> nodes, int atOnce) {
    worstNanos = 0;
    for (int pause = 0; pause < PAUSES; pause++) {
      List<SimHost> victims =
          IntStream.range(pause, pause + atOnce)
              .mapToObj(i -> sim.host(nodes.get(i % nodes.size()).name()))
              .toList();
      victims.forEach(SimHost::pause);
      sim.runFor(Duration.ofMillis(70));
      victims.forEach(SimHost::resume);
      sim.runFor(Duration.ofMillis(300 + sim.random().nextInt(50)));
    }
    return worstNanos / 1e6;
  }

  private void startChild(Node self, Directory directory) {
    SimHost host = sim.host(self.name());
    host.disk().full(true);
    var had = new long[1];
    plan.startChild(
        metered(host.env(), self.zone()),
        bulk(self),
        host.disk().folder("log"),
        self,
        directory,
        relays,
        position -> {
          if (position > had[0]) {
            long savedNanos = savedNanosByStart.floorEntry(had[0]).getValue();
            worstNanos = Math.max(worstNanos, sim.nanos() - savedNanos);
            had[0] = position;
          }
        });
  }

  private void save() {
    List<Change> changes =
        IntStream.range(0, (int) Math.ceilDiv(plan.rate * Plan.BEAT.toMillis(), 1000))
            .mapToObj(i -> Changes.of(workload, head.position() + i))
            .toList();
    savedNanosByStart.put(head.position(), sim.nanos());
    var batch = head.append(sim.nanos() / 1_000_000, List.of(Write.of(changes)));
    feeds.forEach(feed -> feed.append(batch));
  }

  /** The same world, in which what arrives is counted. */
  private Env metered(Env env, String zone) {
    var network =
        new Network() {
          @Override
          public Link connect(String address, Plane plane, Link.Receiver receiver) {
            boolean across = !zone.equals(zonesByAddress.get(address));
            return env.network().connect(address, plane, metered(receiver, across));
          }

          @Override
          public void listen(Plane plane, Function<Link, Link.Receiver> acceptor) {
            env.network().listen(plane, acceptor);
          }
        };
    return new Env(env.clock(), env.loop(), env.workers(), network, env.random());
  }

  private Link.Receiver metered(Link.Receiver receiver, boolean across) {
    return new Link.Receiver() {
      @Override
      public void onFrame(byte[] frame) {
        frames++;
        bytes += frame.length + FRAMING_BYTES;
        bytesAcross += across ? frame.length + FRAMING_BYTES : 0;
        receiver.onFrame(frame);
      }

      @Override
      public void onClose(String reason) {
        receiver.onClose(reason);
      }
    };
  }

  private Duration oneWay(SimHost from, SimHost to) {
    boolean near =
        zonesByAddress.getOrDefault(from.address(), "").equals(zonesByAddress.get(to.address()));
    return Duration.ofNanos(near ? 150_000 : 1_000_000);
  }

  private List<Node> nodes(Role role, int count) {
    var nodes = new ArrayList<Node>();
    for (int i = 0; i < count; i++) {
      SimHost host = sim.host(role.word() + "-" + i);
      zonesByAddress.put(host.address(), "z" + i % 3);
      nodes.add(new Node(host.name(), role, "z" + i % 3, host.address(), ""));
    }
    return nodes;
  }

  private Bulk bulk(Node node) {
    SimHost host = sim.host(node.name());
    return new Bulk(host.env(), host.disk().folder("chunks"), node, BulkSettings.defaults());
  }
}
