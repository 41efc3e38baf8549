package io.tidemark.reads;

import io.tidemark.reads.stores.TidemarkStore;
import io.tidemark.rig.workload.WorkloadOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "share",
    description = "Leaves the workload's table in a folder, for readers to attach to.")
final class ShareCommand implements Callable<Integer> {
  @Mixin private WorkloadOptions workload;

  @Parameters(description = "A new folder on a tmpfs.")
  private Path folder;

  @Override
  public Integer call() throws IOException {
    try (var store = new TidemarkStore(Files.createDirectory(folder).resolve("default.table"))) {
      store.load(new Dataset(workload.workload()).snapshot());
    }
    return 0;
  }
}
