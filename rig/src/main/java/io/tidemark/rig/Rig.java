package io.tidemark.rig;

import io.tidemark.cli.EnvironmentDefaults;
import io.tidemark.cli.LogLines;
import io.tidemark.cli.Quantities;
import io.tidemark.net.Address;
import io.tidemark.rig.faults.FaultsCommand;
import io.tidemark.rig.fleet.FleetCommand;
import io.tidemark.rig.harder.HarderCommand;
import io.tidemark.rig.report.ReportCommand;
import io.tidemark.rig.roles.DriverCommand;
import io.tidemark.rig.roles.MonitorCommand;
import io.tidemark.rig.roles.SubscriberCommand;
import io.tidemark.rig.sim.SimCommand;
import io.tidemark.rig.swarm.SwarmCommand;
import io.tidemark.rig.swarm.SwarmSimCommand;
import io.tidemark.rig.timing.TablesCommand;
import io.tidemark.rig.timing.TimingsCommand;
import io.tidemark.rig.tree.TreeCommand;
import io.tidemark.rig.wire.WireCommand;
import io.tidemark.rig.workload.TableCommand;
import io.tidemark.rig.writes.WritesCommand;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code bin/rig}. */
@Command(
    name = "rig",
    description = "Tests and measures Tidemark.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    scope = ScopeType.INHERIT,
    subcommands = {
      TableCommand.class,
      SwarmCommand.class,
      SwarmSimCommand.class,
      WireCommand.class,
      WritesCommand.class,
      TimingsCommand.class,
      TablesCommand.class,
      SimCommand.class,
      TreeCommand.class,
      ReportCommand.class,
      FleetCommand.class,
      FaultsCommand.class,
      HarderCommand.class,
      DriverCommand.class,
      SubscriberCommand.class,
      MonitorCommand.class,
    })
public final class Rig {
  private Rig() {}

  public static void main(String[] args) {
    LogLines.install();
    System.exit(commandLine().execute(args));
  }

  /** The command, ready to execute. */
  public static CommandLine commandLine() {
    return commandLine(System.getenv());
  }

  static CommandLine commandLine(Map<String, String> environment) {
    return commandLine(new Rig(), environment);
  }

  static CommandLine commandLine(Object command, Map<String, String> environment) {
    // The other variables are meant for nodes, whose flags share names with the rig's.
    var cluster = new HashMap<>(environment);
    cluster.keySet().retainAll(Set.of("TIDEMARK_ORIGIN", "TIDEMARK_CREDENTIALS"));
    return new CommandLine(command)
        .setDefaultValueProvider(new EnvironmentDefaults(cluster, List.of()))
        .setCaseInsensitiveEnumValuesAllowed(true)
        .registerConverter(Address.class, Address::parse)
        .registerConverter(Duration.class, Quantities::duration);
  }
}
