package io.tidemark.origin.control;

import java.time.Duration;
import java.util.Collections;
import java.util.List;

/**
 * The pace at which an erased row leaves the disks. It must be gone within the log's retention and
 * a day, and these are the shares of that day. A short retention shortens them.
 */
public record ErasureTimes(Duration retention) {
  /** How long a version's snapshot may lack an erasure before a fresh one is cut. */
  public Duration snapshot() {
    return atMost(Duration.ofHours(12));
  }

  /** The longest that erasures wait for the list, and the time between renewals of a journal. */
  public Duration chore() {
    return atMost(Duration.ofHours(1));
  }

  /** By when the log must drop an erasure. The rest is for the last segments and checkpoints. */
  public Duration dropped() {
    return retention.plusHours(20);
  }

  /** By when it must have left every running node. */
  public Duration promised() {
    return retention.plusDays(1);
  }

  private Duration atMost(Duration most) {
    return Collections.min(List.of(most, retention.dividedBy(2)));
  }
}
