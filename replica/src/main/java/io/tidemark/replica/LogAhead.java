package io.tidemark.replica;

import io.tidemark.core.Catalog;
import io.tidemark.stream.Feed;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Brings the log that a step must replay to the disk, while the host still has its rows. What the
 * disk has no room for is left to the stage, or such a host could never take the step.
 */
final class LogAhead {
  private static final Duration RETRY = Duration.ofSeconds(1);

  private final ReplicaParts parts;
  private final long through;
  private long reached;
  private CompletableFuture<Void> reading = CompletableFuture.completedFuture(null);

  /** The log past the table's present position comes with the stream. */
  LogAhead(ReplicaParts parts, Step step) {
    this.parts = parts;
    reached = step.transfer().position();
    through =
        step.links().stream()
            .mapToLong(Catalog.Transfer::position)
            .reduce(parts.table().position(), Math::max);
    long allowedBytes =
        Math.max(2 * parts.settings().checkpointAfterBytes(), parts.table().memoryBytes() / 2);
    if (parts.served().logBytes(reached, through) > allowedBytes) {
      reached = through;
    }
  }

  /** Fetches more until it is. Has the replica woken when the answer may have changed. */
  boolean isDone() {
    Feed feed = parts.feed();
    reached = feed.heldThrough(reached);
    if (reached >= Math.min(through, feed.head()) || !feed.logIsBeingWritten()) {
      return true;
    }
    if (reading.isDone()) {
      // The feed writes what it fetches to the disk.
      reading =
          feed.read(reached)
              .thenAccept(batches -> reached = batches.getLast().through())
              .exceptionallyCompose(_ -> parts.env().after(RETRY));
      reading.thenRun(parts.wake());
    }
    return false;
  }
}
