package io.tidemark.client.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class OutboxTest {
  private long now;
  private final Outbox paced = new Outbox(1 << 20, 0, () -> now, () -> now);

  private void put() throws InterruptedException {
    paced.put(new Pending(List.of(), 100, Long.MAX_VALUE, new Answer<>(new UnheardFailures())));
  }

  @Test
  void writesThatComeTogetherAfterAQuietSpellLeaveAtOnce() throws InterruptedException {
    for (int i = 0; i < 4; i++) {
      put();
      assertThat(paced.nanosUntilDue()).isZero();
      paced.take();
    }
  }

  @Test
  void aCallerThatAwaitsEachAnswerNeverWaits() throws InterruptedException {
    for (int i = 0; i < 100; i++) {
      put();
      assertThat(paced.nanosUntilDue()).isZero();
      paced.release(paced.take());
    }
  }

  @Test
  void aStreamIsPacedEvenIfAnswersAreQuick() throws InterruptedException {
    int requests = 0;
    for (; now < 200 * Outbox.GAP.toNanos(); now += 700_000) {
      put();
      put();
      if (paced.nanosUntilDue() <= 0) {
        paced.release(paced.take());
        requests++;
      }
    }
    assertThat(requests).isBetween(100, 101 + Outbox.BURST);
  }

  @Test
  void forAHostThatAsksForEveryMillisecondAStreamLeavesWithEachAnswer()
      throws InterruptedException {
    paced.suit(1);
    for (; now < 200 * Outbox.GAP.toNanos(); now += 700_000) {
      put();
      put();
      assertThat(paced.nanosUntilDue()).isZero();
      paced.release(paced.take());
    }
  }

  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void withNoAnswersSmallRequestsStillLeaveAndSpanAnElection() throws InterruptedException {
    var outbox = new Outbox(1 << 20, 0, System::nanoTime, System::nanoTime);
    long start = System.nanoTime();
    for (int request = 0; request < 8; request++) {
      outbox.put(new Pending(List.of(), 100, Long.MAX_VALUE, new Answer<>(new UnheardFailures())));
      assertThat(outbox.awaitWork()).isTrue();
      assertThat(outbox.take().writes).hasSize(1);
    }
    assertThat(Duration.ofNanos(System.nanoTime() - start)).isGreaterThan(Duration.ofMillis(150));
  }
}
