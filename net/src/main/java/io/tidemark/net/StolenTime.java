package io.tidemark.net;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;

/** Follows how much of its cores' time a virtual machine loses to its neighbours. */
final class StolenTime {
  private static final long PERIOD_NANOS = Duration.ofMillis(250).toNanos();

  /** The kernel counts in hundredths of a second, so fewer would give no ratio. */
  private static final int LEAST_TICKS = 20;

  private final Path stat;
  private long nextNanos;
  private long ranTicks;
  private long stolenTicks;
  private double ratio;

  /** {@code stat} is laid out as {@code /proc/stat}. */
  StolenTime(Path stat) {
    this.stat = stat;
  }

  /** See {@link io.tidemark.core.io.Clock#stolenPerRun}. Safe on any thread. */
  synchronized double perRun(long nowNanos) {
    if (nowNanos >= nextNanos) {
      nextNanos = nowNanos + PERIOD_NANOS;
      read();
    }
    return ratio;
  }

  private void read() {
    try (BufferedReader lines = Files.newBufferedReader(stat)) {
      String all = lines.readLine();
      // User, nice, system, idle, waiting for disks, interrupts, soft interrupts, stolen.
      long[] ticks =
          Arrays.stream(String.valueOf(all).split(" +"))
              .skip(1)
              .mapToLong(Long::parseLong)
              .toArray();
      if (ticks.length < 8) {
        return;
      }
      long ran = ticks[0] + ticks[1] + ticks[2] + ticks[5] + ticks[6];
      if (ran - ranTicks >= LEAST_TICKS) {
        ratio = (double) Math.max(0, ticks[7] - stolenTicks) / (double) (ran - ranTicks);
        ranTicks = ran;
        stolenTicks = ticks[7];
      }
    } catch (IOException | NumberFormatException _) {
      ratio = 0;
    }
  }
}
