package io.tidemark.rig.timing;

import io.tidemark.net.FileTrees;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rig tables}. */
@Command(
    name = "tables",
    description =
        "Measures what idle tables cost, or how a busy table delays a quiet one. Needs curl.")
public final class TablesCommand implements Callable<Integer> {
  private enum Trial {
    IDLE,
    NEIGHBOURS
  }

  @Parameters(description = "${COMPLETION-CANDIDATES}")
  private Trial trial = Trial.IDLE;

  @Option(names = "--tables", description = "How many idle tables.")
  private int tables = 100;

  @Option(names = "--rows", description = "Rows of 1 KB in the busy table.")
  private int rows = 1_000_000;

  @Option(names = "--busy", description = "The busy table.")
  private String busy = "busy";

  @Option(names = "--quiet", description = "The quiet table, which may be the busy one too.")
  private String quiet = "quiet";

  @Option(names = "--duration", description = "How long each load or measurement lasts.")
  private Duration duration = Duration.ofSeconds(20);

  @Option(names = "--work", description = "Where to make a folder that is deleted afterwards.")
  private Path work = Path.of(System.getProperty("java.io.tmpdir"));

  @Override
  public Integer call() throws Exception {
    Path folder = Files.createTempDirectory(work.toAbsolutePath(), "rig-tables-");
    Path launcher = Path.of(System.getProperty("tidemark.home", ""), "bin", "tidemark");
    var site = new Site(launcher.toAbsolutePath(), folder, false);
    site.local("up --relays 3 --subscribers 0");
    try {
      switch (trial) {
        case IDLE -> new IdleTables(site, duration).measure(tables);
        case NEIGHBOURS -> new Neighbours(site, busy, quiet, duration).measure(rows);
      }
    } finally {
      site.local("down");
      FileTrees.delete(folder);
    }
    return 0;
  }
}
