package io.tidemark.core.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class BatchPacerTest {
  private static final long MS = 1_000_000;

  private final BatchPacer pacer = new BatchPacer(Duration.ofMillis(5), 6, 0);

  @Test
  void twentyWritesASecondAtRandomNeverWait() {
    var random = new SplittableRandom(1);
    for (long now = 0; now < 60_000 * MS; now += (long) (random.nextExponential() * 50 * MS)) {
      pacer.onWrite(now);
      assertThat(pacer.waitNanos(now)).isZero();
      pacer.onSent(now);
    }
  }

  @Test
  void aStreamLeavesEveryTwoGapsThoughTimersAreLate() {
    int batches = 0;
    for (long now = 0; now < 1000 * MS; now += 700_000) {
      pacer.onWrite(now);
      if (pacer.waitNanos(now) == 0) {
        pacer.onSent(now);
        batches++;
      }
    }
    assertThat(batches).isBetween(100, 107);
  }

  @Test
  void callersThatAwaitEachAnswerSeldomWaitForTwoGaps() {
    int batches = 0;
    for (long now = 0; now < 1000 * MS; now += 2 * MS) {
      for (int caller = 0; caller < 50; caller++) {
        pacer.onWrite(now);
      }
      now += pacer.waitNanos(now);
      pacer.onSent(now);
      batches++;
    }
    assertThat(batches).isBetween(185, 206);
  }

  @Test
  void batchesThatLeaveOutOfTurnRunUpNoDebt() {
    for (int i = 0; i < 1000; i++) {
      pacer.onSent(0);
    }
    assertThat(pacer.waitNanos(0)).isEqualTo(5 * MS);
  }
}
