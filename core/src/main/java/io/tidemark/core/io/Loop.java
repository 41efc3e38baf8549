package io.tidemark.core.io;

import java.time.Duration;
import java.util.concurrent.Executor;

/** One thread that runs tasks in order. Both methods are safe on any thread. */
public interface Loop extends Executor {
  /** A task that has been scheduled. */
  interface Timer {
    /** Called on the loop, keeps the task from running. */
    void cancel();
  }

  Timer schedule(Duration delay, Runnable task);
}
