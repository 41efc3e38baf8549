package io.tidemark.net;

import io.tidemark.core.io.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * The timers of pooled loops. The keeper has one alarm for them all, so a timer that is set or
 * cancelled wakes it only if no earlier one will. Long ones are put off to a common beat, by at
 * most a quarter, so that those of many tables cost one wake-up. Safe on any thread.
 */
final class SharedTimers {
  private static final long FINEST_NANOS = Duration.ofMillis(25).toNanos();
  private static final long COARSEST_NANOS = 8 * FINEST_NANOS;

  /** No timer waits longer, which keeps sums of times in range. */
  private static final Duration LONGEST = Duration.ofDays(365 * 50);

  private static final long UNSET = Long.MAX_VALUE;

  private final NettyLoop keeper;

  /** Every beat counts from here, so that a fleet's nodes do not keep time with each other. */
  private final long beatNanos =
      FINEST_NANOS * ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

  private final Runnable setAlarm = this::setAlarm;
  private final Runnable ring = this::ring;

  // Under the lock.
  private final NavigableSet<Entry> entries =
      new TreeSet<>(
          Comparator.comparingLong((Entry entry) -> entry.dueNanos)
              .thenComparingLong(entry -> entry.number));
  private List<Entry> awaitingInput = new ArrayList<>();
  private long added;
  private long alarmNanos = UNSET;

  /** For the keeper alone. */
  private Loop.@Nullable Timer alarm;

  SharedTimers(NettyLoop keeper) {
    this.keeper = keeper;
  }

  Loop.Timer schedule(Duration delay, Executor loop, Runnable task) {
    long nanos = (delay.compareTo(LONGEST) > 0 ? LONGEST : delay).toNanos();
    long due = System.nanoTime() + nanos;
    if (nanos >= 4 * FINEST_NANOS) {
      long steps = Math.max(1, Long.highestOneBit(nanos / (8 * FINEST_NANOS)));
      long grid = Math.min(COARSEST_NANOS, steps * FINEST_NANOS);
      due = Math.ceilDiv(due, grid) * grid;
    }
    return add(new Entry(due, loop, task));
  }

  /** See {@link Loop#onBeat}. */
  void onBeat(Duration period, Executor loop, Runnable task) {
    long nanos = period.toNanos();
    long earliest = System.nanoTime() + nanos / 2;
    add(new Entry(earliest + Math.floorMod(beatNanos - earliest, nanos), loop, task));
  }

  private Entry add(Entry entry) {
    if (isFirst(entry)) {
      if (keeper.thread().inEventLoop()) {
        setAlarm();
      } else {
        keeper.execute(setAlarm);
      }
    }
    return entry;
  }

  private synchronized boolean isFirst(Entry entry) {
    entry.number = ++added;
    entries.add(entry);
    boolean first = entry.dueNanos < alarmNanos;
    alarmNanos = Math.min(alarmNanos, entry.dueNanos);
    return first;
  }

  private synchronized void remove(Entry entry) {
    entries.remove(entry);
  }

  private void setAlarm() {
    if (alarm != null) {
      alarm.cancel();
    }
    long due = nextNanos();
    alarm = due == UNSET ? null : keeper.schedule(Duration.ofNanos(due - System.nanoTime()), ring);
  }

  private synchronized long nextNanos() {
    alarmNanos = entries.isEmpty() ? UNSET : entries.first().dueNanos;
    return alarmNanos;
  }

  private void ring() {
    alarm = null;
    try {
      long now = System.nanoTime();
      for (Entry due; (due = takeDue(now)) != null; ) {
        due.fire();
      }
    } finally {
      setAlarm();
    }
  }

  private synchronized @Nullable Entry takeDue(long now) {
    return entries.isEmpty() || entries.first().dueNanos > now ? null : entries.pollFirst();
  }

  Loop.Timer afterInput(Loop loop, Runnable task) {
    var entry = new Entry(0, loop, task);
    if (isFirstToAwaitInput(entry)) {
      loop.executeLast(() -> keeper.execute(this::readInput));
    }
    return entry;
  }

  private void readInput() {
    List<Entry> waiting = takeAwaitingInput();
    keeper.afterInput(() -> waiting.forEach(Entry::fire));
  }

  private synchronized boolean isFirstToAwaitInput(Entry entry) {
    awaitingInput.add(entry);
    return awaitingInput.size() == 1;
  }

  private synchronized List<Entry> takeAwaitingInput() {
    List<Entry> waiting = awaitingInput;
    awaitingInput = new ArrayList<>();
    return waiting;
  }

  private final class Entry implements Loop.Timer, Runnable {
    final long dueNanos;

    /** Keeps timers of one time in the order of their setting. */
    long number;

    private final Executor loop;
    private volatile @Nullable Runnable task;

    Entry(long dueNanos, Executor loop, Runnable task) {
      this.dueNanos = dueNanos;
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
      remove(this);
    }
  }
}
