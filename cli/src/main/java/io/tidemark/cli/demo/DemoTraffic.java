package io.tidemark.cli.demo;

import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.core.TableName;
import io.tidemark.formats.Json;
import io.tidemark.transfer.Replies;
import java.time.Duration;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Increments counters in the background, up to 2,000 a second, and keeps the model in step. */
final class DemoTraffic implements AutoCloseable {
  static final TableName SPEND = new TableName("spend");
  static final String CAMPAIGN = "campaign-1";

  private static final int CHANGES_A_WRITE = 50;
  private static final long WRITE_EVERY_NANOS = 25_000_000;

  private final Origins origins;
  private final Origins spend;
  private final DemoTable model;
  private final ReentrantLock writing = new ReentrantLock(true);
  private final CompletableFuture<Void> running;
  private volatile boolean stopped;
  private volatile long position;
  private volatile long cents;

  DemoTraffic(Origins origins, Origins spend, DemoTable model) {
    this.spend = spend;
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
      writing.lock();
      try {
        position = increment(origins, seq, Arrays.stream(users).mapToObj(DemoTable::key), "seen");
        Arrays.stream(users).forEach(user -> model.seen()[user]++);
      } finally {
        writing.unlock();
      }
      increment(spend, seq, Stream.of(CAMPAIGN), "cents");
      cents = seq;
      LockSupport.parkNanos(due - System.nanoTime());
    }
  }

  /** Adds one to a counter of each key, and returns the last position. */
  private static long increment(Origins table, long seq, Stream<String> keys, String name) {
    var changes =
        keys.map(key -> Json.object("op", "increment", "key", key, "name", name, "by", 1)).toList();
    byte[] write = Json.bytes(Json.object("writer", "demo", "seq", seq, "changes", changes));
    byte[] saved =
        table.call(Call.post("/v1/changes").json(write).retryFor(Duration.ofSeconds(30)));
    return Replies.tree(saved).path("last").asLong();
  }

  long cents() {
    return cents;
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
