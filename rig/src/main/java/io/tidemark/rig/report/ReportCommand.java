package io.tidemark.rig.report;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Merges and checks results that were gathered from any number of machines. */
@Command(
    name = "report",
    description = "Checks the traces in a folder and prints the run's figures.")
public final class ReportCommand implements Callable<Integer> {
  @Parameters(description = "The folder; traces may be in folders below it.")
  private Path folder;

  @Override
  public Integer call() throws IOException {
    return Report.print(folder, System.out) ? 0 : 1;
  }
}
