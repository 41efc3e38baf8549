package io.tidemark.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.bulk.Bulk;
import io.tidemark.bulk.BulkSettings;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.Slice;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Link;
import io.tidemark.core.io.Plane;
import io.tidemark.simkit.Seed;
import io.tidemark.simkit.SimHost;
import io.tidemark.simkit.Simulation;
import io.tidemark.simkit.TappedLink;
import io.tidemark.stream.tree.Up;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * A simulated tree of origins, relays and subscribers, with writes flowing. Its times are
 * simulated.
 */
final class Tree {
  static final StreamSettings SMALL =
      StreamSettings.defaults().withSizes(128 << 10, 32 << 10, 1 << 30);

  static final int FAR = 1000;

  final Simulation sim;
  final FakeOrigins origins;
  final Map<String, Relay> relays = new LinkedHashMap<>();
  final Map<String, Reader> readers = new LinkedHashMap<>();
  final Map<String, Bulk> relayBulks = new LinkedHashMap<>();

  /** Is shown every message that a relay sends a child. */
  Consumer<byte[]> onMessageDown = _ -> {};

  /** May change it. */
  BiFunction<Link, byte[], byte[]> changeDown = (_, message) -> message;

  /** What subscribers hold when they start, if not the whole table. */
  final Map<String, Slice> slices = new LinkedHashMap<>();

  /** Is told which relay sent it. */
  Consumer<String> onSendBy = _ -> {};

  /** May change what a relay or a stand-in answers on the history plane. */
  BiFunction<String, byte[], byte[]> onAnswer = (_, answer) -> answer;

  /** The relays' ends of the links on which they have sent something to a child. */
  final Set<Link> relayLinks = new LinkedHashSet<>();

  /** How many connections from children the relays have taken. */
  int linksAccepted;

  /** How often subscribers have asked a standby for late batches. */
  int asks;

  /** How many connections to parents the subscribers have opened. */
  int dials;

  /** Whatever a relay's stream gives its workers never ends. */
  boolean relayDisksHang;

  private final StreamSettings settings;

  Tree(int relayCount, int subscriberCount) {
    this(Seed.fresh(), relayCount, subscriberCount, SMALL);
  }

  Tree(long seed, int relayCount, int subscriberCount, StreamSettings settings) {

    this.settings = settings;
    sim = new Simulation(seed);
    origins = new FakeOrigins(sim, settings);
    IntStream.range(0, 3).forEach(i -> startOrigin("origin-" + i));
    IntStream.range(0, relayCount).forEach(i -> startRelay("relay-" + i));
    sim.runUntil(() -> origins.reports.size() == relayCount, seconds(5));
    IntStream.range(0, subscriberCount).forEach(i -> startReader("sub-" + i));
    sim.runFor(seconds(1));
    awaitLive();
    forgetLag();
  }

  void forgetLag() {
    readers.values().forEach(reader -> reader.worstLagNanos = 0);
  }

  static Duration seconds(double seconds) {
    return Duration.ofMillis((long) (seconds * 1000));
  }

  static Bulk bulk(SimHost host, Node node) {
    return new Bulk(host.env(), host.disk().folder("chunks"), node, BulkSettings.defaults());
  }

  /** The number that ends a name gives its zone, of three, and from {@link #FAR} its region. */
  Node node(String name, Role role) {
    SimHost host = sim.host(name);
    if (!host.isUp()) {
      host.restart();
    }
    String region = isFar(name) ? "far" : Node.DEFAULT_REGION;
    return new Node(name, role, region, "z" + number(name) % 3, host.address(), "");
  }

  static boolean isFar(String name) {
    return number(name) >= FAR;
  }

  private static int number(String name) {
    return Integer.parseInt(name.substring(name.indexOf('-') + 1));
  }

  OriginFeed startOrigin(String name) {
    return origins.start(node(name, Role.ORIGIN));
  }

  Relay startRelay(String name) {
    Node node = node(name, Role.RELAY);
    SimHost host = sim.host(name);
    relayBulks.put(name, bulk(host, node));
    relays.put(
        name,
        new Relay(
            tapped(name, host.env()),
            relayBulks.get(name),
            host.disk().folder("log"),
            node,
            origins,
            settings));
    return relays.get(name);
  }

  private Env tapped(String name, Env env) {
    Executor workers =
        task -> {
          if (!relayDisksHang) {
            env.workers().execute(task);
          }
        };
    Env answering =
        TappedLink.around(
            new Env(env.clock(), env.loop(), workers, env.network(), env.random()),
            (plane, end) -> plane == Plane.HISTORY && end == TappedLink.End.ACCEPTED,
            (answer, link) -> {
              relayLinks.add(link);
              link.send(onAnswer.apply(name, answer));
            });
    return TappedLink.around(
        answering,
        (plane, end) -> {
          boolean child = plane == Plane.STREAM && end == TappedLink.End.ACCEPTED;
          linksAccepted += child ? 1 : 0;
          return child;
        },
        (message, link) -> {
          relayLinks.add(link);
          onMessageDown.accept(message);
          onSendBy.accept(name);
          link.send(changeDown.apply(link, message));
        });
  }

  Reader startReader(String name) {
    return startReader(name, settings);
  }

  Reader startReader(String name, StreamSettings own) {
    Node node = node(name, Role.SUBSCRIBER).holding(slices.getOrDefault(name, Slice.WHOLE));
    Env answering =
        TappedLink.around(
            sim.host(name).env(),
            (plane, end) -> plane == Plane.HISTORY && end == TappedLink.End.ACCEPTED,
            (answer, link) -> link.send(onAnswer.apply(name, answer)));
    Env env =
        TappedLink.around(
            answering,
            (plane, _) -> plane == Plane.STREAM,
            (message, link) -> {
              Up sent = Up.fromBytes(message);
              asks += sent instanceof Up.Ask ? 1 : 0;
              dials += sent instanceof Up.Hello ? 1 : 0;
              link.send(message);
            });
    readers.put(name, new Reader(sim, env, origins, node, own));
    return readers.get(name);
  }

  List<SimHost> hosts(String prefix) {
    return sim.hosts().stream().filter(host -> host.name().startsWith(prefix)).toList();
  }

  List<Reader> running() {
    return readers.values().stream()
        .filter(reader -> reader.host.isUp() && !reader.host.isPaused() && !reader.stopped)
        .toList();
  }

  List<Reader> childrenOf(String parent) {
    return running().stream().filter(reader -> parent.equals(reader.feed.upstream())).toList();
  }

  /** Waits until every running subscriber has read to the head and has a recent tick. */
  void awaitLive() {
    await(
        () ->
            running().stream()
                .allMatch(
                    reader -> reader.staleness() != null && reader.staleness().toMillis() < 300),
        seconds(40));
  }

  /** Looks every 50 ms, which is much cheaper than after every event. */
  void await(BooleanSupplier condition, Duration limit) {
    long end = sim.nanos() + limit.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(sim.nanos()).as("still waiting, %s", sim).isLessThan(end);
      sim.runFor(Duration.ofMillis(50));
    }
  }

  /** The longest that any batch took, or has so far taken, to reach a running subscriber. */
  Duration worstLag() {
    return Duration.ofNanos(
        running().stream()
            .mapToLong(reader -> Math.max(reader.worstLagNanos, reader.trueStaleness().toNanos()))
            .max()
            .orElseThrow());
  }

  int moves() {
    return readers.values().stream().mapToInt(reader -> reader.moves).sum();
  }

  /** From now on, fails the run the moment a subscriber could report less staleness than it has. */
  void checkStalenessAfterEachEvent() {
    sim.afterEachEvent(() -> {
      for (Reader reader : readers.values()) {
        Duration claimed = reader.stopped || !reader.host.isUp() ? null : reader.staleness();
        // A slow clock measures a little less than the true time; the table allows for that.
        if (claimed != null
            && claimed.plus(claimed.dividedBy(1000)).compareTo(reader.trueStaleness()) < 0) {
          throw new AssertionError(
              reader.host + " claims " + claimed + " but is " + reader.trueStaleness() + " stale");
        }
      }
    });
  }

  void stopOrigins() {
    origins.paused = true;
    sim.runFor(seconds(0.2));
    hosts("origin").forEach(SimHost::powerLoss);
    sim.runFor(seconds(3));
  }
}
