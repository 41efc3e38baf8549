package io.tidemark.cli.demo;

import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.formats.Json;
import io.tidemark.transfer.Replies;
import java.time.Duration;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/** Increments counters in the background, up to 2,000 a second, and keeps the model in step. */
final class DemoTraffic implements AutoCloseable {
  private static final int CHANGES_A_WRITE = 50;
  private static final long WRITE_EVERY_NANOS = 25_000_000;

  private final Origins origins;
  private final DemoTable model;
  private final ReentrantLock writing = new ReentrantLock(true);
  private final CompletableFuture<Void> running;
  private volatile boolean stopped;
  private volatile long position;

  DemoTraffic(Origins origins, DemoTable model) {
    this.origins = origins;
    this.model = model;
    this.running = CompletableFuture.runAsync(this::run, Thread::startVirtualThread);
  }

  private void run() {
    var random = new SplittableRandom(1);
    for (long seq = 1; !stopped; seq++) {
      long due = System.nanoTime() + WRITE_EVERY_NANOS;
      // Cubing makes a few users hot.
      int[] users =
          random
              .doubles(CHANGES_A_WRITE)
              .mapToInt(x -> (int) (x * x * x * model.seen().length))
              .toArray();
      var changes =
          Arrays.stream(users)
              .mapToObj(user ->
                  Json.object(
                      "op", "increment", "key", DemoTable.key(user), "name", "seen", "by", 1))
              .toList();
      byte[] write = Json.bytes(Json.object("writer", "demo", "seq", seq, "changes", changes));
      writing.lock();
      try {
        byte[] saved =
            origins.call(Call.post("/v1/changes").json(write).retryFor(Duration.ofSeconds(30)));
        position = Replies.tree(saved).path("last").asLong();
        Arrays.stream(users).forEach(user -> model.seen()[user]++);
      } finally {
        writing.unlock();
      }
      LockSupport.parkNanos(due - System.nanoTime());
    }
  }

  /** The position of the last change saved. Throws if writing has failed. */
  long position() {
    running.getNow(null);
    return position;
  }

  /** Runs something while the model is exactly at the head of the log. */
  <T> T betweenWrites(Supplier<T> task) {
    writing.lock();
    try {
      return task.get();
    } finally {
      writing.unlock();
    }
  }

  /** Waits for the last write. */
  @Override
  public void close() {
    stopped = true;
    running.join();
  }
}
