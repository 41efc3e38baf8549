package io.tidemark.experiments.ratis.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SuspicionTest {
  private final Suspicion suspicion = new Suspicion();

  @Test
  void aPunctualLeaderIsMissedAfterTheLeastPatience() {
    hearFor(20_000);
    assertThat(silenceUntilOverdue()).isEqualTo(Suspicion.MIN_PATIENCE);
  }

  @Test
  void aFollowerDoesNotBlameTheLeaderForItsOwnPause() {
    hearFor(20_000);
    assertThat(suspicion.overdue(60_000)).isNegative();
    assertThat(suspicion.overdue(60_010)).isNegative();
  }

  @Test
  void eachStallBuysTheNextMoreTimeUntilThingsAreCalmAgain() {
    hearFor(20_000);
    long before = silenceUntilOverdue();
    for (int stall = 0; stall < 4; stall++) {
      hearFor(200);
      long now = silenceUntilOverdue();
      assertThat(now).isGreaterThan(before * 5 / 4);
      before = now;
    }
    hearFor(20_000);
    assertThat(silenceUntilOverdue()).isEqualTo(Suspicion.MIN_PATIENCE);
  }

  private void hearFor(long millis) {
    for (long at = 0; at < millis; at += Suspicion.LOOK_EVERY) {
      assertThat(suspicion.overdue(at % 40)).isNegative();
    }
  }

  private long silenceUntilOverdue() {
    long silence = 0;
    while (suspicion.overdue(silence) < 0) {
      silence += Suspicion.LOOK_EVERY;
    }
    return silence;
  }
}
