package io.tidemark.publish.work;

import io.tidemark.core.HeapShare;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The tasks of one job that are under way, whose results are taken in order. They fit in the job's
 * equal part of {@link HeapShare#BUILDS}, unless there is only one. Once it is closed, none is
 * still running. For the leading thread.
 */
final class TaskWindow<T> implements AutoCloseable {
  /** A row's objects, and its place in a map. */
  private static final int ROW_BYTES = 250;

  /** Small rows are nearly all objects, which the collector must trace however large the heap. */
  private static final int ROWS_A_THREAD = 250_000;

  private static final int LEAST_ROWS = 3_000_000;

  /** Those of all tables, which have one heap between them. */
  private static final AtomicInteger JOBS = new AtomicInteger();

  private record Running<T>(Weight weight, CompletableFuture<T> result) {}

  private final Job job;
  private final Executor pool;
  private final int threads;
  private final Consumer<T> results;
  private final Deque<Running<T>> running = new ArrayDeque<>();
  private Weight held = Weight.NONE;
  private long peakBytes;

  /** It starts narrow, as the first results may show that the rest of the work can be spared. */
  private int width = 2;

  TaskWindow(Job job, Executor pool, int threads, Consumer<T> results) {
    this.job = job;
    this.pool = pool;
    this.threads = threads;
    this.results = results;
    JOBS.incrementAndGet();
    HeapTarget.addJobs(1, 0);
  }

  /** What the tasks of all jobs may hold. */
  static long budgetBytes() {
    return HeapShare.BUILDS.bytes();
  }

  /** Starts work that needs this memory until its result is taken, once there is room. */
  void add(Weight weight, Supplier<T> work) {
    job.check();
    while (lacksRoom(weight)) {
      takeFirst();
    }
    running.add(new Running<>(weight, CompletableFuture.supplyAsync(work, pool)));
    held = held.plus(weight);
    if (bytesOf(held) > peakBytes) {
      HeapTarget.addJobs(0, bytesOf(held) - peakBytes);
      peakBytes = bytesOf(held);
    }
    // Making the next task may take memory too.
    if (lacksRoom(weight)) {
      takeFirst();
    }
  }

  void finish() {
    while (!running.isEmpty()) {
      takeFirst();
    }
  }

  private static long bytesOf(Weight weight) {
    return weight.bytes() + weight.rows() * ROW_BYTES;
  }

  private boolean lacksRoom(Weight more) {
    Weight all = held.plus(more);
    int jobs = JOBS.get();
    boolean fits =
        all.rows() <= Math.max(LEAST_ROWS, ROWS_A_THREAD * threads) / jobs
            && bytesOf(all) <= budgetBytes() / jobs;
    return running.size() >= width || (!running.isEmpty() && (!fits || isHeapFilling()));
  }

  /**
   * Garbage that came faster than it is collected would stall the threads that save changes too.
   */
  private static boolean isHeapFilling() {
    Runtime jvm = Runtime.getRuntime();
    return jvm.totalMemory() - jvm.freeMemory()
        > Math.max(HeapDemand.BUSY_BYTES, HeapShare.heapBytes() / 5 * 3);
  }

  private void takeFirst() {
    T result = job.awaitWork(running.getFirst().result());
    held = held.minus(running.removeFirst().weight());
    width = Math.min(2 * width, 2 * threads);
    results.accept(result);
  }

  @Override
  public void close() {
    JOBS.decrementAndGet();
    running.forEach(task -> task.result().handle((_, _) -> true).join());
    HeapTarget.addJobs(-1, -peakBytes);
  }
}
