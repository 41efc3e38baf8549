package io.tidemark.publish.build;

import io.tidemark.core.Batch;
import io.tidemark.core.HeapShare;
import io.tidemark.net.Urgency;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The threads that publishes, rollbacks and exports share. */
public final class Workers implements AutoCloseable {
  private static final int LEAST_STRETCH_BYTES = 2 << 20;

  /** Sorted into partitions, so much of the log makes segments of 64 KB. */
  private static final int MOST_STRETCH_BYTES = 32 << 20;

  /** A tiny change counts as this much, for its objects. */
  private static final int CHANGE_BYTES = 40;

  /** A stretch of log is unpacked, decoded, and then written into buffers that grow by doubling. */
  private static final int COPIES = 8;

  /** A row's objects, and its place in a map. */
  private static final int ROW_BYTES = 250;

  /** Small rows are nearly all objects, which the collector must trace however large the heap. */
  private static final int ROWS_AT_ONCE = 3_000_000;

  /** Those of all tables, which have one heap between them. */
  private static final AtomicInteger RUNNING_JOBS = new AtomicInteger();

  private final int threads;
  private final ExecutorService pool;

  public Workers(int threads) {
    this.threads = threads;
    var fixed =
        new ThreadPoolExecutor(
            threads,
            threads,
            10,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Urgency.BULK.threads("publish-"));
    // Each table has its own, and most are idle.
    fixed.allowCoreThreadTimeOut(true);
    pool = fixed;
  }

  /** Leaves a core to saving and streaming changes, which also come first on the others. */
  public static Workers forThisMachine() {
    return new Workers(Math.clamp(Runtime.getRuntime().availableProcessors() - 1, 1, 12));
  }

  /** Work, and the memory that it needs until its result is taken. */
  private record Task<T>(Weight weight, Supplier<T> work) {}

  private record Running<T>(Weight weight, CompletableFuture<T> result) {}

  /**
   * Runs tasks in parallel and takes their results in order. Those under way fit in their job's
   * equal part of a quarter of the heap, unless there is only one. No task is still running on
   * return.
   *
   * @param tasks gives the next task, or null after the last
   */
  private <T> void inOrder(Job job, Supplier<@Nullable Task<T>> tasks, Consumer<T> results) {
    HeapTarget.raiseFor(() -> run(job, tasks, results));
  }

  private <T> void run(Job job, Supplier<@Nullable Task<T>> tasks, Consumer<T> results) {
    var running = new ArrayDeque<Running<T>>();
    RUNNING_JOBS.incrementAndGet();
    try {
      for (Task<T> task; (task = tasks.get()) != null; ) {
        job.check();
        while (lacksRoom(running, task.weight())) {
          takeFirst(job, running, results);
        }
        running.add(new Running<>(task.weight(), CompletableFuture.supplyAsync(task.work(), pool)));
        // Making the next task may take memory too.
        if (lacksRoom(running, task.weight())) {
          takeFirst(job, running, results);
        }
      }
      while (!running.isEmpty()) {
        takeFirst(job, running, results);
      }
    } finally {
      RUNNING_JOBS.decrementAndGet();
      running.forEach(task -> task.result().handle((_, _) -> true).join());
    }
  }

  private <T> boolean lacksRoom(Deque<Running<T>> running, Weight more) {
    Weight held = running.stream().map(Running::weight).reduce(more, Weight::plus);
    int jobs = RUNNING_JOBS.get();
    boolean fits =
        held.rows() <= ROWS_AT_ONCE / jobs
            && held.bytes() + held.rows() * ROW_BYTES <= budgetBytes() / jobs;
    return running.size() == 2 * threads || (!running.isEmpty() && (!fits || isHeapFilling()));
  }

  /**
   * Garbage that came faster than it is collected would stall the threads that save changes too.
   */
  private static boolean isHeapFilling() {
    Runtime jvm = Runtime.getRuntime();
    return jvm.totalMemory() - jvm.freeMemory()
        > Math.max(HeapDemand.BUSY_BYTES, HeapShare.heapBytes() / 5 * 3);
  }

  private static <T> void takeFirst(Job job, Deque<Running<T>> running, Consumer<T> results) {
    T result = job.awaitWork(running.getFirst().result());
    running.removeFirst();
    results.accept(result);
  }

  /** Makes a task for each of the first partitions in turn, reporting progress as this step. */
  public <T> void eachPartition(
      Job job,
      String step,
      int partitions,
      Weight table,
      IntFunction<Supplier<T>> task,
      Consumer<T> results) {
    var next = new AtomicInteger();
    inOrder(
        job,
        () -> {
          job.report(step, (double) next.get() / partitions);
          return next.get() < partitions
              ? new Task<>(table.perPartition(), task.apply(next.getAndIncrement()))
              : null;
        },
        results);
  }

  /** Makes a task for each stretch of the batches that overlap a range of the log. */
  public <T> void eachStretch(
      Job job,
      Log log,
      long after,
      long through,
      Function<List<Batch>, T> task,
      Consumer<T> results) {
    Iterator<Batch> batches = log.range(after, through);
    long most =
        Math.clamp(budgetBytes() / COPIES / (threads + 1), LEAST_STRETCH_BYTES, MOST_STRETCH_BYTES);
    var read = new AtomicLong();
    inOrder(
        job,
        () -> {
          // Stretches grow as it goes, so that a short range too is shared among the threads.
          List<Batch> group =
              group(batches, Math.clamp(read.get() / (4L * threads), LEAST_STRETCH_BYTES, most));
          if (group.isEmpty()) {
            return null;
          }
          job.report(
              "reading the log", (double) (group.getLast().after() - after) / (through - after));
          long rawBytes = group.stream().mapToLong(Workers::bytesOf).sum();
          read.addAndGet(rawBytes);
          return new Task<>(new Weight(COPIES * rawBytes, 0), () -> task.apply(group));
        },
        results);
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

  /** What the tasks of all jobs may hold. */
  private static long budgetBytes() {
    return HeapShare.BUILDS.bytes();
  }

  @Override
  public void close() {
    pool.shutdown();
  }
}
