package io.tidemark.publish.upload;

import io.tidemark.api.publish.Fingerprints;
import io.tidemark.api.publish.Partitions;
import io.tidemark.publish.build.RowSite;
import io.tidemark.publish.roll.RollForward;
import io.tidemark.publish.work.Job;
import io.tidemark.publish.work.Weight;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a share does while the rows arrive: it works out which rows it has already, and then sorts
 * the log that the build lacks. Both only save time, so a failure here fails no publish.
 */
final class Groundwork implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(Groundwork.class);

  /** A quarter of a megabyte, which takes the link that Raft shares for 2 ms at 1 Gbit/s. */
  private static final int PRINTS_AT_ONCE = 1 << 15;

  private static final long[] NONE = {};

  /** Finds or starts the baseline at a position; null for none. */
  interface Baselines {
    @Nullable Baseline at(long position) throws IOException;
  }

  private final RowSite site;
  private final List<Received> received;
  private final Job printing = new Job();
  private final Job sorting = new Job();

  /** For each partition, the prints of the rows that earlier attempts sent. */
  private final List<CompletableFuture<long[]>> earlier =
      Stream.generate(CompletableFuture<long[]>::new).limit(Partitions.COUNT).toList();

  /** Completes once the command has asked for more prints than the sample. */
  private final CompletableFuture<Void> wanted = new CompletableFuture<>();

  private final CompletableFuture<Void> done;

  /** Set before any of {@link #earlier} completes. */
  private volatile @Nullable Baseline baseline;

  private volatile @Nullable RollForward log;

  /** Starts at once. It sorts the log through {@code head}, or with 0 none of it. */
  Groundwork(
      RowSite site,
      List<Received> received,
      long head,
      ToLongFunction<Job> locate,
      Baselines baselines) {
    this.site = site;
    this.received = received;
    done =
        CompletableFuture.runAsync(
            () -> work(head, locate, baselines),
            task -> Thread.ofPlatform().name("groundwork").daemon().start(task));
  }

  private void work(long head, ToLongFunction<Job> locate, Baselines baselines) {
    try {
      long first = locate.applyAsLong(sorting);
      Baseline started = baselines.at(first);
      baseline = started;
      if (started != null) {
        wanted.thenRun(started::want);
      }
      try {
        printEarlier();
        if (started != null) {
          // The upload may wait for prints, and nothing for the log.
          printing.awaitWork(started.sampled());
          printing.check();
          if (started.wanted().completeOnTimeout(false, 1, TimeUnit.SECONDS).join()) {
            printing.awaitWork(started.done());
          }
        }
      } catch (CancellationException e) {
        // The upload has ended first.
      }
      if (head > 0) {
        var sorted = new RollForward(site, first);
        log = sorted;
        sorted.extend(head, sorting);
      }
    } catch (IOException | RuntimeException e) {
      LOG.debug("a publish goes on without its groundwork", e);
    } finally {
      earlier.forEach(partition -> partition.complete(NONE));
    }
  }

  private void printEarlier() {
    long bytes = received.getFirst().spill().earlierRawBytes();
    if (bytes > 0) {
      var next = earlier.iterator();
      site.workers()
          .<long[]>eachPartition(
              printing,
              "printing",
              Partitions.COUNT,
              new Weight(bytes, 0).copies(2),
              partition -> () -> known().earlierPrints(partition),
              prints -> next.next().complete(prints));
    }
    earlier.forEach(partition -> partition.complete(NONE));
  }

  /** The prints of some partitions from this one on; of none, if none is ready in time. */
  List<long[]> prints(int first, Duration patience) {
    if (first >= Fingerprints.SAMPLED) {
      wanted.complete(null);
    }
    settled(first).completeOnTimeout(false, patience.toMillis(), TimeUnit.MILLISECONDS).join();
    var ready = new ArrayList<long[]>();
    for (int next = first, count = 0;
        next < Partitions.COUNT
            && Partitions.isIn(site.groups(), next)
            && count < PRINTS_AT_ONCE
            && settled(next).isDone();
        next++) {
      ready.add(
          LongStream.concat(known().baselinePrints(next), Arrays.stream(earlier.get(next).join()))
              .toArray());
      count += ready.getLast().length;
    }
    return ready;
  }

  private CompletableFuture<Boolean> settled(int partition) {
    return earlier
        .get(partition)
        .thenCompose(_ ->
            baseline == null
                ? CompletableFuture.completedFuture(true)
                : baseline.settled(partition).thenApply(_ -> true));
  }

  /** Gives out no more prints, and waits for the rest of the work. */
  void finish(Job job) {
    printing.cancel();
    Optional.ofNullable(baseline).ifPresent(Baseline::stop);
    job.report("reading the log", 0);
    job.awaitWork(done);
    if (baseline != null) {
      baseline.stop();
      job.awaitWork(baseline.done());
    }
  }

  /** The rows that any print may stand for. */
  KnownRows known() {
    return new KnownRows(received, baseline);
  }

  /** After {@link #finish}: the log as far as it has been sorted. */
  @Nullable RollForward log() {
    return log;
  }

  @Override
  public void close() throws IOException {
    printing.cancel();
    sorting.cancel();
    done.handle((_, _) -> true).join();
    try (Closeable _ = baseline;
        Closeable _ = log) {
      // Each is closed, even if the other fails to.
    }
  }
}
