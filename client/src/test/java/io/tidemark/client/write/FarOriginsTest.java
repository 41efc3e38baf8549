package io.tidemark.client.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.Saved;
import io.tidemark.client.http.Call;
import io.tidemark.core.Change;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

/** A steady writer whose every answer takes 200 ms, on a clock that moves with its writes. */
class FarOriginsTest {
  private static final long MS = 1_000_000;

  private static final class FarOrigins implements Carrier {
    private record Asked(Call call, long due, long deadline, CompletableFuture<byte[]> answer) {}

    private final UnreliableOrigins origins = new UnreliableOrigins(1, Set.of());
    private final Queue<Asked> asked = new ConcurrentLinkedQueue<>();
    private volatile long now;

    @Override
    public long nanos() {
      return now;
    }

    /** They are down for the first five seconds. */
    @Override
    public CompletableFuture<byte[]> send(Call call, long deadline, Runnable onDoubt) {
      var answer = new CompletableFuture<byte[]>();
      asked.add(new Asked(call, Math.max(now, 5000 * MS) + 200 * MS, deadline, answer));
      return answer;
    }

    void pass(long nanos) {
      now = nanos() + nanos;
      for (Asked each : asked) {
        if (now >= each.deadline) {
          each.answer.completeExceptionally(Carrier.noAnswer());
        } else if (now >= each.due) {
          origins
              .send(each.call, System.nanoTime() + 60_000 * MS, () -> {})
              .handle((body, failure) ->
                  failure == null
                      ? each.answer.complete(body)
                      : each.answer.completeExceptionally(failure))
              .join();
        }
      }
      asked.removeIf(each -> each.answer.isDone());
      LockSupport.parkNanos(MS);
    }
  }

  @Test
  void writesAreSavedAgainAfterAnOutageThatOutlastedTheirTimeout() {
    var origins = new FarOrigins();
    var pipeline = new Pipeline(origins, 1 << 30, Duration.ofSeconds(4));
    var writes = new ArrayList<CompletableFuture<Saved>>();
    boolean recovered = false;
    // A starved thread only makes the outage longer, so there is time for many recoveries.
    while (!recovered && writes.size() < 30_000) {
      writes.add(
          pipeline.submit(List.of(Change.delete("k" + writes.size())), 1).exceptionally(_ -> null));
      origins.pass(10 * MS);
      recovered = writes.size() > 600 && writes.get(writes.size() - 100).getNow(null) != null;
    }
    var closed = CompletableFuture.runAsync(pipeline::close, Thread::startVirtualThread);
    while (!closed.isDone()) {
      origins.pass(10 * MS);
    }
    assertThat(recovered).as("a write was saved within a second").isTrue();
  }
}
