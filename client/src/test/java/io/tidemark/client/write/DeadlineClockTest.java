package io.tidemark.client.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class DeadlineClockTest {
  private Duration real = Duration.ZERO;
  private final DeadlineClock clock =
      new DeadlineClock(() -> real.toNanos(), Duration.ofSeconds(60));

  private long secondsAfterLoadingFor(int seconds) {
    for (int i = 0; i < seconds; i++) {
      clock.onTableBehind();
      real = real.plusSeconds(1);
    }
    return Duration.ofNanos(clock.nanos()).toSeconds();
  }

  @Test
  void itStandsStillWhileTablesLoadButNotForever() {
    assertThat(secondsAfterLoadingFor(50)).isZero();
    assertThat(secondsAfterLoadingFor(50)).isEqualTo(40);
    clock.onSaved();
    assertThat(secondsAfterLoadingFor(50)).isEqualTo(40);
  }

  @Test
  void itRunsAgainSoonAfterTheOriginsFallSilent() {
    clock.onTableBehind();
    real = real.plusSeconds(10);
    assertThat(secondsAfterLoadingFor(0)).isEqualTo(6);
  }
}
