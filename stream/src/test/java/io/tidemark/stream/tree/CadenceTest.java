package io.tidemark.stream.tree;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Batch;
import io.tidemark.core.io.Clock;
import io.tidemark.stream.Fuzz;
import io.tidemark.stream.log.Window;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CadenceTest implements Clock {
  private static final long MILLI = 1_000_000;
  private static final long INTERVAL = 20 * MILLI;

  private final Window window = new Window(this, 1 << 20);
  private final Cadence cadence = new Cadence(this, window);
  private long now;

  @Test
  void changesThatWereHeldUpDoNotWaitAWholeIntervalAsWell() {
    for (int i = 0; i < 100; i++) {
      assertThat(frame(3)).isEqualTo(INTERVAL);
    }
    assertThat(frame(3 + 12)).isEqualTo(INTERVAL - 12 * MILLI);
    assertThat(frame(3)).isBetween(INTERVAL + MILLI, INTERVAL + 5 * MILLI);
  }

  @Test
  void anIdleLogIsNotTakenForALateOne() {
    frame(3);
    now += 1000 * INTERVAL;
    assertThat(cadence.applyAsLong(INTERVAL)).isEqualTo(INTERVAL);
  }

  @ParameterizedTest(name = "the age moves by {0} ms a frame")
  @ValueSource(longs = {-3_600_000, -2, 0, 2, 3_600_000})
  void theMeanRateHoldsWhateverTheLeadersClockDoes(long driftMillis) {
    RandomGenerator random = Fuzz.random();
    for (int frames = 1; frames <= 2000; frames++) {
      assertThat(frame(frames * driftMillis + random.nextInt(60)))
          .isBetween(2 * MILLI, INTERVAL + 5 * MILLI);
      assertThat(now).isBetween((frames - 2) * INTERVAL, (frames + 2) * INTERVAL);
    }
  }

  /** Sends a frame whose newest batch is this old, and waits until the next may go. */
  private long frame(long ageMillis) {
    window.append(new Batch(window.head(), 1, 0, 0, wallMillis() - ageMillis, new byte[1]));
    long gap = cadence.applyAsLong(INTERVAL);
    now += gap;
    return gap;
  }

  @Override
  public long nanos() {
    return now;
  }

  @Override
  public long wallMillis() {
    return 1_800_000_000_000L + now / MILLI;
  }
}
