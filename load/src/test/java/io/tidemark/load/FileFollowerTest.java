package io.tidemark.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class FileFollowerTest {
  @Test
  void aWantedProofEndsAnIdleFollowersRestAtOnce() throws Exception {
    var given = CompletableFuture.completedFuture(true);
    var polls = new AtomicInteger();
    FileFollower.rest(
        Duration.ofMillis(1), given, CompletableFuture::new, () -> polls.incrementAndGet() > 0);
    assertThat(polls).hasValue(0);

    FileFollower.rest(Duration.ofMillis(1), given, () -> given, () -> polls.incrementAndGet() > 0);
    assertThat(polls).hasPositiveValue();
  }
}
