package io.tidemark.peers;

import io.tidemark.cli.Quantities;
import io.tidemark.rig.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** One run of a script on one peer. */
@Command(
    name = "peers",
    showDefaultValues = true,
    mixinStandardHelpOptions = true,
    description = "Measures the fleet freshness of Kafka or Valkey on the rig's workload.")
public final class Peers implements Callable<Integer> {
  private enum Kind {
    KAFKA,
    VALKEY
  }

  @Parameters(description = "kafka, or valkey with valkey-server on the PATH.")
  private Kind kind;

  @Option(
      names = "--script",
      description =
          "Steps as for a fleet, of: warm-up, steady, wait, build, rewrite, publish, kill-relay,"
              + " freeze-relay, kill-leader, freeze-leader and heal. The first table is in place.")
  private String script = "warm-up:10s,steady:10s,build:10,publish+kill-relay+freeze-relay+wait:5s";

  @Option(names = "--readers", description = "Consumers, or leaf replicas.")
  private int readers = 30;

  @Option(names = "--rows", description = "The size of the initial table.")
  private int rows = 10_000;

  @Option(names = "--seed", description = "Picks the table and the changes.")
  private long seed = 1;

  @Option(names = "--tick", description = "The time between writes, in whole milliseconds.")
  private Duration tick = Duration.ofMillis(5);

  @Option(names = "--pace", description = "Rows that a refresh sends in a second.")
  private int pace = 500;

  @Option(names = "--timeout", description = "The silence after which a server counts as dead.")
  private Duration timeout = Duration.ofMillis(500);

  @Option(names = "--from-followers", description = "Kafka's consumers fetch from its followers.")
  private boolean fromFollowers;

  @Option(
      names = "--server-cpus",
      paramLabel = "LIST",
      description = "Run the servers and the writer on these cores. Start the rig on the others.")
  private @Nullable String serverCpus;

  @Option(names = "--port-base", description = "The first port; a run takes ten, and one a reader.")
  private int port = 12_000;

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new Peers())
            .registerConverter(Duration.class, Quantities::duration)
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    if (tick.toMillis() < 1 || pace < 1 || readers < 1) {
      throw new IllegalArgumentException("--tick, --pace and --readers must be at least 1");
    }
    Path folder = Files.createTempDirectory("peers-");
    System.err.println("starting; logs are in " + folder);
    var servers = new Servers(folder, serverCpus);
    var setup =
        new Setup(new Workload(seed, rows), readers, (int) timeout.toMillis(), port, servers);
    Peer peer = kind == Kind.KAFKA ? new Kafka(setup, fromFollowers) : new Valkey(setup);
    servers.joinServers();
    peer.connect();
    var source = new Source(setup.workload(), peer, tick, pace);
    var play = new Play(peer, source, servers);
    try {
      play.run(script);
    } finally {
      play.printFreshness();
    }
    long right = peer.rightReaders(source.expected());
    System.out.printf("peer=%s right_readers=%d/%d %s%n", kind, right, readers, peer.figures());
    return right == readers ? 0 : 1;
  }
}
