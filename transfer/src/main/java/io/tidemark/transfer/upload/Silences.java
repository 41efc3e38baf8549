package io.tidemark.transfer.upload;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * The pauses between an origin's events, which tell how it ended. One that is killed closes its
 * connection at once, and a lost machine never does. One that fails from within, as of a build that
 * fills its heap, hangs for a time that it has stated, and then closes it. For one thread.
 */
final class Silences {
  enum Ending {
    /** It was killed or lost, or had taken no rows. */
    FROM_OUTSIDE,
    FROM_WITHIN,
    UNKNOWN
  }

  /** Allows for events that were still on their way. */
  private static final double MARGIN = 0.8;

  /** A command that was busy meanwhile reads so many events between the silence and the end. */
  private static final int LATE_EVENTS = 8;

  private final Duration patience;
  private final LongSupplier nanos;
  private boolean begun;
  private long statedNanos;
  private long heardNanos;
  private long sinceHung;

  /** After {@code patience}, the command itself ends the connection. */
  Silences(Duration patience, LongSupplier nanos) {
    this.patience = patience;
    this.nanos = nanos;
  }

  /** The origin has begun to work, and would hang for this long; zero if it does not say. */
  void begin(Duration stated) {
    begun = true;
    sinceHung = LATE_EVENTS;
    statedNanos = stated.toNanos();
    heardNanos = nanos.getAsLong();
  }

  /** An event has come, or the connection has ended. */
  void end() {
    long now = nanos.getAsLong();
    long silence = now - heardNanos;
    boolean hung = silence >= MARGIN * statedNanos && silence < patience.minusSeconds(1).toNanos();
    sinceHung = hung ? 0 : sinceHung + 1;
    heardNanos = now;
  }

  Ending ending() {
    if (begun && statedNanos == 0) {
      return Ending.UNKNOWN;
    }
    return begun && sinceHung < LATE_EVENTS ? Ending.FROM_WITHIN : Ending.FROM_OUTSIDE;
  }
}
