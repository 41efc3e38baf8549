package io.tidemark.reads;

import io.tidemark.core.RowChunk;
import io.tidemark.reads.stores.Contender;
import io.tidemark.reads.stores.Kind;
import io.tidemark.reads.stores.TidemarkStore;
import io.tidemark.rig.roles.Waits;
import io.tidemark.rig.workload.Churn;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "switch",
    description =
        "Open-loop read latency before, during and after a refresh. Other stores get the quiet phases only.")
final class SwitchCommand extends Measurement {
  private static final Duration WARM_UP = Duration.ofSeconds(5);

  @Option(names = "--churn", description = "The share of rows that the refresh changes.")
  private double churnShare = 0.1;

  @Option(names = "--rate", description = "Changes a second.")
  private int rate = 2000;

  @Option(names = "--readers", description = "Reader threads. Each keeps a core busy.")
  private int readers = 2;

  @Option(names = "--read-rate", description = "Reads a second, for all readers.")
  private int readRate = 200_000;

  @Option(names = "--quiet", description = "The length of each quiet phase.")
  private Duration quiet = Duration.ofSeconds(10);

  @Override
  void measure(Kind kind, Contender store, Dataset data) throws Exception {
    Churn churn = kind == Kind.TIDEMARK ? new Churn(1, churnShare, false) : Churn.NONE;
    List<RowChunk> delta = kind == Kind.TIDEMARK ? data.delta(churn) : List.of();
    var traffic = new Traffic(data.workload, store, rate, quiet.multipliedBy(2).plusMinutes(1));
    var requests = new Requests(data, false, traffic.changing);
    System.gc();
    traffic.start();
    var reads = new OpenLoop(store, requests, readers, readRate);
    Thread.sleep(WARM_UP);
    phase(kind, "quiet", store, reads, traffic, () -> Waits.sleep(quiet));
    if (store instanceof TidemarkStore tidemark) {
      var refresh = new Refresh(tidemark.table(), delta, traffic);
      phase(
          kind,
          "refresh",
          store,
          reads,
          traffic,
          () -> {
            traffic.run(refresh);
            CompletableFuture.anyOf(refresh.done, traffic.stopped()).join();
          });
      print(
          kind,
          "%,d MB at the switch, for a delta of %,d MB",
          refresh.peakBytes() / 1_000_000,
          delta.stream().mapToLong(chunk -> chunk.entries().length).sum() / 1_000_000);
    }
    phase(kind, "quiet", store, reads, traffic, () -> Waits.sleep(quiet));
    reads.stop();
    traffic.stopAndCheck(churn);
  }

  private static void phase(
      Kind kind, String name, Contender store, OpenLoop reads, Traffic traffic, Runnable body) {
    reads.take();
    traffic.takeLongestDelayNanos();
    long collections = collections();
    long start = System.nanoTime();
    body.run();
    Histogram nanos = reads.take();
    print(
        kind,
        "%-7s %5.1f s  p50 %.2f  p99 %.2f  p99.9 %.2f  p99.99 %.1f  max %.0f us  slowest batch %.1f ms  %d GCs  %,d MB",
        name,
        (System.nanoTime() - start) / 1e9,
        micros(nanos, 50),
        micros(nanos, 99),
        micros(nanos, 99.9),
        micros(nanos, 99.99),
        micros(nanos, 100),
        traffic.takeLongestDelayNanos() / 1e6,
        collections() - collections,
        store.memoryBytes() / 1_000_000);
  }

  private static double micros(Histogram nanos, double percentile) {
    return nanos.getValueAtPercentile(percentile) / 1e3;
  }

  private static long collections() {
    return ManagementFactory.getGarbageCollectorMXBeans().stream()
        .mapToLong(GarbageCollectorMXBean::getCollectionCount)
        .sum();
  }
}
