package io.tidemark.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.io.Clock;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MissedTimeTest {
  private static final long NOW = Duration.ofMinutes(5).toNanos();

  private static final class PausedClock implements Clock {
    long missedMillis;

    @Override
    public long nanos() {
      return NOW;
    }

    @Override
    public long wallMillis() {
      return 0;
    }

    @Override
    public long missedMillis() {
      return missedMillis;
    }
  }

  @Test
  void aPauseThatOnlyTheHardwareClockShowsAgesEveryView(@TempDir Path dir) throws IOException {
    var clock = new PausedClock();
    var settings = new TableSettings(256 << 20, Duration.ofSeconds(10));
    try (Table table = SharedTables.open(dir.resolve("table"), -1, settings, clock, _ -> {});
        var attached = new AttachedTable(dir.resolve("table"), new PausedClock())) {
      Timeline.refreshBySnapshot(table);
      table.freshAsOf(NOW);
      clock.missedMillis = 60_000;
      table.work(1);

      long latest = NOW - Duration.ofMinutes(1).toNanos();
      assertThat(table.newView().open().surelyFreshAsOfNanos()).isLessThan(latest);
      assertThat(attached.open(null).surelyFreshAsOfNanos()).isLessThan(latest);
    }
  }
}
