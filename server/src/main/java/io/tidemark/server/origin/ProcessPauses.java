package io.tidemark.server.origin;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Notices that this process has stood still. The requests that it then reads have waited in their
 * sockets, and their senders may have given them up. Safe on any thread.
 */
final class ProcessPauses {
  private static final long PAUSE_NANOS = Duration.ofSeconds(2).toNanos();

  /** How many ticks it takes to read what has waited. */
  private static final int WARY_TICKS = 30;

  static final Duration TICK = Duration.ofMillis(100);

  private final LongSupplier nanos;
  private long tickedNanos;
  private int waryTicks;

  ProcessPauses(LongSupplier nanos) {
    this.nanos = nanos;
    tickedNanos = nanos.getAsLong();
  }

  synchronized void tick() {
    long now = nanos.getAsLong();
    waryTicks = now - tickedNanos > PAUSE_NANOS ? WARY_TICKS : Math.max(0, waryTicks - 1);
    tickedNanos = now;
  }

  synchronized boolean hasJustWoken() {
    return waryTicks > 0 || nanos.getAsLong() - tickedNanos > PAUSE_NANOS;
  }
}
