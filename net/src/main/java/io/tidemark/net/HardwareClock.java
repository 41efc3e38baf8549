package io.tidemark.net;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongSupplier;

/**
 * The machine's real-time clock. A hypervisor usually keeps it going while it pauses the machine,
 * so it shows a pause long before a time daemon steps the wall clock.
 */
final class HardwareClock {
  private static final long READ_EVERY_NANOS = 500_000_000;

  /** It gives whole seconds, and the kernel sets it now and then. */
  private static final long LEAST_STEP_MILLIS = 2000;

  private final Path seconds;
  private final LongSupplier nanos;
  private long nextNanos;
  private long leadMillis = Long.MIN_VALUE;
  private volatile long missedMillis;

  HardwareClock(Path seconds, LongSupplier nanos) {
    this.seconds = seconds;
    this.nanos = nanos;
  }

  synchronized void read() {
    long before = nanos.getAsLong();
    if (before < nextNanos) {
      return;
    }
    nextNanos = before + READ_EVERY_NANOS;
    try {
      long millis = 1000 * Long.parseLong(Files.readString(seconds).strip());
      // Each reading is dated so that a slow one passes for no step.
      long least = millis - nanos.getAsLong() / 1_000_000;
      if (leadMillis != Long.MIN_VALUE && least - leadMillis >= LEAST_STEP_MILLIS) {
        missedMillis = missedMillis() + least - leadMillis;
      }
      leadMillis = millis - before / 1_000_000;
    } catch (IOException | NumberFormatException _) {
      // Many machines have none.
    }
  }

  long missedMillis() {
    return missedMillis;
  }
}
