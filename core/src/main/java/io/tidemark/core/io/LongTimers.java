package io.tidemark.core.io;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Holds the tasks of a table's timers in the place of the node's loops, where one that is due in an
 * hour would keep a dropped table on the heap until then. Safe on any thread.
 */
final class LongTimers {
  private static final Duration LONG = Duration.ofSeconds(1);

  private final Map<Object, Runnable> tasks = new HashMap<>();
  private boolean closed;

  static boolean isLong(Duration delay) {
    return delay.compareTo(LONG) > 0;
  }

  Loop.Timer schedule(Loop loop, Duration delay, Runnable task) {
    if (!isLong(delay)) {
      return loop.schedule(delay, task);
    }
    Object key = keep(task);
    Loop.Timer timer =
        loop.schedule(
            delay,
            () -> {
              Runnable due = remove(key);
              if (due != null) {
                due.run();
              }
            });
    return () -> {
      remove(key);
      timer.cancel();
    };
  }

  private synchronized Object keep(Runnable task) {
    var key = new Object();
    if (!closed) {
      tasks.put(key, task);
    }
    return key;
  }

  private synchronized @Nullable Runnable remove(Object key) {
    return tasks.remove(key);
  }

  synchronized void close() {
    closed = true;
    tasks.clear();
  }
}
