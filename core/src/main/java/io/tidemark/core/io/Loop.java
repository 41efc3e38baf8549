package io.tidemark.core.io;

import java.time.Duration;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * One thread that runs tasks in order. Unless they say otherwise, its methods are safe on any
 * thread.
 */
public interface Loop extends Executor {
  /** A task that has been scheduled. */
  interface Timer {
    /** Called on the loop, keeps the task from running. */
    void cancel();
  }

  Timer schedule(Duration delay, Runnable task);

  /**
   * Called on the loop, runs the task once the input that is now waiting has been read. A thread
   * that stood still may meet its timers first, and would take a peer for late that is not.
   */
  default Timer afterInput(Runnable task) {
    return schedule(Duration.ZERO, task);
  }

  /**
   * Runs a brief task, on any thread, behind this loop's present one. Loops that share threads
   * first finish their work, for some milliseconds at most, so that it can serve them all.
   */
  default void executeLast(Runnable task) {
    execute(task);
  }

  /**
   * Schedules a task that recurs with this period, for half a period to one and a half from now.
   * Loops that share threads run all such tasks together, on one wake-up and on warm caches.
   */
  default void onBeat(Duration period, Runnable task) {
    schedule(period, task);
  }

  /**
   * Schedules a routine look for work. A named table that has long had no news may wait for the
   * second time instead, until {@link #stir}, so that a hundred idle ones cost little.
   */
  default void routinely(Duration usually, Duration whenIdle, Runnable task) {
    onBeat(usually, task);
  }

  /** Whether {@link #routinely} now waits for its second time. */
  default boolean isIdle() {
    return false;
  }

  /** Says that this loop's table has news. */
  default void stir() {}

  /** This loop's table's. The default table has one to itself, and never waits. */
  default LogRoom.Share logRoom() {
    return LogRoom.unshared();
  }

  /** Null for the default table, which has connections of its own. */
  default @Nullable SlotClock slotClock() {
    return null;
  }

  /** Where this loop's table queues for a {@link Turn}; null for the default, which never waits. */
  default @Nullable Turns turns(Turn.Work work) {
    return null;
  }

  /** Tells of an error that goes on into a future, where it could pass for a bad disk or peer. */
  default void sawError(Error error) {}
}
