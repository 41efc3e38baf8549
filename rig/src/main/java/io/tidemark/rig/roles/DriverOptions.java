package io.tidemark.rig.roles;

import io.tidemark.rig.workload.WorkloadOptions;
import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The flags that {@code driver} and {@code fleet} share. */
public final class DriverOptions {
  @Mixin private WorkloadOptions workload;

  @Option(names = "--subscribers", description = "How many subscribers take part.")
  private int subscribers = 20;

  @Option(
      names = "--may-lose",
      description =
          "Go on after 30 s without up to this many of them. The report still names them.")
  private int mayLose;

  @Option(names = "--rate", description = "Changes a second.")
  private int rate = 2000;

  @Option(names = "--patience", description = "How long any one step may take.")
  private Duration patience = Duration.ofMinutes(5);

  public Driver.Settings settings(int subscriberMbit, Path work) {
    return new Driver.Settings(
        workload.workload(), rate, subscribers, mayLose, subscriberMbit, work, patience);
  }
}
