package io.tidemark.experiments.stream;

import com.github.luben.zstd.Zstd;
import io.tidemark.core.Batch;
import io.tidemark.core.Change;
import io.tidemark.core.Write;
import io.tidemark.core.io.Link;
import io.tidemark.core.io.Plane;
import io.tidemark.rig.cluster.Network;
import io.tidemark.rig.workload.Changes;
import io.tidemark.rig.workload.Workload;
import io.tidemark.simkit.SimHost;
import io.tidemark.simkit.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The rival of stand-ins: with no relay left, an origin takes every child, and sends each
 * interval's changes as one tightly packed block. It is shown at its best, as its children start
 * level and packing takes no time. See journal/no-relay-left.md.
 */
final class LongInterval {
  private static final int ORIGINS = 3;
  private static final int ZSTD_LEVEL = 9;
  private static final Duration RUN = Duration.ofMinutes(1);

  private final Simulation sim = new Simulation(1);
  private final SimHost origin = sim.host("origin").linkRate(Network.SERVER_MBIT * 1_000_000L);
  private final Workload workload = new Workload(1, 10_000_000);
  private long position;
  private long offeredBytes;

  /** A child, which counts the blocks that it has. */
  private static final class Blocks implements Link.Receiver {
    int count;

    @Override
    public void onFrame(byte[] frame) {
      count++;
    }

    @Override
    public void onClose(String reason) {
      throw new IllegalStateException(reason);
    }
  }

  /** Takes the fleet's subscribers, and the changes a second. */
  static void main(String[] arguments) {
    int children = Math.ceilDiv(Integer.parseInt(arguments[0]), ORIGINS);
    for (int millis : List.of(100, 1000, 2000, 4000)) {
      new LongInterval().run(children, Integer.parseInt(arguments[1]), Duration.ofMillis(millis));
    }
  }

  private void run(int count, int rate, Duration interval) {
    sim.network().weigh(Network::wireBytes);
    List<Blocks> children = IntStream.range(0, count).mapToObj(_ -> new Blocks()).toList();
    List<Link> links = IntStream.range(0, count).mapToObj(i -> link(i, children.get(i))).toList();
    long startNanos = sim.nanos();
    var worst = Duration.ZERO;
    for (long round = RUN.dividedBy(interval); round > 0; round--) {
      for (int step = 0; step < 10; step++) {
        sim.runFor(interval.dividedBy(10));
        int least = children.stream().mapToInt(child -> child.count).min().orElseThrow();
        Duration stale = Duration.ofNanos(sim.nanos() - startNanos - least * interval.toNanos());
        worst = stale.compareTo(worst) > 0 ? stale : worst;
      }
      byte[] block = pack(rate * interval.toMillis() / 1000);
      offeredBytes += (long) count * Network.wireBytes(block);
      links.forEach(link -> link.send(block));
    }
    System.out.printf(
        "every %d ms: an origin needs %d Mbit/s; within a minute a child is %d ms stale%n",
        interval.toMillis(),
        offeredBytes * Byte.SIZE / RUN.toSeconds() / 1_000_000,
        worst.toMillis());
  }

  private Link link(int number, Blocks child) {
    SimHost host = sim.host("child-" + number);
    host.env().network().listen(Plane.STREAM, _ -> child);
    return origin.env().network().connect(host.address(), Plane.STREAM, new Blocks());
  }

  private byte[] pack(long count) {
    List<Change> changes =
        LongStream.range(position, position + count)
            .mapToObj(i -> Changes.of(workload, i))
            .toList();
    position += count;
    return Zstd.compress(Batch.of(0, 0, 0, List.of(Write.of(changes))).raw(), ZSTD_LEVEL);
  }
}
