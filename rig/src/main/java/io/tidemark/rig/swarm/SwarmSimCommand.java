package io.tidemark.rig.swarm;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.version.ChunkId;
import io.tidemark.rig.swarm.Shape.Fate;
import io.tidemark.simkit.SimHost;
import io.tidemark.simkit.Simulation;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.DoubleStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * The transfer of {@link SwarmCommand} in the simulator, where computing is free and fleets can be
 * large. A chunk is a token of a few bytes that takes the place of a whole one on the links; all
 * other messages count at their true size, and everything pays for packet headers.
 */
@Command(name = "swarm-sim", description = "Simulates one transfer on the reference network.")
public final class SwarmSimCommand implements Callable<Integer> {
  private static final byte[] MARK = "a-chunk!".getBytes(UTF_8);
  private static final int PACKET_PAYLOAD = 1448;
  private static final int PACKET_HEADERS = 66;
  private static final Duration IN_ZONE = Duration.ofNanos(200_000);
  private static final Duration ACROSS_ZONES = Duration.ofMillis(1);

  @Spec private CommandSpec spec;
  @Mixin private Shape shape;

  @Option(names = "--far-ms", description = "The one-way delay to the second region.")
  private int farMillis = 100;

  @Option(names = "--far-loss", description = "The share of packets lost on the way there or back.")
  private double farLoss = 0.001;

  @Option(names = "--no-regions", description = "The far nodes do not say that they are far.")
  private boolean noRegions;

  private record Member(SimHost host, Node node, boolean far, Fate fate, Mover mover) {}

  /** When each healthy subscriber was done, in the order in which they were. */
  private final Map<Member, Double> loaded = new LinkedHashMap<>();

  @Override
  public Integer call() throws IOException {
    var sim = new Simulation(shape.seed);
    sim.network().weigh(this::wireBytes);
    List<Member> members = members(sim);
    connect(sim, members);

    var tokens = new ArrayList<byte[]>();
    for (int i = 0; i < shape.chunks; i++) {
      tokens.add(new Encoder().i64(i).raw(MARK).toBytes());
    }
    ChunkId table = members.getFirst().mover.seed(tokens);
    members.get(1).mover.seed(tokens);
    members.get(2).mover.seed(tokens);
    race(sim, members, table);
    double[] seconds = seconds(_ -> true);

    PrintWriter out = spec.commandLine().getOut();
    out.printf("simulated, seed %d; copies include packet headers%n", shape.seed);
    shape.print(out, seconds, sent(members, Role.ORIGIN), sent(members, Role.RELAY));
    long received =
        members.stream()
            .filter(member -> member.node.role() == Role.SUBSCRIBER && member.fate == Fate.HEALTHY)
            .mapToLong(member -> member.host.bytesReceived())
            .sum();
    out.printf(
        "received beside one copy (manifest, introductions, announcements, duplicates): %.0f KB a subscriber%n",
        ((double) received / seconds.length - (double) shape.chunks * wireBytes(tokens.getFirst()))
            / 1e3);
    if (shape.farSubscribers > 0) {
      double home = DoubleStream.of(seconds(member -> !member.far)).max().orElse(Double.NaN);
      double far = DoubleStream.of(seconds(Member::far)).max().orElse(Double.NaN);
      out.printf(
          "the last at home %.2f s, far away %.2f s (%.2f x); %.3f copies across%n",
          home, far, far / home, sim.network().longPathBytes() / shape.bytes());
    }
    out.flush();
    return 0;
  }

  private double[] seconds(Predicate<Member> which) {
    return loaded.entrySet().stream()
        .filter(entry -> which.test(entry.getKey()))
        .mapToDouble(Map.Entry::getValue)
        .toArray();
  }

  private void connect(Simulation sim, List<Member> members) {
    var zones = new HashMap<SimHost, String>();
    var far = new HashSet<SimHost>();
    members.forEach(member -> zones.put(member.host, member.node.zone()));
    members.stream().filter(Member::far).forEach(member -> far.add(member.host));
    BiPredicate<SimHost, SimHost> apart = (from, to) -> far.contains(from) != far.contains(to);
    Duration away = Duration.ofMillis(farMillis);
    sim.network().longPaths(apart, farLoss);
    sim.network()
        .delay(
            (from, to) ->
                apart.test(from, to)
                    ? away
                    : Objects.equals(zones.get(from), zones.get(to)) ? IN_ZONE : ACROSS_ZONES,
            IN_ZONE);
  }

  private List<Member> members(Simulation sim) {
    var members = new ArrayList<Member>();
    for (Fate fate : shape.fates(sim.random())) {
      int i = members.size();
      SimHost host = sim.host("node" + i).linkRate(shape.mbit(i, fate) * 1_000_000L);
      boolean far = shape.isFar(i);
      String region = far && !noRegions ? "far" : Node.DEFAULT_REGION;
      String zone = (far ? "far-" : "") + shape.zone(i);
      var node = new Node(host.name(), shape.role(i), region, zone, host.address(), "");
      members.add(
          new Member(
              host, node, far, fate, Mover.make(shape.mover, host.env(), host.disk(), node)));
    }
    return members;
  }

  private void race(Simulation sim, List<Member> members, ChunkId table) {
    List<Node> tree =
        members.stream().map(Member::node).filter(node -> node.role() != Role.SUBSCRIBER).toList();
    long healthy =
        members.stream().skip(tree.size()).filter(member -> member.fate == Fate.HEALTHY).count();
    for (Member member : members) {
      var got = new BitSet();
      CompletableFuture<Void> done =
          member.mover.start(table, tree, token -> got.set((int) new Decoder(token).i64()));
      if (member.fate == Fate.DYING) {
        sim.schedule(
            Duration.ofNanos((long) (sim.random().nextDouble() * shape.wireSeconds() * 1e9)),
            member.host::kill);
      } else if (member.fate == Fate.HEALTHY) {
        done.thenRun(() ->
            loaded.put(member, got.cardinality() == shape.chunks ? sim.nanos() / 1e9 : Double.NaN));
      }
    }
    sim.runUntil(
        () -> loaded.size() == healthy,
        Duration.ofSeconds(60 + (long) (100 * shape.wireSeconds())));
    if (loaded.containsValue(Double.NaN)) {
      throw new IllegalStateException("a subscriber finished without all its chunks");
    }
  }

  private int wireBytes(byte[] frame) {
    boolean chunk =
        frame.length >= MARK.length
            && Arrays.equals(frame, frame.length - MARK.length, frame.length, MARK, 0, MARK.length);
    int bytes = frame.length + (chunk ? shape.chunkBytes : 0);
    return bytes + Math.ceilDiv(bytes, PACKET_PAYLOAD) * PACKET_HEADERS;
  }

  private static long sent(List<Member> members, Role role) {
    return members.stream()
        .filter(member -> member.node.role() == role)
        .mapToLong(member -> member.host.bytesSent())
        .sum();
  }
}
