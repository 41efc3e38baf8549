package io.tidemark.publish.upload;

import io.tidemark.api.publish.Fingerprints;
import io.tidemark.api.publish.Partitions;
import io.tidemark.bulk.Chunks;
import io.tidemark.net.Urgency;
import io.tidemark.publish.build.Plan;
import io.tidemark.publish.build.RowSite;
import io.tidemark.publish.export.Export;
import io.tidemark.publish.roll.StoredChain;
import io.tidemark.publish.rows.Keys;
import io.tidemark.publish.rows.Rows;
import io.tidemark.publish.work.Job;
import io.tidemark.publish.work.Spill;
import io.tidemark.publish.work.Weight;
import io.tidemark.publish.work.Workers;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The table that a job is likely to have read, with each row's hash as an upload has it. That takes
 * the row's text, so it is worked out once, in the background, and spilled. It only saves time, so
 * a failure leaves the rest unprinted. Safe on any thread.
 */
public final class Baseline implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(Baseline.class);

  private final Plan.Kin kin;
  private final boolean withLines;
  private final StoredChain table;
  private final Spill hashes;
  private final Job printing = new Job();
  private final List<CompletableFuture<Boolean>> printed =
      Stream.generate(CompletableFuture<Boolean>::new).limit(Partitions.COUNT).toList();
  private final CompletableFuture<Boolean> wanted = new CompletableFuture<>();
  private final CompletableFuture<Boolean> sampled = new CompletableFuture<>();
  private final List<Integer> own;
  private final CompletableFuture<Void> done;
  private final AtomicInteger users = new AtomicInteger(1);

  /**
   * Starts on the table as it stood at a position; null if there is none. The live table would
   * serve worse: after six hours of changes, most of its rows differ from those.
   *
   * @param withLines whether to hash each row's line in an export too
   * @param job as part of which its rows are read later
   */
  public static @Nullable Baseline start(RowSite site, long position, boolean withLines, Job job)
      throws IOException {
    Export state =
        Export.find(position, site.versions())
            .or(() ->
                site.versions()
                    .history()
                    .live()
                    .map(live ->
                        new Export(live.number(), Objects.requireNonNull(live.chain()), position)))
            .orElse(null);
    return state == null ? null : new Baseline(site, state, withLines, job);
  }

  private Baseline(RowSite site, Export state, boolean withLines, Job job) throws IOException {
    this.withLines = withLines;
    own = site.partitions();
    long position = Math.max(state.position(), state.chain().last().position());
    kin = new Plan.Kin(state.version(), position);

    // A new table may be the cure for a lost snapshot, so this must not wait for one.
    table = new StoredChain(site, state.chain(), Chunks.Fetch.LOCAL, job);
    try {
      hashes = new Spill(site.scratch());
    } catch (IOException e) {
      table.close();
      throw e;
    }
    done =
        CompletableFuture.runAsync(
            () -> printAll(position, site),
            task -> Urgency.BULK.threads("prints-").newThread(task).start());
  }

  private void printAll(long position, RowSite site) {
    Map<Boolean, List<Integer>> bySampled =
        site.partitions().stream()
            .collect(Collectors.partitioningBy(partition -> partition < Fingerprints.SAMPLED));
    try {
      table.rollTo(position, printing);
      print(bySampled.getOrDefault(true, List.of()), site.workers());
      sampled.complete(true);
      if (wanted.join()) {
        print(bySampled.getOrDefault(false, List.of()), site.workers());
      }
    } catch (RuntimeException e) {
      LOG.debug("some rows are left without prints", e);
    } finally {
      sampled.complete(false);
      printed.forEach(partition -> partition.complete(false));
    }
  }

  private void print(List<Integer> partitions, Workers workers) {
    workers.eachPartition(
        printing,
        "printing",
        partitions,
        () -> table.weight().copies(2),
        partition -> () -> print(partition),
        partition -> {
          hashes.flush();
          printed.get(partition).complete(true);
        });
  }

  private int print(int partition) {
    try (Spill.Appender out = hashes.appender(partition)) {
      FingerprintedRows.write(table.read(partition, null).all(), withLines, out);
    }
    return partition;
  }

  public Plan.Kin kin() {
    return kin;
  }

  boolean hasLines() {
    return withLines;
  }

  /** Completes once a partition has been printed or given up. */
  public CompletableFuture<?> settled(int partition) {
    return printed.get(partition).copy();
  }

  /** Completes once those of the {@link Fingerprints#SAMPLED} that it has are settled. */
  CompletableFuture<?> sampled() {
    return sampled.copy();
  }

  /** Completes once no partition is still to be printed. */
  public CompletableFuture<?> done() {
    return done.copy();
  }

  /** Has it print all partitions. Until then it stops after the {@link Fingerprints#SAMPLED}. */
  public void want() {
    wanted.complete(true);
  }

  /** Completes with true at {@link #want}, or with false at {@link #stop}. */
  public CompletableFuture<Boolean> wanted() {
    return wanted.copy();
  }

  /** Prints no more. */
  public void stop() {
    wanted.complete(false);
    printing.cancel();
  }

  /** Null unless the partition has been printed. */
  @Nullable FingerprintedRows printed(int partition) {
    return printed.get(partition).getNow(false) ? new FingerprintedRows(hashes, partition) : null;
  }

  /** Whether every partition has been printed. */
  public boolean isWhole() {
    return printed.get(own.getLast()).getNow(false);
  }

  Rows read(int partition, @Nullable Keys keys) {
    return table.read(partition, keys);
  }

  Weight weight() {
    return printed.get(own.getFirst()).getNow(false) ? table.weight() : Weight.NONE;
  }

  /** Adds a user, who closes it too. */
  public Baseline share() {
    users.incrementAndGet();
    return this;
  }

  @Override
  public void close() throws IOException {
    if (users.decrementAndGet() == 0) {
      stop();
      try (table;
          hashes) {
        done.handle((_, _) -> true).join();
      }
    }
  }
}
