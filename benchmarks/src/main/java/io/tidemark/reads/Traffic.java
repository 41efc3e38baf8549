package io.tidemark.reads;

import io.tidemark.core.Change;
import io.tidemark.reads.stores.Contender;
import io.tidemark.rig.workload.Changes;
import io.tidemark.rig.workload.Churn;
import io.tidemark.rig.workload.Workload;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;

/**
 * The store's writer: a thread that applies a batch every 10 ms, and does other work in between.
 */
final class Traffic {
  private static final int BATCHES_PER_SECOND = 100;
  private static final long BATCH_NANOS = 1_000_000_000 / BATCHES_PER_SECOND;

  /** Work between batches stops after this long: half a core at most. */
  private static final long WORK_NANOS = BATCH_NANOS / 2;

  /** The keys that the changes will touch. */
  final BitSet changing = new BitSet();

  private final Workload workload;
  private final Contender store;
  private final int batchSize;
  private final List<Change> changes;
  private final CompletableFuture<Void> stopped = new CompletableFuture<>();
  private volatile BooleanSupplier job = () -> false;
  private volatile boolean stopping;
  private volatile long longestDelayNanos;
  private int applied;

  /** Prepares changes for the given time. A run that outlasts them fails. */
  Traffic(Workload workload, Contender store, int changesPerSecond, Duration atMost) {
    this.workload = workload;
    this.store = store;
    batchSize = store.takesChanges() ? changesPerSecond / BATCHES_PER_SECOND : 0;
    long count = batchSize * atMost.toSeconds() * BATCHES_PER_SECOND;
    changes = LongStream.range(0, count).parallel().mapToObj(n -> Changes.of(workload, n)).toList();
    LongStream.range(0, count).forEach(n -> changing.set(workload.operation(n).key()));
  }

  void start() {
    Thread.ofPlatform()
        .name("writer")
        .daemon()
        .start(() -> {
          try {
            flow();
            stopped.complete(null);
          } catch (RuntimeException | Error e) {
            stopped.completeExceptionally(e);
          }
        });
  }

  private void flow() {
    for (long due = System.nanoTime(); !stopping; due += BATCH_NANOS) {
      LockSupport.parkNanos(due - System.nanoTime());
      if (batchSize > 0) {
        store.apply(changes.subList(applied, applied + batchSize));
        applied += batchSize;
      }
      longestDelayNanos = Math.max(longestDelayNanos, System.nanoTime() - due);
      boolean more = true;
      while (more) {
        more = (store.work() || job.getAsBoolean()) && System.nanoTime() < due + WORK_NANOS;
      }
    }
  }

  /**
   * Runs slices of a job on the writer's thread. Each says whether another could follow at once.
   */
  void run(BooleanSupplier slices) {
    job = slices;
  }

  /** Completes when the writer stops, and with its failure if it fails. */
  CompletableFuture<Void> stopped() {
    return stopped;
  }

  /** The changes that the store has had. For the writer's thread. */
  List<Change> applied() {
    return changes.subList(0, applied);
  }

  /** The longest that a batch has taken to show, from when it was due, since the last call. */
  long takeLongestDelayNanos() {
    long longest = longestDelayNanos;
    longestDelayNanos = 0;
    return longest;
  }

  /** Stops, and checks the rows that changed, given what a refresh did to them. */
  void stopAndCheck(Churn churn) throws Exception {
    stopping = true;
    stopped.join();
    var expected = new Expected(workload, churn);
    for (int n = 0; n < applied; n++) {
      expected.apply(workload.operation(n).key(), changes.get(n));
    }
    expected.check(store.reader());
  }
}
