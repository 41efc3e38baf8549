package io.tidemark.net;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.tidemark.core.io.Loop;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A loop on one Netty thread. Netty runs queued tasks for up to a second before it looks at sockets
 * again, so a job that goes by slices would stall the stream. Tasks wait in a queue of ours
 * instead, which gives way every millisecond. Every send is such a task, so when the sockets take
 * longer than that, the queue gets as long: or reading would starve sending.
 */
final class NettyLoop implements Loop, AutoCloseable {
  private static final long TURN_NANOS = 1_000_000;
  private static final long LONGEST_TURN_NANOS = 100_000_000;

  private final EventLoopGroup group;
  private final EventLoop thread;
  private final Consumer<Throwable> onFailure;
  private final @Nullable Fuse fuse;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean turnDue = new AtomicBoolean();
  private final CountDownLatch ended = new CountDownLatch(1);
  private final Runnable turn = this::takeFirstTurn;
  private final Runnable giveWay = this::giveWay;
  private final Runnable nextTurn = this::takeNextTurn;
  private @Nullable DirectSend directSend;
  private long gaveWayNanos;
  private volatile boolean closed;

  NettyLoop(String name, Urgency urgency, Consumer<Throwable> onFailure, @Nullable Fuse fuse) {
    this.fuse = fuse;
    this.onFailure = onFailure;
    this.group = Sockets.loops(name, 1, life -> watched(urgency.around(life)), onFailure);
    this.thread = group.next();
    // This starts the thread now, before a less urgent one could.
    thread.execute(() -> {});
  }

  /** Netty's own word that a loop has ended takes heap. */
  private Runnable watched(Runnable life) {
    return () -> {
      try {
        life.run();
      } catch (Throwable e) {
        onFailure.accept(e);
      } finally {
        ended.countDown();
      }
    };
  }

  /** For the loop's own thread. */
  DirectSend directSend() {
    if (directSend == null) {
      directSend = new DirectSend();
    }
    return directSend;
  }

  EventLoop thread() {
    return thread;
  }

  @Override
  public void execute(Runnable task) {
    if (isClosed()) {
      return;
    }
    try {
      tasks.add(task);
      if (turnDue.compareAndSet(false, true)) {
        thread.execute(turn);
      }
    } catch (RejectedExecutionException e) {
      tasks.clear(); // Closed meanwhile.
    } catch (Error e) {
      sawError(e);
      throw e;
    }
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    try {
      var timer =
          thread.schedule(
              () -> guard(task), TimeUnit.NANOSECONDS.convert(delay), TimeUnit.NANOSECONDS);
      return () -> timer.cancel(false);
    } catch (RejectedExecutionException e) {
      return () -> {}; // Closed.
    } catch (Error e) {
      sawError(e);
      throw e;
    }
  }

  @Override
  public void sawError(Error error) {
    if (fuse != null) {
      fuse.blow(error);
    }
  }

  /** A timer that is set while the sockets are served would run before they are polled again. */
  @Override
  public Timer afterInput(Runnable task) {
    var cancelled = new AtomicBoolean();
    Runnable unlessCancelled =
        () -> {
          if (!cancelled.get()) {
            task.run();
          }
        };
    execute(() -> schedule(Duration.ZERO, unlessCancelled));
    return () -> cancelled.set(true);
  }

  /** Runs a task now, handing what it throws to the owner. */
  void guard(Runnable task) {
    try {
      if (!isClosed()) {
        task.run();
      }
    } catch (Throwable e) {
      onFailure.accept(e);
    }
  }

  void fail(Throwable failure) {
    onFailure.accept(failure);
  }

  boolean isClosed() {
    return closed || (fuse != null && fuse.isBlown());
  }

  boolean hasEnded() {
    return ended.getCount() == 0;
  }

  private void takeFirstTurn() {
    takeTurn(TURN_NANOS);
  }

  private void takeNextTurn() {
    takeTurn(Math.clamp(System.nanoTime() - gaveWayNanos, TURN_NANOS, LONGEST_TURN_NANOS));
  }

  private void takeTurn(long nanos) {
    long start = System.nanoTime();
    while (true) {
      Runnable task = tasks.poll();
      if (task == null) {
        turnDue.set(false);
        if (tasks.isEmpty() || !turnDue.compareAndSet(false, true)) {
          return;
        }
      } else {
        guard(task);
        if (System.nanoTime() - start > nanos && !tasks.isEmpty()) {
          guard(giveWay);
          return;
        }
      }
    }
  }

  /** Netty collects due timers only after it has served the sockets. */
  private void giveWay() {
    gaveWayNanos = System.nanoTime();
    schedule(Duration.ZERO, nextTurn);
  }

  /** Lets the tasks that are already queued run, such as those that close their owners. */
  @Override
  public void close() {
    if (!thread.inEventLoop() && !isClosed()) {
      var reached = new CompletableFuture<Boolean>();
      execute(() -> reached.complete(true));
      reached.completeOnTimeout(false, 2, TimeUnit.SECONDS).join();
    }
    closed = true;
    Sockets.stop(group);
    if (group.isTerminated()) {
      awaitThread();
    }
  }

  /** Netty says that it has stopped a moment before its thread is done. */
  private void awaitThread() {
    try {
      var _ = ended.await(3, TimeUnit.SECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
