package io.tidemark.peers;

import io.tidemark.rig.roles.Waits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import redis.clients.jedis.exceptions.JedisException;

/** Doing things at once, and waiting for them. */
final class Tasks {
  static final Duration PATIENCE = Duration.ofMinutes(1);

  @FunctionalInterface
  interface Task<T> {
    void run(T subject) throws IOException;
  }

  private Tasks() {}

  static Thread start(Runnable work) {
    return Thread.ofPlatform().daemon().start(work);
  }

  /** Does a task for all these at once, and waits for them. */
  static <T> void each(Collection<T> subjects, Task<T> task) {
    CompletableFuture.allOf(
            subjects.stream()
                .map(subject -> CompletableFuture.runAsync(() -> run(task, subject), Tasks::start))
                .toArray(CompletableFuture<?>[]::new))
        .join();
  }

  private static <T> void run(Task<T> task, T subject) {
    try {
      task.run(subject);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Polls until the condition holds. A server that does not answer yet is asked again. */
  static void await(String what, BooleanSupplier condition) {
    BooleanSupplier answered =
        () -> {
          try {
            return condition.getAsBoolean();
          } catch (CompletionException | JedisException _) {
            return false;
          }
        };
    if (!Waits.until(PATIENCE, answered)) {
      throw new IllegalStateException("gave up waiting for " + what);
    }
  }
}
