package io.tidemark.core.io;

/** A node's clocks. Safe on any thread. */
public interface Clock {
  /** Monotonic time that keeps counting while the machine is suspended. Never negative. */
  long nanos();

  /** Wall time, which may be wrong by any amount and may jump. Never used for staleness. */
  long wallMillis();
}
