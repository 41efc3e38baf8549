package io.tidemark.rig.workload;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Writes a generated table for other tools to publish. */
@Command(name = "table", description = "Writes a generated table as JSON Lines.")
public final class TableCommand implements Callable<Integer> {
  @Mixin private WorkloadOptions options;

  @Parameters(description = "The folder for the part files.")
  private Path folder;

  @Option(names = "--parts", description = "How many files to write.")
  private int parts = 8;

  @Option(names = "--churn", description = "The share of rows that differ from the initial table.")
  private double churn;

  @Option(names = "--rewrite", description = "Rewrite such rows whole, not just a few tags.")
  private boolean rewrite;

  @Override
  public Integer call() throws IOException {
    Workload workload = options.workload();
    var night = new Churn(1, churn, rewrite);
    JsonLines.writeTable(workload, key -> workload.initialRow(key, night), folder, parts);
    return 0;
  }
}
