package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.Saved;
import io.tidemark.client.http.Origins;
import io.tidemark.client.write.Pipeline;
import io.tidemark.client.write.WriteSender;
import io.tidemark.core.Change;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A writer with two ways to its origin sends a large write. */
class SlowUplinkTest {
  private static final int BYTES = 4_000_000;
  private static final String TABLE = "{\"key\": \"k\", \"tags\": {}}\n";

  @Test
  void aWriteThatIsOnItsWayIsNeitherSentAgainNorTimedOut(@TempDir Path dir) throws Exception {
    var carried = new AtomicLong();
    try (var origin = new OneOrigin(dir, TABLE);
        var one = new Gate();
        var other = new Gate()) {
      for (Gate gate : List.of(one, other)) {
        gate.pace(count -> {
          carried.addAndGet(count);
          LockSupport.parkNanos(2000L * count); // The write takes 8 s.
        });
      }

      assertThat(write(origin, one, other, Duration.ofSeconds(6))).isEqualTo(new Saved(1, 1));
      assertThat(carried).hasValueLessThan(BYTES * 3L / 2);
    }
  }

  @Test
  void oneThatStopsHalfwayTakesTheOtherWayBeforeItsLineIsGivenUp(@TempDir Path dir)
      throws Exception {
    var over = new CompletableFuture<Void>();
    var stuck = new CompletableFuture<Gate>();
    try (var origin = new OneOrigin(dir, TABLE);
        var one = new Gate();
        var other = new Gate()) {
      for (Gate gate : List.of(one, other)) {
        var carried = new AtomicLong();
        gate.pace(count -> {
          if (carried.addAndGet(count) > BYTES / 2 && stuck.complete(gate)) {
            over.join();
          }
        });
      }

      assertThat(write(origin, one, other, Duration.ofSeconds(7))).isEqualTo(new Saved(1, 1));
      assertThat(stuck).isDone();
    } finally {
      over.complete(null);
    }
  }

  @Test
  void aFollowerSendsItOnceAlthoughThatTakesLongerThanItWaitsForAnAnswer(@TempDir Path dir)
      throws Exception {
    var carried = new AtomicLong();
    try (var primary = new OneOrigin(dir, TABLE);
        var standby = new OneOrigin(dir.resolve("standby"));
        var link = new Gate()) {
      assertThat(standby.run("follow", "--from", primary.url(), "--until-end").code()).isZero();
      primary.write(
          """
          {"writer": "w", "seq": 1, "changes": [{"op": "put", "key": "k", "tags": {"t": "%s"}}]}\
          """
              .formatted("v".repeat(BYTES)));
      link.pace(count -> {
        carried.addAndGet(count);
        LockSupport.parkNanos(3500L * count); // The copy takes 14 s.
      });
      link.open();

      Outcome follow =
          Outcome.at(link.before(standby.url()), "follow", "--from", primary.url(), "--until-end");
      assertThat(follow.code()).as(follow.err()).isZero();
      assertThat(standby.head()).isOne();
      assertThat(carried).hasValueLessThan(BYTES * 3L / 2);
      assertThat(follow.err()).doesNotContain("retrying");
    }
  }

  private static Saved write(OneOrigin origin, Gate one, Gate other, Duration timeout)
      throws Exception {
    one.open();
    other.open();
    try (var origins =
        new Origins(List.of(one.before(origin.url()), other.before(origin.url())), null)) {
      var pipeline =
          new Pipeline(WriteSender.loyal(origins, WriteSender.DEFAULT_LOADING), BYTES, timeout);
      try {
        return pipeline
            .submit(List.of(Change.put("k", Map.of("t", "v".repeat(BYTES)))), BYTES)
            .get(1, TimeUnit.MINUTES);
      } finally {
        pipeline.close();
      }
    }
  }
}
