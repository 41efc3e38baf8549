package io.tidemark.reads;

import io.tidemark.client.Subscriber;
import io.tidemark.client.View;
import io.tidemark.rig.workload.Workload;
import io.tidemark.rig.workload.WorkloadOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "first",
    description =
        "The time from attaching to the first read, and the heap and page tables that reading takes.")
final class FirstReadCommand implements Callable<Integer> {
  @Mixin private WorkloadOptions options;

  @Parameters(description = "A folder that `share` has filled.")
  private Path folder;

  @Override
  public Integer call() throws IOException {
    Workload workload = options.workload();
    String key = workload.key(0);
    long before = ownKilobytes();
    long began = System.nanoTime();
    try (Subscriber table = Subscriber.attach(folder);
        View view = table.view()) {
      read(view, key);
      double millis = (System.nanoTime() - began) / 1e6;
      for (int number = 0; number < workload.rows(); number += 100) {
        read(view.reopen(), workload.key(number));
      }
      System.out.printf(
          Locale.ROOT,
          "jvm_first_read_ms=%.0f jvm_reader_kb=%d%n",
          millis,
          ownKilobytes() - before);
    }
    return 0;
  }

  private static void read(View view, String key) {
    Objects.requireNonNull(Objects.requireNonNull(view.get(key)).tag(Dataset.TAG));
  }

  private static long ownKilobytes() throws IOException {
    String status = Files.readString(Path.of("/proc/self/status"));
    long pageTables = Long.parseLong(status.replaceAll("(?s).*VmPTE:\\s*(\\d+).*", "$1"));
    System.gc();
    return pageTables
        + (Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory()) / 1024;
  }
}
