package io.tidemark.rig.workload;

import picocli.CommandLine.Option;

/** The flags that choose a workload. Every role of one run must get the same ones. */
public final class WorkloadOptions {
  @Option(names = "--seed", description = "Chooses the rows and the changes.")
  private long seed = 1;

  @Option(names = "--rows", description = "Rows in the table, of about 1 KB each.")
  private int rows = 100_000;

  @Option(names = "--shape", description = "What the rows look like: ${COMPLETION-CANDIDATES}.")
  private Shape shape = Shape.SEGMENTS;

  @Option(
      names = "--expiry",
      arity = "1",
      hidden = true,
      description = "Whether tags expire, for the readers of `rig faults`.")
  private boolean expiry;

  public Workload workload() {
    return new Workload(seed, rows, shape, expiry);
  }
}
