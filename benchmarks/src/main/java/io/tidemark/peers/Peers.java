package io.tidemark.peers;

import io.tidemark.cli.Quantities;
import io.tidemark.net.FileTrees;
import io.tidemark.rig.history.Event.ClockSample;
import io.tidemark.rig.history.Recorder;
import io.tidemark.rig.report.Report;
import io.tidemark.rig.roles.ClockClient;
import io.tidemark.rig.roles.ClockServer;
import io.tidemark.rig.roles.Waits;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** One machine's part in a run of a script on one system. */
@Command(
    name = "peers",
    showDefaultValues = true,
    mixinStandardHelpOptions = true,
    description = "Runs Kafka, Valkey or Tidemark through the same workload and timetable.")
public final class Peers implements Callable<Integer> {
  /** How long servers outlast the script, so that its last write reaches every machine. */
  private static final Duration LINGER = Duration.ofSeconds(5);

  private enum Kind {
    KAFKA,
    VALKEY,
    TIDEMARK
  }

  @Parameters(description = "kafka, tidemark, or valkey with valkey-server on the PATH.")
  private Kind kind;

  @Mixin private Setup setup;

  @Option(names = "--script", description = "The steps; docs/internals/testing.md lists them.")
  private String script =
      "warm-up:10s,steady:10s,build:10+wait:3s,publish+kill-relay+freeze-relay+wait:10s";

  @Option(
      names = "--start",
      paramLabel = "SECONDS",
      description = "When the script begins, since 1970 on the driver's clock. Default: in 30 s.")
  private @Nullable Long start;

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new Peers())
            .registerConverter(Duration.class, Quantities::duration)
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    if (setup.tick.toMillis() < 1 || setup.pace < 1 || setup.readers < 1) {
      throw new IllegalArgumentException("--tick, --pace and --readers must be at least 1");
    } else if (start == null && !setup.alone()) {
      throw new IllegalArgumentException("separate machines need the same --start");
    }
    Instant begin = start == null ? Instant.now().plusSeconds(30) : Instant.ofEpochSecond(start);
    Files.createDirectory(setup.out);
    Files.createDirectory(setup.work);
    Peer peer =
        switch (kind) {
          case KAFKA -> new Kafka(setup);
          case VALKEY -> new Valkey(setup);
          case TIDEMARK -> new Tidemark(setup);
        };
    List<Node> nodes = peer.nodes();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> nodes.forEach(Node::kill)));
    try {
      run(peer, nodes, begin);
    } finally {
      nodes.forEach(Node::kill);
      nodes.forEach(Node::stop);
      FileTrees.delete(setup.work);
    }
    return !setup.alone() || Report.print(setup.out, System.out) ? 0 : 1;
  }

  private void run(Peer peer, List<Node> nodes, Instant begin) throws IOException {
    boolean drives = setup.isHere(setup.driver());
    String role = drives ? "driver" : "machine";
    try (var _ = drives ? new ClockServer(setup.driver().address()) : null;
        Recorder trace = setup.trace(role, role)) {
      var timetable = new Timetable(setup, script, nodes, trace);
      Instant beginHere = begin.minusMillis(driverAheadMillis());
      // Nodes may wait for the first table.
      var started = CompletableFuture.runAsync(() -> Tasks.each(nodes, Node::run), Tasks::start);
      Feed feed = drives ? peer.feed(trace) : null;
      started.join();
      timetable.play(beginHere, feed);
      Instant leave = Instant.now().plus(LINGER);
      Tasks.each(nodes, Node::finish);
      Waits.sleep(Duration.between(Instant.now(), leave));
    }
  }

  private long driverAheadMillis() {
    Tasks.await("the driver", () -> ClockClient.sample(setup.driver().address()).isPresent());
    return ClockClient.sample(setup.driver().address())
        .map(ClockSample::wallOffsetMillis)
        .orElseThrow();
  }
}
