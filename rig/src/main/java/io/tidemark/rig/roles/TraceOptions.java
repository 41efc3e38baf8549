package io.tidemark.rig.roles;

import io.tidemark.net.Address;
import io.tidemark.rig.history.Recorder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags of a role that may run on another machine than the driver. */
final class TraceOptions {
  @Option(names = "--out", required = true, description = "The folder for this role's trace.")
  private Path out;

  @Option(names = "--name", required = true, description = "The node's name.")
  String name;

  @Option(
      names = "--clock",
      paramLabel = "HOST:PORT",
      description = "The driver's --clock-listen. Needed on any other machine than the driver's.")
  private @Nullable Address clock;

  @Option(names = "--usage-every", description = "How often to record usage and shortages.")
  Duration usageEvery = Duration.ofSeconds(1);

  Recorder open(String role) throws IOException {
    var recorder = new Recorder(out, role, name);
    if (clock != null) {
      ClockClient.follow(clock, recorder);
    }
    return recorder;
  }
}
