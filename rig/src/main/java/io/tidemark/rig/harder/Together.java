package io.tidemark.rig.harder;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;

/** Does something to several things at once, each on a thread of its own. */
final class Together {
  interface Action<T> {
    void on(T item) throws IOException;
  }

  private Together() {}

  /** Returns once all have ended, or throws what one of them threw. */
  static <T> void each(Stream<T> items, Action<T> action) {
    CompletableFuture<?>[] runs =
        items
            .map(item ->
                CompletableFuture.runAsync(
                    () -> {
                      try {
                        action.on(item);
                      } catch (IOException e) {
                        throw new UncheckedIOException(e);
                      }
                    },
                    Thread.ofPlatform()::start))
            .toArray(CompletableFuture<?>[]::new);
    try {
      CompletableFuture.allOf(runs).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
