package io.tidemark.origin.consensus;

import java.time.Duration;

/** A lone origin's wall clock is further past its log than it may believe, and it stops. */
public final class DoubtfulClockException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  DoubtfulClockException(Duration down) {
    super(
        "by this machine's clock the origin was down for %d hours, and tags would expire by that for good. Set the clock, or, if it is right, start once with --max-downtime %dd"
            .formatted(down.toHours(), down.toDays() + 2));
  }
}
