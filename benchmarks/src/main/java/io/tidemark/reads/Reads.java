package io.tidemark.reads;

import io.tidemark.cli.Quantities;
import io.tidemark.reads.races.RacesCommand;
import java.time.Duration;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code bin/rig reads}. */
@Command(
    name = "rig reads",
    description = "Measures the store and its peers.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    scope = ScopeType.INHERIT,
    subcommands = {
      LookupsCommand.class,
      SwitchCommand.class,
      DayCommand.class,
      LoadCommand.class,
      SizesCommand.class,
      HollowCommand.class,
      HollowRefreshCommand.class,
      HollowStartCommand.class,
      WideCommand.class,
      ShareCommand.class,
      FirstReadCommand.class,
      WatchCommand.class,
      RacesCommand.class
    })
public final class Reads {
  private Reads() {}

  public static void main(String[] args) {
    System.exit(
        new CommandLine(new Reads())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .registerConverter(Duration.class, Quantities::duration)
            .execute(args));
  }
}
