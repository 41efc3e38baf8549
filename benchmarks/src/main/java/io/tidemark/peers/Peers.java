package io.tidemark.peers;

import io.tidemark.cli.Quantities;
import io.tidemark.rig.check.Freshness;
import io.tidemark.rig.roles.Waits;
import io.tidemark.rig.workload.Changes;
import io.tidemark.rig.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** One run: a warm-up, a healthy half, a fault, and the half after it. */
@Command(
    name = "peers",
    showDefaultValues = true,
    mixinStandardHelpOptions = true,
    description = "Measures the fleet freshness of Kafka or Valkey on the rig's workload.")
public final class Peers implements Callable<Integer> {
  private static final int RATE = 2000;
  private static final long GAP_NANOS = 1_000_000_000 / RATE;

  private enum Kind {
    KAFKA,
    VALKEY
  }

  /** What both peers are given. */
  record Setup(
      Workload workload, int readers, int changes, long timeoutMillis, int port, Servers servers) {}

  @Parameters(description = "kafka, or valkey with valkey-server on the PATH.")
  private Kind kind;

  @Option(names = "--fault", description = "${COMPLETION-CANDIDATES}; relays is for Valkey.")
  private Peer.Fault fault = Peer.Fault.NONE;

  @Option(names = "--readers", description = "Consumers, or leaf replicas.")
  private int readers = 30;

  @Option(names = "--rows", description = "The size of the initial table.")
  private int rows = 10_000;

  @Option(names = "--seed", description = "Picks the table and the changes.")
  private long seed = 1;

  @Option(names = "--warm-up", description = "Seconds of traffic that are not measured.")
  private int warmUp = 10;

  @Option(names = "--half", description = "Seconds measured on each side of the fault.")
  private int half = 10;

  @Option(names = "--timeout", description = "The silence after which a server counts as dead.")
  private String timeout = "500ms";

  @Option(names = "--port-base", description = "The first port; a run takes ten, and one a reader.")
  private int port = 12_000;

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new Peers()).setCaseInsensitiveEnumValuesAllowed(true).execute(arguments));
  }

  @Override
  public Integer call() throws Exception {
    if (kind == Kind.KAFKA && fault == Peer.Fault.RELAYS) {
      throw new IllegalArgumentException("Kafka has no relays");
    }
    Path folder = Files.createTempDirectory("peers-");
    System.err.println("starting; logs are in " + folder);
    var setup =
        new Setup(
            new Workload(seed, rows),
            readers,
            (warmUp + 2 * half) * RATE,
            Quantities.duration(timeout).toMillis(),
            port,
            new Servers(folder));
    Peer peer = kind == Kind.KAFKA ? new Kafka(setup) : new Valkey(setup);
    long start = drive(peer, setup.changes());
    List<Sightings> sightings = peer.sightings();
    Waits.until(
        Duration.ofMinutes(1),
        () -> sightings.stream().allMatch(reader -> reader.position() == setup.changes()));
    String healthy = freshness("healthy", sightings, start, warmUp);
    String after = freshness("after", sightings, start, warmUp + half);
    long right = rightReaders(peer, setup);
    System.out.printf(
        "peer=%s fault=%s %s %s right_readers=%d/%d %s%n",
        kind, fault, healthy, after, right, readers, peer.figures());
    return right == readers ? 0 : 1;
  }

  /** Sends what has fallen due about once a millisecond, as the rig does. Returns the start. */
  private long drive(Peer peer, int changes) throws IOException {
    long start = System.nanoTime();
    var sending =
        CompletableFuture.runAsync(() -> {
          for (int sent = 0; sent < changes; LockSupport.parkNanos(1_000_000)) {
            int due = (int) Math.min(changes, (System.nanoTime() - start) / GAP_NANOS + 1);
            if (due > sent) {
              peer.send(sent, due);
              sent = due;
            }
          }
        });
    // A little late, so that no change of the healthy half is still on its way.
    Waits.sleep(Duration.ofSeconds(warmUp + half).plusMillis(500));
    peer.strike(fault);
    sending.join();
    return start;
  }

  /** Each second gets its worst change; the figures are the worst second and the median one. */
  private String freshness(String name, List<Sightings> sightings, long start, int fromSecond) {
    var most = new long[half];
    var all = new long[half];
    for (int i = 0; i < half * RATE; i++) {
      int position = fromSecond * RATE + i + 1;
      long due = start + (position - 1) * GAP_NANOS;
      long[] waits =
          sightings.stream().mapToLong(reader -> reader.nanos(position) - due).sorted().toArray();
      most[i / RATE] = Math.max(most[i / RATE], waits[Freshness.rank99(readers)]);
      all[i / RATE] = Math.max(all[i / RATE], waits[readers - 1]);
    }
    Arrays.sort(most);
    Arrays.sort(all);
    return "%1$s99_ms=%2$.1f %1$s100_ms=%3$.1f %1$s99_median_ms=%4$.1f"
        .formatted(name, most[half - 1] / 1e6, all[half - 1] / 1e6, most[half / 2] / 1e6);
  }

  private long rightReaders(Peer peer, Setup setup) {
    var expected = new MapTable(MapTable.initial(setup.workload()));
    for (int number = 0; number < setup.changes(); number++) {
      expected.apply(Changes.of(setup.workload(), number));
    }
    return IntStream.range(0, readers)
        .filter(reader -> peer.sightings().get(reader).position() == setup.changes())
        .filter(reader -> peer.rows(reader).equals(expected.rows()))
        .count();
  }
}
