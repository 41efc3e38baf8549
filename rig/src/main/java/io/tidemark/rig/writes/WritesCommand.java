package io.tidemark.rig.writes;

import io.tidemark.cli.ClusterOptions;
import io.tidemark.client.Saved;
import io.tidemark.client.Writer;
import io.tidemark.client.http.Origins;
import io.tidemark.client.write.WriteSender;
import io.tidemark.core.Change;
import io.tidemark.rig.roles.Target;
import io.tidemark.rig.workload.Changes;
import io.tidemark.rig.workload.Workload;
import io.tidemark.rig.workload.WorkloadOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Drives writes at a cluster that takes no others, and prints their rate and latency. */
@Command(name = "writes", description = "Measures how fast a running cluster saves changes.")
public final class WritesCommand implements Callable<Integer> {
  @Mixin private ClusterOptions cluster;
  @Mixin private WorkloadOptions options;

  @Option(
      names = "--http",
      description = "Post JSON from each thread, not through the Java writer.")
  private boolean http;

  @Option(names = "--rate", description = "Changes a second, open loop; 0 for as fast as it goes.")
  private int rate;

  @Option(names = "--per-write", description = "Changes in each write.")
  private int perWrite = 1;

  @Option(names = "--threads", description = "Calling threads.")
  private int threads = 4;

  @Option(names = "--warm-up", description = "How long to run before measuring.")
  private Duration warmUp = Duration.ofSeconds(5);

  @Option(names = "--duration", description = "How long to measure.")
  private Duration duration = Duration.ofSeconds(10);

  @Override
  public Integer call() throws IOException {
    Workload workload = options.workload();
    var target = new Target(cluster.urls(), cluster.credentialsFolder()).of(cluster.table());
    try (Origins origins = cluster.connect();
        Writer writer = target.writer().connect()) {
      long head = writer.write().join().last();
      long start = System.nanoTime();
      long end = start + warmUp.plus(duration).toNanos();
      var receipts = new Receipts(head, start + warmUp.toNanos(), end);
      var writeSender = new WriteSender(origins);
      var last = new ArrayList<CompletableFuture<?>>();
      for (int thread = 0; thread < threads; thread++) {
        var pace = new Pace(thread, head, start, end);
        Function<List<Change>, CompletableFuture<Saved>> write =
            http ? new JsonWriter(writeSender)::write : writer::write;
        last.add(
            CompletableFuture.runAsync(
                () -> drive(workload, write, pace, receipts), task -> new Thread(task).start()));
      }
      last.forEach(CompletableFuture::join);
      long newHead = writer.write().join().last();
      writer.close();
      String wrong = receipts.verdict(newHead);
      System.out.println(wrong == null ? receipts.figures() : "WRONG: " + wrong);
      return wrong == null ? 0 : 1;
    }
  }

  /** One thread's share of the run. Changes are numbered from the head, so every run's are new. */
  private record Pace(int thread, long head, long startNanos, long endNanos) {}

  private void drive(
      Workload workload,
      Function<List<Change>, CompletableFuture<Saved>> write,
      Pace pace,
      Receipts receipts) {
    for (long number = (long) pace.thread * perWrite; ; number += (long) threads * perWrite) {
      long first = pace.head + number;
      List<Change> changes =
          LongStream.range(first, first + perWrite).mapToObj(n -> Changes.of(workload, n)).toList();
      long due = rate == 0 ? System.nanoTime() : pace.startNanos + number * 1_000_000_000 / rate;
      if (due >= pace.endNanos) {
        return;
      }
      while (System.nanoTime() < due) {
        LockSupport.parkNanos(due - System.nanoTime());
      }
      write
          .apply(changes)
          .whenComplete((saved, failure) -> receipts.add(due, perWrite, saved, failure));
    }
  }
}
