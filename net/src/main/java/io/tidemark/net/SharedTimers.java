package io.tidemark.net;

import io.tidemark.core.io.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The timers of pooled loops. Long ones are put off to a common beat, by at most a quarter, so that
 * those of many tables cost one wake-up. Safe on any thread.
 */
final class SharedTimers {
  private static final long FINEST_NANOS = Duration.ofMillis(25).toNanos();
  private static final long COARSEST_NANOS = 8 * FINEST_NANOS;

  /** In place of a time, for those that wait only for input to be read. */
  private static final long AFTER_INPUT = Long.MIN_VALUE;

  /** A cancelled timer keeps a little memory until its beat, so the longest join none. */
  private static final Duration LONGEST = Duration.ofSeconds(10);

  private final Loop keeper;
  private final Map<Long, List<Entry>> beats = new HashMap<>();

  SharedTimers(Loop keeper) {
    this.keeper = keeper;
  }

  Loop.Timer schedule(Duration delay, Executor loop, Runnable task) {
    var entry = new Entry(loop, task);
    if (delay.compareTo(LONGEST) > 0 || delay.toNanos() < 4 * FINEST_NANOS) {
      Loop.Timer own = keeper.schedule(delay, entry::fire);
      return () -> {
        entry.cancel();
        own.cancel();
      };
    }
    long steps = Math.max(1, Long.highestOneBit(delay.toNanos() / (8 * FINEST_NANOS)));
    long grid = Math.min(COARSEST_NANOS, steps * FINEST_NANOS);
    long now = System.nanoTime();
    long due = Math.ceilDiv(now + delay.toNanos(), grid) * grid;
    if (isFirstAt(due, entry)) {
      keeper.schedule(Duration.ofNanos(due - now), () -> fire(due));
    }
    return entry;
  }

  Loop.Timer afterInput(Executor loop, Runnable task) {
    var entry = new Entry(loop, task);
    if (isFirstAt(AFTER_INPUT, entry)) {
      keeper.execute(() -> {
        List<Entry> waiting = take(AFTER_INPUT);
        keeper.afterInput(() -> waiting.forEach(Entry::fire));
      });
    }
    return entry;
  }

  private synchronized boolean isFirstAt(long due, Entry entry) {
    List<Entry> beat = beats.computeIfAbsent(due, _ -> new ArrayList<>());
    beat.add(entry);
    return beat.size() == 1;
  }

  private synchronized List<Entry> take(long due) {
    return Objects.requireNonNull(beats.remove(due));
  }

  private void fire(long due) {
    take(due).forEach(Entry::fire);
  }

  private static final class Entry implements Loop.Timer, Runnable {
    private final Executor loop;
    private volatile @Nullable Runnable task;

    Entry(Executor loop, Runnable task) {
      this.loop = loop;
      this.task = task;
    }

    void fire() {
      if (task != null) {
        loop.execute(this);
      }
    }

    @Override
    public void run() {
      Runnable due = task;
      if (due != null) {
        due.run();
      }
    }

    @Override
    public void cancel() {
      task = null;
    }
  }
}
