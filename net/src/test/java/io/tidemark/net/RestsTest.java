package io.tidemark.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class RestsTest {
  private static final Duration MILLISECOND = Duration.ofMillis(1);

  private final List<Duration> slept = new ArrayList<>();
  private long nowNanos;
  private long excessNanos = Duration.ofHours(-1).toNanos();
  private Duration waitOnWaking = Duration.ZERO;
  private final Rests rests = new Rests(() -> nowNanos, () -> excessNanos, this::sleep);

  @Test
  void aThreadThatGetsHalfOfACoreNeverRests() {
    for (int i = 0; i < 1000; i++) {
      task(MILLISECOND, Duration.ZERO);
      task(MILLISECOND, MILLISECOND.multipliedBy(2));
    }

    assertThat(slept).isEmpty();
  }

  @Test
  void waitingLongerThanItRunsBuysOneRestInProportion() {
    task(MILLISECOND, MILLISECOND.multipliedBy(3));
    task(MILLISECOND, MILLISECOND);

    assertThat(slept).containsExactly(MILLISECOND.multipliedBy(2 * Rests.PER_WAIT));
  }

  @Test
  void aLongQuietSpellExcusesOnlyAMomentOfWaiting() {
    task(Duration.ofHours(1), Duration.ZERO);
    task(Duration.ZERO, Rests.CREDIT);
    assertThat(slept).isEmpty();

    task(Duration.ZERO, MILLISECOND);
    assertThat(slept).containsExactly(MILLISECOND.multipliedBy(Rests.PER_WAIT));
  }

  @Test
  void oneVeryLongWaitIsNotPaidForAfterwards() {
    task(MILLISECOND, Duration.ofMinutes(1));
    task(MILLISECOND, Duration.ZERO);

    assertThat(slept).containsExactly(Rests.LONGEST);
  }

  @Test
  void wakingLateFromARestDoesNotEarnAnother() {
    waitOnWaking = Duration.ofMillis(5);
    task(Duration.ZERO, MILLISECOND);
    task(MILLISECOND, Duration.ZERO);

    assertThat(slept).hasSize(1);
  }

  @Test
  void tinyTasksRunOnAfterARest() {
    task(Duration.ZERO, MILLISECOND);
    task(Duration.ZERO, Duration.ofNanos(300_000));
    assertThat(slept).hasSize(1);

    task(Duration.ZERO, Duration.ofNanos(300_000));
    assertThat(slept).hasSize(2);
  }

  @Test
  void theKernelShowsAThreadAmongTooManyThatItWaitsMoreThanItRuns() throws IOException {
    var stop = new AtomicBoolean();
    try (var waits = new CoreWaits();
        var rivals = Executors.newCachedThreadPool()) {
      long end = System.nanoTime() + Duration.ofSeconds(20).toNanos();
      long before = waits.excessNanos();
      for (int i = 0; i < 4 * Runtime.getRuntime().availableProcessors(); i++) {
        rivals.execute(() -> {
          while (!stop.get()) {
            Thread.onSpinWait();
          }
        });
      }
      long grown = 0;
      try {
        while (grown < Rests.CREDIT.toNanos() && System.nanoTime() < end) {
          grown = waits.excessNanos() - before;
        }
      } finally {
        stop.set(true);
      }

      assertThat(grown).isGreaterThanOrEqualTo(Rests.CREDIT.toNanos());
    }
  }

  private void task(Duration running, Duration waiting) {
    pass(running, waiting);
    rests.take();
  }

  private void sleep(long nanos) {
    slept.add(Duration.ofNanos(nanos));
    nowNanos += nanos;
    pass(Duration.ZERO, waitOnWaking);
  }

  private void pass(Duration running, Duration waiting) {
    nowNanos += running.plus(waiting).toNanos();
    excessNanos += waiting.minus(running).toNanos();
  }
}
