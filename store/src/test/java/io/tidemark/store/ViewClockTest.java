package io.tidemark.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.io.Clock;
import io.tidemark.simkit.Seed;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ViewClockTest {
  private static final class TickingClock implements Clock {
    long millis;
    int readings;

    @Override
    public long nanos() {
      readings++;
      return millis * 1_000_000;
    }

    @Override
    public long tick() {
      return millis / 10;
    }

    @Override
    public long wallMillis() {
      return 0;
    }
  }

  @Test
  void itsSecondIsExactThoughItSeldomReadsTheClock() {
    var random = new SplittableRandom(Seed.fresh());
    var clock = new TickingClock();
    var views = new ViewClock(clock);
    long lead = 1_799_000_000_000L;
    for (; clock.millis < 100_000; clock.millis++) {
      lead += random.nextInt(500) == 0 ? random.nextInt(3000) : 0;
      assertThat(views.seconds(lead)).isEqualTo((clock.millis + lead) / 1000);
    }
    assertThat(clock.readings).isLessThan(25_000);
  }
}
