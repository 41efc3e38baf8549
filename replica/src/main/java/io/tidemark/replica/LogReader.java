package io.tidemark.replica;

import io.tidemark.core.Batch;
import io.tidemark.core.Failures;
import io.tidemark.core.io.Env;
import io.tidemark.stream.Feed;
import io.tidemark.stream.InsideBatchException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Hands out a feed's batches one by one, fetching more in the background when it runs out. */
final class LogReader {
  private static final Duration RETRY = Duration.ofMillis(250);

  private final Env env;
  private final Feed feed;
  private final Runnable wake;
  private final ArrayDeque<Batch> fetched = new ArrayDeque<>();
  private boolean busy;
  private boolean failing;
  private long insideBatch = -1;

  /** Runs {@code wake} whenever asking again may give more. */
  LogReader(Env env, Feed feed, Runnable wake) {
    this.env = env;
    this.feed = feed;
    this.wake = wake;
  }

  /** The batch straight after the position, or null if it is not here yet. */
  @Nullable Batch next(long after) {
    while (!fetched.isEmpty() && fetched.getFirst().after() != after) {
      fetched.removeFirst();
    }
    if (feed.head() <= after) {
      failing = false;
      insideBatch = -1;
    } else if (fetched.isEmpty() && !busy) {
      fetch(after);
    }
    return fetched.isEmpty() || fetched.getFirst().after() != after ? null : fetched.removeFirst();
  }

  /** As {@link #next}, but only a batch that is at hand and in this {@link Batch#markPeriod}. */
  @Nullable Batch nextIn(long markPeriod, long after) {
    Batch first = fetched.peekFirst();
    return first != null
            && first.after() == after
            && Batch.markPeriod(first.savedAtMillis()) == markPeriod
        ? fetched.removeFirst()
        : null;
  }

  private void fetch(long after) {
    CompletableFuture<List<Batch>> read = feed.read(after);
    boolean immediate = read.isDone();
    busy = true;
    read.whenComplete((batches, error) -> {
      boolean inside = error != null && Failures.cause(error) instanceof InsideBatchException;
      insideBatch = inside ? after : -1;
      if (error != null || batches.isEmpty() || batches.getFirst().after() != after) {
        backOff();
        return;
      }
      busy = false;
      failing = false;
      fetched.addAll(batches);
      if (!immediate) {
        wake.run();
      }
    });
  }

  /** Drops what was fetched, as it was of no use, and fetches nothing for a while. */
  void backOff() {
    fetched.clear();
    busy = true;
    failing = true;
    env.loop()
        .schedule(
            env.jitter(RETRY),
            () -> {
              busy = false;
              wake.run();
            });
  }

  /** Whether the last attempt to read found that no batch ends at this position. */
  boolean foundInsideBatch(long position) {
    return insideBatch == position;
  }

  /** Whether the last attempt to read gave nothing usable. */
  boolean failing() {
    return failing;
  }
}
