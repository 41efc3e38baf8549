package io.tidemark.rig.harder;

import io.tidemark.net.Address;
import io.tidemark.net.FileTrees;
import io.tidemark.rig.fleet.Cluster;
import io.tidemark.rig.fleet.Folders;
import io.tidemark.rig.fleet.Layout;
import io.tidemark.rig.fleet.Part;
import io.tidemark.rig.history.Recorder;
import io.tidemark.rig.roles.ClockClient;
import io.tidemark.rig.roles.ClockServer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** One machine's part of the run, or its report. */
@Command(
    name = "harder",
    description =
        "Takes many tables in three regions through a rewrite, lost relays and a lost region.")
public final class HarderCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private Plan plan;
  @Mixin private Folders folders;

  @Option(
      names = "--here",
      paramLabel = "MACHINE",
      description = "Run this machine's part. Its other flags must be the same on all.")
  private @Nullable String here;

  @Option(
      names = "--report",
      paramLabel = "FOLDER",
      description = "Check the results of all machines, which are below this folder.")
  private @Nullable Path report;

  @Option(names = "--round-trip", description = "That between regions, for the report's targets.")
  private Duration roundTrip = Duration.ZERO;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    List<Tables.Table> tables;
    try {
      tables = plan.tables.all();
      if (here != null) {
        plan.validate(here);
      }
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), e.getMessage(), e);
    }
    if (report != null && here == null) {
      return new Verdict(roundTrip, System.out).print(report, tables) ? 0 : 1;
    } else if (here != null && report == null) {
      return run(here) ? 0 : 1;
    }
    throw new ParameterException(spec.commandLine(), "give either --here or --report");
  }

  private boolean run(String machine) throws IOException, InterruptedException, ExecutionException {
    Layout layout = plan.layout(folders.createOut(), folders.createWork(), Folders.createShared());
    Part part = plan.partOf(machine, layout);
    try (var recorder = new Recorder(layout.traces(), "machine", machine);
        var cluster = new Cluster(layout, part, recorder);
        var timetable = new Timetable(cluster.target())) {
      ClockClient.follow(part.clock(), recorder::add);
      var driving =
          new FutureTask<>(() -> !machine.equals(plan.driver) || drive(layout, part, timetable));
      Thread.ofPlatform().daemon().name("drivers").start(driving);
      var uploads = new Uploads(plan, timetable);
      Thread.ofPlatform()
          .daemon()
          .name("uploads")
          .start(() -> uploads.runPartOf(machine, cluster.target(), layout.work()));
      new Machine(plan, cluster, timetable).run();
      return driving.get();
    } finally {
      FileTrees.delete(layout.work());
    }
  }

  private boolean drive(Layout layout, Part part, Timetable timetable) throws IOException {
    try (var _ = new ClockServer(new Address("0.0.0.0", Plan.CLOCK_PORT));
        var drivers = new Drivers(plan, layout, part.origins(), timetable)) {
      return drivers.run();
    }
  }
}
