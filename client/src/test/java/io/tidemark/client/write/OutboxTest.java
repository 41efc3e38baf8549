package io.tidemark.client.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class OutboxTest {
  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void withNoAnswersSmallRequestsStillLeaveAndSpanAnElection() throws InterruptedException {
    var outbox = new Outbox(1 << 20, 0, System::nanoTime);
    long start = System.nanoTime();
    for (int request = 0; request < 8; request++) {
      outbox.put(new Pending(List.of(), 100, Long.MAX_VALUE, new Answer<>(new UnheardFailures())));
      assertThat(outbox.awaitWork()).isTrue();
      assertThat(outbox.take().writes).hasSize(1);
    }
    assertThat(Duration.ofNanos(System.nanoTime() - start)).isGreaterThan(Duration.ofMillis(150));
  }
}
