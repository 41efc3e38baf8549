package io.tidemark.publish.work;

import io.tidemark.net.Urgency;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Runs tasks at low priority, so that they take only idle time. Where there is none, they would
 * hardly run at all, so they then go to half as many threads of ordinary priority for a while.
 */
final class WorkerPools implements Executor, AutoCloseable {
  private static final Path SCHEDSTAT = Path.of("/proc/thread-self/schedstat");

  /** A thread's times are read after a task that took this long. */
  private static final long SLOW_NANOS = Duration.ofMillis(20).toNanos();

  /** They are judged once they add up to this, as a burst of writes should come first. */
  private static final long TELLING_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long ORDINARY_NANOS = Duration.ofSeconds(30).toNanos();

  /** How long a thread has run, and how long it has waited for a core. */
  private record Times(long ranNanos, long waitedNanos) {}

  private static final ThreadLocal<Times> JUDGED = ThreadLocal.withInitial(() -> new Times(0, 0));

  private final ExecutorService low;
  private final ExecutorService ordinary;
  private volatile long starvedUntilNanos = System.nanoTime();

  WorkerPools(int threads) {
    low = pool(threads, Urgency.BULK.threads("publish-"));
    ordinary =
        pool(
            Math.ceilDiv(threads, 2),
            Thread.ofPlatform().name("publish-fair-", 1).daemon().factory());
  }

  private static ExecutorService pool(int threads, ThreadFactory factory) {
    var pool =
        new ThreadPoolExecutor(
            threads, threads, 10, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), factory);
    // Each table has its own, and most are idle.
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  @Override
  public void execute(Runnable task) {
    if (System.nanoTime() - starvedUntilNanos >= 0) {
      low.execute(() -> runJudged(task));
      return;
    }
    // A thread inherits the priority of the one that starts it, which may be low here.
    Thread.startVirtualThread(() -> {
      try {
        ordinary.execute(task);
      } catch (RejectedExecutionException closed) {
        task.run();
      }
    });
  }

  private void runJudged(Runnable task) {
    long start = System.nanoTime();
    task.run();
    if (System.nanoTime() - start < SLOW_NANOS) {
      return;
    }
    Times now = times();
    long ran = now.ranNanos() - JUDGED.get().ranNanos();
    long waited = now.waitedNanos() - JUDGED.get().waitedNanos();
    if (ran + waited >= TELLING_NANOS) {
      JUDGED.set(now);
      if (waited > 3 * ran) {
        starvedUntilNanos = System.nanoTime() + ORDINARY_NANOS;
      }
    }
  }

  /** Zeros if the kernel does not say. */
  private static Times times() {
    try {
      String[] fields = Files.readString(SCHEDSTAT).split(" ", 3);
      return new Times(Long.parseLong(fields[0]), Long.parseLong(fields[1]));
    } catch (IOException e) {
      return new Times(0, 0);
    }
  }

  @Override
  public void close() {
    low.shutdown();
    ordinary.shutdown();
  }
}
