package io.tidemark.experiments.delta;

import io.tidemark.core.Change;
import io.tidemark.core.RowChunk;
import io.tidemark.core.digest.Digest;
import io.tidemark.net.SystemClock;
import io.tidemark.rig.workload.Changes;
import io.tidemark.rig.workload.Churn;
import io.tidemark.rig.workload.Workload;
import io.tidemark.store.Stage;
import io.tidemark.store.Table;
import io.tidemark.store.TableSettings;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.LongStream;

/** Makes each form of delta, stages it in the product's store, and prints its size and CPU time. */
public final class DeltaForms {
  /** The changes that a subscriber applies before the delta arrives: half a minute at 2,000/s. */
  private static final int CHANGES = 60_000;

  private static final int RUNS = 3;

  private DeltaForms() {}

  /** Takes the number of rows, 300,000 unless given. */
  public static void main(String[] args) {
    var workload = new Workload(1, args.length > 0 ? Integer.parseInt(args[0]) : 300_000);
    List<Change> changes =
        LongStream.range(0, CHANGES).mapToObj(n -> Changes.of(workload, n)).toList();
    System.out.println(
        "churn rewrite form       MB      of snapshot  make CPU s  stage CPU s  staged MB");
    for (boolean whole : List.of(false, true)) {
      for (double share : List.of(0.02, 0.1, 0.3, 1.0)) {
        compare(
            new Night(workload, new Churn(1, share, whole)),
            changes,
            "%4.0f%% %-7s".formatted(100 * share, whole));
      }
    }
  }

  private static void compare(Night night, List<Change> changes, String label) {
    List<byte[]> old = night.snapshot(false);
    List<byte[]> rebuilt = night.snapshot(true);
    Digest expected;
    try (Table table = load(rebuilt, changes)) {
      expected = table.digest();
    }
    for (int run = 0; run < RUNS; run++) {
      for (Form form : Form.values()) {
        try (Table table = load(old, changes)) {
          long memory = table.memoryBytes();
          double start = cpuSeconds();
          List<byte[]> delta = night.delta(form);
          double made = cpuSeconds();
          Stage stage = table.stage(2, 0);
          delta.forEach(chunk -> stage.overlay(RowChunk.unpack(chunk)));
          stage.replay(changes, CHANGES);
          switchOver(stage);
          double staged = cpuSeconds();
          if (!table.digest().equals(expected)) {
            throw new IllegalStateException(form + " gave the wrong table");
          }
          System.out.printf(
              "%s %-10s %7.2f %10.1f%% %11.2f %12.2f %10.0f%n",
              label,
              form,
              bytes(delta) / 1e6,
              100 * bytes(delta) / bytes(rebuilt),
              made - start,
              staged - made,
              (double) (table.memoryBytes() - memory) / 1e6);
        }
      }
    }
  }

  private static Table load(List<byte[]> snapshot, List<Change> changes) {
    var table = new Table(TableSettings.defaults(), SystemClock.INSTANCE);
    Stage stage = table.stage(1, 0);
    snapshot.forEach(chunk -> stage.replace(RowChunk.unpack(chunk)));
    switchOver(stage);
    table.apply(changes, CHANGES);
    for (boolean more = true; more; ) {
      more = table.work(10_000);
    }
    return table;
  }

  private static void switchOver(Stage stage) {
    for (boolean more = true; more; ) {
      more = stage.work(10_000);
    }
    stage.switchOver();
  }

  private static double bytes(List<byte[]> chunks) {
    return chunks.stream().mapToDouble(chunk -> chunk.length).sum();
  }

  private static double cpuSeconds() {
    return (double) ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() / 1e9;
  }
}
