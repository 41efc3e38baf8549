package io.tidemark.rig.roles;

import io.tidemark.core.TableName;
import io.tidemark.net.Address;
import io.tidemark.rig.history.Recorder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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
    return open(role, List.of(TableName.DEFAULT)).getFirst();
  }

  /** One for each table. A named table's trace is in a folder of that name. */
  List<Recorder> open(String role, List<TableName> tables) throws IOException {
    var recorders = new ArrayList<Recorder>();
    for (TableName table : tables) {
      recorders.add(new Recorder(Recorder.folderOf(table, out), role, name));
    }
    ClockClient.follow(clock, sample -> recorders.forEach(recorder -> recorder.add(sample)));
    return recorders;
  }
}
