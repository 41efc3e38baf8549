package io.tidemark.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class PaceTest {
  private static final long SECOND = 1_000_000_000;

  @Test
  void spendingIsPaidOffAtTheRate() {
    var pace = new Pace(100, Duration.ZERO);
    assertThat(pace.waitNanos(SECOND)).isZero();
    pace.spend(300, SECOND);
    assertThat(pace.waitNanos(2 * SECOND)).isEqualTo(2 * SECOND);
    assertThat(pace.waitNanos(5 * SECOND)).isZero();
  }

  @Test
  void aLongPauseSavesNoMoreThanTheBurst() {
    var pace = new Pace(100, Duration.ofSeconds(2));
    for (long now : new long[] {0, 60 * SECOND}) {
      pace.spend(200, now);
      assertThat(pace.waitNanos(now)).isZero();
      pace.spend(100, now);
      assertThat(pace.waitNanos(now)).isEqualTo(SECOND);
    }
  }
}
