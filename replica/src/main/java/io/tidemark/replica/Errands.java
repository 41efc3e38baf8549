package io.tidemark.replica;

import io.tidemark.core.io.Env;
import java.util.concurrent.atomic.AtomicInteger;

/** Tells whether a starting subscriber awaits its workers, which do all its reading of the disk. */
final class Errands {
  private final AtomicInteger open = new AtomicInteger();
  private volatile boolean counting = true;

  /** The same world, but its workers' tasks count until their results have reached the loop. */
  Env counted(Env env) {
    return new Env(
        env.clock(),
        env.loop(),
        task -> send(env, task),
        env.computers(),
        env.network(),
        env.random());
  }

  private void send(Env env, Runnable task) {
    if (!counting) {
      env.workers().execute(task);
      return;
    }
    open.incrementAndGet();
    env.workers()
        .execute(() -> {
          try {
            task.run();
          } finally {
            env.loop().execute(open::decrementAndGet);
          }
        });
  }

  boolean awaited() {
    return counting && open.get() > 0;
  }

  void stopCounting() {
    counting = false;
  }
}
