package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.io.Clock;
import io.tidemark.replica.NoVerdictException;
import io.tidemark.store.Stage;
import io.tidemark.store.Table;
import io.tidemark.store.TableSettings;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Tells a review's own verdict from one that it never came to. */
class ReviewThreadsTest implements Clock {
  private final AtomicLong now = new AtomicLong();
  private final Table table = new Table(TableSettings.defaults(), this);

  @Override
  public long nanos() {
    return now.get();
  }

  @Override
  public long wallMillis() {
    return 0;
  }

  @BeforeEach
  void load() {
    Stage stage = table.stage(1, 0);
    stage.replace(new RowChunk(0, Shards.COUNT, new byte[0]));
    stage.switchOver();
  }

  @AfterEach
  void freeMemory() {
    table.close();
  }

  @Test
  void anObjectionIsAVerdict() {
    try (var reviews = new ReviewThreads(_ -> Optional.of("it is bad"), this)) {
      assertThat(reviews.verdict(table.newView()).join()).contains("it is bad");
    }
  }

  @Test
  void overrunningIsNone() {
    var resumed = new CompletableFuture<Optional<String>>();
    try (var reviews = new ReviewThreads(_ -> resumed.join(), this, Duration.ofMillis(200))) {
      assertThatThrownBy(reviews.verdict(table.newView())::join)
          .hasCauseInstanceOf(NoVerdictException.class);
    } finally {
      resumed.complete(Optional.empty());
    }
  }

  @Test
  void norIsALastingLackOfHeap() {
    Review starved =
        _ -> {
          throw new OutOfMemoryError();
        };
    try (var reviews = new ReviewThreads(starved, this)) {
      for (int tries = 0; tries < 2; tries++) {
        assertThatThrownBy(reviews.verdict(table.newView())::join)
            .hasCauseInstanceOf(IllegalStateException.class);
        now.addAndGet(Duration.ofSeconds(30).toNanos());
      }
      assertThatThrownBy(reviews.verdict(table.newView())::join)
          .hasCauseInstanceOf(NoVerdictException.class);
    }
  }
}
