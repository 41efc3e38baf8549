package io.tidemark.publish.work;

import io.tidemark.core.Batch;
import io.tidemark.publish.log.Log;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The threads that publishes, rollbacks and exports share. */
public final class Workers implements AutoCloseable {
  private static final int LEAST_STRETCH_BYTES = 2 << 20;

  /** Sorted into partitions, so much of the log makes segments of 64 KB. */
  private static final int MOST_STRETCH_BYTES = 32 << 20;

  /** A tiny change counts as this much, for its objects. */
  private static final int CHANGE_BYTES = 40;

  /** A stretch of log is unpacked, decoded, and then written into buffers that grow by doubling. */
  private static final int COPIES = 8;

  private final int threads;
  private final WorkerPools pool;

  public Workers(int threads) {
    this.threads = threads;
    pool = new WorkerPools(threads);
  }

  /** Leaves a core to saving and streaming changes, which also come first on the others. */
  public static Workers forThisMachine() {
    return new Workers(Math.max(1, Runtime.getRuntime().availableProcessors() - 1));
  }

  /** Makes a task for each of the first partitions in turn, reporting progress as this step. */
  public <T> void eachPartition(
      Job job,
      String step,
      int partitions,
      Weight table,
      IntFunction<Supplier<T>> task,
      Consumer<T> results) {
    eachPartition(
        job, step, IntStream.range(0, partitions).boxed().toList(), () -> table, task, results);
  }

  /**
   * The same for these partitions. The weight is a whole table's, and may become known as it goes.
   */
  public <T> void eachPartition(
      Job job,
      String step,
      List<Integer> partitions,
      Supplier<Weight> table,
      IntFunction<Supplier<T>> task,
      Consumer<T> results) {
    try (var window = new TaskWindow<>(job, pool, threads, results)) {
      for (int next = 0; next < partitions.size(); next++) {
        job.report(step, (double) next / partitions.size());
        window.add(table.get().perPartition(), task.apply(partitions.get(next)));
      }
      job.report(step, 1);
      window.finish();
    }
  }

  /** Makes a task for each stretch of the batches that overlap a range of the log. */
  public <T> void eachStretch(
      Job job,
      Log log,
      long after,
      long through,
      Function<List<Batch>, T> task,
      Consumer<T> results) {
    eachStretch(job, log.range(after, through), after, through, task, results);
  }

  /** The same for only some of those batches. */
  public <T> void eachStretch(
      Job job,
      Iterator<Batch> batches,
      long after,
      long through,
      Function<List<Batch>, T> task,
      Consumer<T> results) {
    long most =
        Math.clamp(
            TaskWindow.budgetBytes() / COPIES / (threads + 1),
            LEAST_STRETCH_BYTES,
            MOST_STRETCH_BYTES);
    try (var window = new TaskWindow<>(job, pool, threads, results)) {
      for (long read = 0; batches.hasNext(); ) {
        // Stretches grow as it goes, so that a short range too is shared among the threads.
        List<Batch> group =
            group(batches, Math.clamp(read / (4L * threads), LEAST_STRETCH_BYTES, most));
        job.report(
            "reading the log", (double) (group.getLast().after() - after) / (through - after));
        long bytes = group.stream().mapToLong(Workers::bytesOf).sum();
        read += bytes;
        window.add(new Weight(COPIES * bytes, 0), () -> task.apply(group));
      }
      window.finish();
    }
  }

  private static List<Batch> group(Iterator<Batch> batches, long mostBytes) {
    var group = new ArrayList<Batch>();
    for (long bytes = 0; bytes < mostBytes && batches.hasNext(); ) {
      group.add(batches.next());
      bytes += bytesOf(group.getLast());
    }
    return group;
  }

  private static long bytesOf(Batch batch) {
    return Math.max(batch.rawLength(), (long) CHANGE_BYTES * batch.count());
  }

  @Override
  public void close() {
    pool.close();
  }
}
