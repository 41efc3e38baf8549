package io.tidemark.origin.parts;

import io.tidemark.core.io.Env;
import io.tidemark.store.NotReadyException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Waits for rows that are a moment behind. */
final class Polling {
  private static final Duration PAUSE = Duration.ofMillis(1);

  private Polling() {}

  /** Tries on the loop, from which it is called, until there is a value or an attempt throws. */
  static <T> CompletableFuture<T> until(Env env, Duration limit, Supplier<Optional<T>> attempt) {
    var result = new CompletableFuture<T>();
    poll(env, env.clock().nanos() + limit.toNanos(), attempt, result);
    return result;
  }

  private static <T> void poll(
      Env env, long endNanos, Supplier<Optional<T>> attempt, CompletableFuture<T> result) {
    try {
      Optional<T> value = attempt.get();
      if (value.isPresent()) {
        result.complete(value.get());
      } else if (env.clock().nanos() > endNanos) {
        result.completeExceptionally(new NotReadyException("it is loading or behind"));
      } else {
        env.loop().schedule(PAUSE, () -> poll(env, endNanos, attempt, result));
      }
    } catch (RuntimeException e) {
      result.completeExceptionally(e);
    }
  }
}
