package io.tidemark.rig.roles;

import io.tidemark.cli.ClusterOptions;
import io.tidemark.net.Address;
import io.tidemark.rig.history.Recorder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Drives a cluster that was started by other means. */
@Command(name = "driver", description = "Writes and publishes to a new cluster by a script.")
public final class DriverCommand implements Callable<Integer> {
  @Mixin private DriverOptions options;
  @Mixin private ClusterOptions cluster;

  @Option(names = "--out", required = true, description = "The folder for the trace.")
  private Path out;

  @Option(names = "--work", required = true, description = "A folder with room for one table.")
  private Path work;

  @Option(names = "--script", description = "The steps; docs/internals/testing.md lists them.")
  private String script =
      "build,publish,steady:30s,build:10,publish,steady:30s,rewrite:100,publish,steady:30s";

  @Option(
      names = "--clock-listen",
      paramLabel = "HOST:PORT",
      description = "Where to tell other machines the time, over UDP.")
  private Address clock = Address.ANY_LOOPBACK_PORT;

  @Option(
      names = "--subscriber-mbit",
      description = "The cap on subscribers' links, for the wire bound.")
  private int subscriberMbit;

  @Override
  public Integer call() throws IOException {
    var target = new Target(cluster.urls(), cluster.credentialsFolder());
    try (var _ = new ClockServer(clock);
        var recorder = new Recorder(out, "driver", "driver");
        var driver = new Driver(options.settings(subscriberMbit, work), target, recorder)) {
      return new Script(driver, Map.of()).run(script) ? 0 : 1;
    }
  }
}
