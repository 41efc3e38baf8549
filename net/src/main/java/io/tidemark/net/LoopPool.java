package io.tidemark.net;

import io.tidemark.core.io.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Many loops on few threads. One thread runs them all in turn for as long as it keeps up, so a
 * hundred idle tables wake one thread and not a hundred. Whenever a loop has waited 3 ms, another
 * thread joins in, so one table's long task holds up no other. Safe on any thread.
 */
final class LoopPool implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofMillis(3);
  private static final Duration WATCH = Duration.ofMillis(4);
  private static final long IDLE_NANOS = Duration.ofSeconds(10).toNanos();

  private final NettyLoop keeper;
  private final SharedTimers timers;
  private final ThreadFactory threads;

  // Under the lock, as are the fields of each loop.
  private final ArrayDeque<PooledLoop> ready = new ArrayDeque<>();
  private final ArrayDeque<Thread> idle = new ArrayDeque<>();

  /** It runs the {@link #lastTasks}, and lets the other loops go first. */
  private final PooledLoop last = new PooledLoop();

  private List<Runnable> lastTasks = new ArrayList<>();
  private long lastDueNanos;
  private int working;
  private int inTasks;
  private boolean watching;

  /** {@code keeper} starts the threads, which would inherit the niceness of a worker. */
  LoopPool(NettyLoop keeper, SharedTimers timers, ThreadFactory threads) {
    this.keeper = keeper;
    this.timers = timers;
    this.threads = threads;
  }

  Loop newLoop() {
    return new PooledLoop();
  }

  private void line(PooledLoop loop) {
    loop.readyNanos = System.nanoTime();
    ready.add(loop);
  }

  private void addThread() {
    working++;
    Thread resting = idle.poll();
    if (resting == null) {
      keeper.execute(() -> threads.newThread(this::work).start());
    } else {
      LockSupport.unpark(resting);
    }
  }

  private void watchIfNeeded() {
    if (!watching && !ready.isEmpty()) {
      watching = true;
      timers.schedule(WATCH, Runnable::run, this::watch);
    }
  }

  private synchronized void watch() {
    watching = false;
    PooledLoop first = ready.peek();
    if (first != null
        && System.nanoTime() - first.readyNanos > PATIENCE.toNanos()
        && working == inTasks) {
      addThread();
    }
    watchIfNeeded();
  }

  private void work() {
    keeper.guard(() -> {
      do {
        for (PooledLoop loop = next(null); loop != null; loop = next(loop)) {
          keeper.guard(Objects.requireNonNull(loop.current));
        }
      } while (rest());
    });
  }

  /** Ends one loop's turn, and begins the next's. With none, this thread counts as idle. */
  private synchronized @Nullable PooledLoop next(@Nullable PooledLoop done) {
    if (done != null) {
      inTasks--;
      done.current = null;
      if (!done.tasks.isEmpty()) {
        line(done);
      }
    }
    PooledLoop loop = ready.poll();
    if (last.equals(loop) && !ready.isEmpty() && System.nanoTime() - lastDueNanos < 0) {
      line(last);
      loop = ready.poll();
    }
    if (loop == null) {
      working--;
      idle.push(Thread.currentThread());
    } else {
      loop.current = loop.tasks.remove();
      watchIfNeeded();
      inTasks++;
    }
    return loop;
  }

  private synchronized void addLast(Runnable task) {
    lastTasks.add(task);
    if (lastTasks.size() == 1) {
      lastDueNanos = System.nanoTime() + PATIENCE.toNanos();
      last.execute(() -> takeLastTasks().forEach(keeper::guard));
    }
  }

  private synchronized List<Runnable> takeLastTasks() {
    List<Runnable> taken = lastTasks;
    lastTasks = new ArrayList<>();
    return taken;
  }

  /** Waits to be needed, and says whether it is. */
  private boolean rest() {
    long until = System.nanoTime() + IDLE_NANOS;
    while (true) {
      synchronized (this) {
        if (!idle.contains(Thread.currentThread())) {
          return true;
        } else if (keeper.isClosed() || System.nanoTime() - until >= 0) {
          idle.remove(Thread.currentThread());
          return false;
        }
      }
      LockSupport.parkNanos(until - System.nanoTime());
    }
  }

  /** Whether no task is running. None starts once the keeper has closed. */
  synchronized boolean isStill() {
    return inTasks == 0;
  }

  /** Lets the idle threads end, once the keeper has closed. */
  @Override
  public synchronized void close() {
    idle.forEach(LockSupport::unpark);
  }

  private final class PooledLoop implements Loop {
    final ArrayDeque<Runnable> tasks = new ArrayDeque<>(4);
    @Nullable Runnable current;
    long readyNanos;

    @Override
    public void execute(Runnable task) {
      if (keeper.isClosed()) {
        return;
      }
      try {
        add(task);
      } catch (Error e) {
        sawError(e);
        throw e;
      }
    }

    private void add(Runnable task) {
      synchronized (LoopPool.this) {
        tasks.add(task);
        if (current == null && tasks.size() == 1) {
          line(this);
          if (working == 0) {
            addThread();
          } else {
            // Even if a thread is on its way, as that would have to wake the keeper for this.
            watchIfNeeded();
          }
        }
      }
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
      return timers.schedule(delay, this, task);
    }

    @Override
    public void executeLast(Runnable task) {
      if (!keeper.isClosed()) {
        addLast(task);
      }
    }

    @Override
    public void onBeat(Duration period, Runnable task) {
      timers.onBeat(period, this, task);
    }

    @Override
    public Timer afterInput(Runnable task) {
      return timers.afterInput(this, task);
    }

    @Override
    public void sawError(Error error) {
      keeper.sawError(error);
    }
  }
}
