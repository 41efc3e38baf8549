package io.tidemark.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Change;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.Write;
import io.tidemark.core.io.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ExpiryWeekTest {
  private static final long START = 1_800_000_000;
  private static final int STEPS_A_DAY = 24 * 60 / 5;

  /** Users come and never return, so only sweeps can free their rows. */
  @Test
  void memoryIsFlatOverAWeek() {
    var clock =
        new Clock() {
          @Override
          public long nanos() {
            return 0;
          }

          @Override
          public long wallMillis() {
            return 0;
          }
        };
    var random = new SplittableRandom(1);
    var daily = new ArrayList<Long>();
    try (var table = new Table(TableSettings.defaults(), clock)) {
      Stage stage = table.stage(1, 0);
      stage.replace(new RowChunk(0, Shards.COUNT, new byte[0]));
      stage.switchOver();
      for (int step = 1; step <= 7 * STEPS_A_DAY; step++) {
        var changes = new ArrayList<Change>();
        for (int i = 0; i < 300; i++) {
          String user = "user-" + (200L * step + random.nextInt(2000));
          changes.add(
              Change.setTags(user, Map.of("segment-" + random.nextInt(500), "x".repeat(100)))
                  .withTtl(Duration.ofHours(20)));
          changes.add(
              Change.increment(user, "cap:" + (step / 10 + random.nextInt(20)), 1)
                  .withTtl(Duration.ofHours(6)));
        }
        changes.add(Change.sweepShards(step % 8 * 512, step % 8 * 512 + 512));
        table.apply(
            Write.of(changes).at(START + 300L * step).changes(), table.position() + changes.size());
        while (table.work(100_000)) {}
        if (step % STEPS_A_DAY == 0) {
          daily.add(table.memoryBytes());
        }
      }
      System.out.println("bytes at each day's end: " + daily);
      assertThat(table.rows()).isBetween(30_000L, 50_000L);
      assertThat(daily.subList(2, 7)).allMatch(bytes -> bytes < 1.15 * daily.get(1));
    }
  }
}
