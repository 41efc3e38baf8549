package io.tidemark.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HardwareClockTest {
  @Test
  void onlyAStepForwardCountsAsAPause(@TempDir Path dir) throws IOException {
    Path file = dir.resolve("since_epoch");
    var millis = new AtomicLong();
    var clock = new HardwareClock(file, () -> millis.get() * 1_000_000);
    clock.read();
    for (long lead : new long[] {1000, 900, 960}) {
      assertThat(clock.missedMillis()).isZero();
      for (int i = 0; i < 20; i++) {
        Files.writeString(file, (millis.addAndGet(730) / 1000 + lead) + "\n");
        clock.read();
      }
    }
    assertThat(clock.missedMillis()).isBetween(59_000L, 61_000L);
  }
}
