package io.tidemark.simkit;

import io.tidemark.core.io.Link;
import io.tidemark.core.io.Plane;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.function.ToLongBiFunction;

/** What lies between hosts. As with TCP, a blocked path holds bytes back and loses none. */
public final class SimNetwork {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration CONNECT_RETRY = Duration.ofMillis(500);

  private record Block(Set<SimHost> from, Set<SimHost> to) {}

  private final Simulation sim;
  private final List<Block> blocks = new ArrayList<>();
  private final List<Runnable> stalled = new ArrayList<>();
  private ToLongBiFunction<SimHost, SimHost> delayNanos = (_, _) -> 200_000;
  private ToIntFunction<byte[]> weight = frame -> frame.length;
  private BiPredicate<SimHost, SimHost> isLong = (_, _) -> false;
  private double packetLoss;
  private long longPathBytes;
  private long jitterNanos = 50_000;

  SimNetwork(Simulation sim) {
    this.sim = sim;
  }

  /** Cuts the two sides off from each other, on top of earlier cuts. */
  public void partition(Collection<SimHost> side, Collection<SimHost> otherSide) {
    block(side, otherSide);
    block(otherSide, side);
  }

  /** Cuts these hosts off from all others that now exist. */
  public void isolate(SimHost... hosts) {
    Set<SimHost> side = Set.of(hosts);
    partition(side, sim.hosts().stream().filter(host -> !side.contains(host)).toList());
  }

  /** Stops traffic in one direction only. */
  public void block(Collection<SimHost> from, Collection<SimHost> to) {
    blocks.add(new Block(Set.copyOf(from), Set.copyOf(to)));
  }

  /** Ends every partition and block. */
  public void heal() {
    blocks.clear();
    List<Runnable> waiting = List.copyOf(stalled);
    stalled.clear();
    waiting.forEach(Runnable::run);
  }

  /** Sets the one-way delay of every path, and the most that is added to it at random. */
  public void delay(Duration oneWay, Duration jitter) {
    delay((_, _) -> oneWay, jitter);
  }

  /** Sets the one-way delay by sender and receiver. */
  public void delay(BiFunction<SimHost, SimHost, Duration> oneWay, Duration jitter) {
    delayNanos = (from, to) -> oneWay.apply(from, to).toNanos();
    jitterNanos = jitter.toNanos();
  }

  /**
   * Sets how many bytes a frame counts as, in queues, on links and in the counters. That can add
   * the cost of packet headers, or let a few bytes stand for many. Call it before anything is sent.
   */
  public void weigh(ToIntFunction<byte[]> bytes) {
    weight = bytes;
  }

  /**
   * Makes connections on these paths behave as TCP does over a long way. They take three round
   * trips to open, start slowly, and lose this share of their packets. Each loss holds the
   * connection up for a round trip and cuts its rate. Call it before anything connects.
   */
  public void longPaths(BiPredicate<SimHost, SimHost> paths, double loss) {
    isLong = paths;
    packetLoss = loss;
  }

  boolean isLong(SimHost from, SimHost to) {
    return isLong.test(from, to);
  }

  /** All that has been sent on long paths, either way. */
  public long longPathBytes() {
    return longPathBytes;
  }

  /** Counts bytes that go on a long path, and tells whether any of their packets is lost. */
  boolean loses(int bytes) {
    longPathBytes += bytes;
    int packets = Math.max(1, Math.ceilDiv(bytes, Congestion.PACKET_BYTES));
    return sim.random().nextDouble() > Math.pow(1 - packetLoss, packets);
  }

  int bytesOf(byte[] frame) {
    return weight.applyAsInt(frame);
  }

  long delayNanos(SimHost from, SimHost to) {
    return distanceNanos(from, to) + sim.random().nextLong(jitterNanos + 1);
  }

  long distanceNanos(SimHost from, SimHost to) {
    return delayNanos.applyAsLong(from, to);
  }

  boolean isBlocked(SimHost from, SimHost to) {
    for (Block block : blocks) {
      if (block.from.contains(from) && block.to.contains(to)) {
        return true;
      }
    }
    return false;
  }

  void onHeal(Runnable task) {
    stalled.add(task);
  }

  void connect(SimLink link, String address, Plane plane) {
    SimHost target = sim.hostAt(address);
    if (target == null) {
      link.fail("unknown host " + address);
      return;
    }
    long deadline = sim.nanos() + CONNECT_TIMEOUT.toNanos();
    long roundTrip = delayNanos(link.host(), target) + delayNanos(target, link.host());
    int rounds = isLong(link.host(), target) ? 3 : 1; // TCP, the hellos and TLS.
    sim.at(sim.nanos() + rounds * roundTrip, () -> handshake(link, target, plane, deadline));
  }

  private void handshake(SimLink link, SimHost target, Plane plane, long deadline) {
    if (link.isAborted()) {
      return;
    }
    if (!target.isPowered() || isBlocked(link.host(), target) || isBlocked(target, link.host())) {
      if (sim.nanos() >= deadline) {
        link.fail("connect timed out");
      } else {
        sim.schedule(CONNECT_RETRY, () -> handshake(link, target, plane, deadline));
      }
      return;
    }
    SimProcess server = target.process();
    Function<Link, Link.Receiver> acceptor = server.acceptor(plane);
    if (acceptor == null) {
      link.fail("connection refused");
      return;
    }
    var accepted = new SimLink(sim, server);
    server.at(sim.nanos(), () -> accepted.attach(acceptor.apply(accepted)));
    accepted.join(link);
    link.join(accepted);
  }
}
