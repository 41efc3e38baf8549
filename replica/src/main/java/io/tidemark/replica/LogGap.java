package io.tidemark.replica;

import io.tidemark.core.Health;
import java.time.Duration;

/**
 * Notices log that was applied since the checkpoint but never reached the disk, as when that was
 * full for a while. A restart with no source would stop there.
 */
final class LogGap {
  /** The log is written behind the table, but not by this much. */
  private static final long WRITTEN_NANOS = Duration.ofSeconds(10).toNanos();

  private final ReplicaParts parts;
  private long sampledAtNanos;
  private long sampled;
  private long due;
  private boolean exists;

  LogGap(ReplicaParts parts) {
    this.parts = parts;
    this.sampledAtNanos = parts.env().clock().nanos();
  }

  void review(long checkpointAt) {
    long now = parts.env().clock().nanos();
    if (checkpointAt == Health.NONE
        || parts.served().foreign()
        || !parts.feed().logIsBeingWritten()) {
      sampled = 0;
      due = 0;
    } else if (now - sampledAtNanos >= WRITTEN_NANOS) {
      sampledAtNanos = now;
      due = sampled;
      sampled = parts.table().position();
    }
    exists = due > 0 && parts.feed().heldThrough(checkpointAt) < due;
  }

  boolean exists() {
    return exists;
  }

  String problem() {
    return exists
        ? "its disk lacks some of the log since its checkpoint, until it has written another"
        : "";
  }
}
