package io.tidemark.rig;

import io.tidemark.rig.report.ReportCommand;
import io.tidemark.rig.workload.TableCommand;
import java.time.Duration;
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
      ReportCommand.class,
    })
public final class Rig {
  private Rig() {}

  public static void main(String[] args) {
    System.exit(commandLine().execute(args));
  }

  /** The command, ready to execute. */
  public static CommandLine commandLine() {
    return new CommandLine(new Rig())
        .setCaseInsensitiveEnumValuesAllowed(true)
        .registerConverter(Duration.class, Durations::parse);
  }
}
