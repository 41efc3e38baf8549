package io.tidemark.kafka;

import java.time.Duration;

/** Paces something that a loop should do at once, and then no more often than once a period. */
final class Every {
  private final Duration period;
  private long dueNanos = System.nanoTime();

  Every(Duration period) {
    this.period = period;
  }

  boolean now() {
    long nowNanos = System.nanoTime();
    boolean due = nowNanos - dueNanos >= 0;
    if (due) {
      dueNanos = nowNanos + period.toNanos();
    }
    return due;
  }
}
