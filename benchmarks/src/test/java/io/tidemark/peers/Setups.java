package io.tidemark.peers;

import io.tidemark.cli.Quantities;
import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine;

final class Setups {
  private Setups() {}

  static Setup of(Path folder, String flags) {
    var setup = new Setup();
    new CommandLine(setup)
        .registerConverter(Duration.class, Quantities::duration)
        .parseArgs((flags + " --out " + folder + " --work " + folder).split(" ", -1));
    return setup;
  }
}
