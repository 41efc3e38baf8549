package io.tidemark.client;

import io.tidemark.core.io.Clock;
import java.time.Duration;

/**
 * Tells a passing lack of heap from a version that its review can never fit in. Safe on any thread.
 */
final class HeapShortage {
  private static final long LASTING_NANOS = Duration.ofMinutes(1).toNanos();

  /** Staging a large table again takes longer than that, so time alone would allow two tries. */
  private static final int LASTING_TRIES = 3;

  private final Clock clock;
  private long version;
  private int tries;
  private long sinceNanos;

  HeapShortage(Clock clock) {
    this.clock = clock;
  }

  /** Notes that a review ran out of heap, and tells whether it has kept doing so. */
  synchronized boolean lastsAfterFailing(long reviewed) {
    if (tries == 0 || reviewed != version) {
      version = reviewed;
      tries = 0;
      sinceNanos = clock.nanos();
    }
    return ++tries >= LASTING_TRIES && clock.nanos() - sinceNanos >= LASTING_NANOS;
  }

  /** A review has had heap enough to answer. */
  synchronized void end() {
    tries = 0;
  }
}
