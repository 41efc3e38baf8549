package io.tidemark.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.PeerClock;
import io.tidemark.core.Tick;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LogTimeTest {
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final long MS = 1_000_000;

  @ParameterizedTest(name = "{0} ms up, {1} ms down, wall clock {2} ms ahead: {3} ms late")
  @CsvSource({
    "0, 2000, 0, 500",
    "0, 2000, 400, 100",
    "0, 2000, 3600000, 2000",
    "0, 2000, -3600000, 2000",
    "2000, 0, 400, 0",
    "2000, 0, 3600000, 0",
    "10, 10, 600, 10"
  })
  void theWallClockCountsOnlyWhereTheTicksLeaveDoubt(long up, long down, long ahead, long late) {
    var parent = new PeerClock();
    long now = up + down;
    parent.sample(0, up * MS);
    parent.heard(up * MS, now * MS);
    Tick tick = parent.convert(new Tick(0, 0, up * MS).withTime(START_MILLIS + up));

    long told = new LogTime().millis(tick, START_MILLIS + now + ahead, now * MS);
    assertThat(START_MILLIS + now - told).isBetween(late, late + 2);
  }
}
