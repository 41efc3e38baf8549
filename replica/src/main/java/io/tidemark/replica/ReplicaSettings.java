package io.tidemark.replica;

import java.time.Duration;

/**
 * What can be tuned in a {@link Replica}.
 *
 * @param behindAfter the staleness past which the state is {@code behind}
 * @param readyWithoutSourceAfter how long a loaded table waits for a fresh source before it serves
 * @param stagingCores the most cores that background work may use while reads are served, if the
 *     host can spare them
 * @param scrubBytesPerSecond how fast memory is checked for rot
 * @param checkpointAfterBytes the least log, on average, that makes a new checkpoint worthwhile
 * @param reloadSavesBytes the least that a snapshot must save to be loaded in place of the log
 * @param drainNotice how long reads go on after readiness is withdrawn, before the rows are dropped
 * @param passFromChanges the least log that a stage replays shard by shard, on workers
 */
public record ReplicaSettings(
    Duration behindAfter,
    Duration readyWithoutSourceAfter,
    double stagingCores,
    long scrubBytesPerSecond,
    long checkpointAfterBytes,
    long reloadSavesBytes,
    Duration drainNotice,
    long passFromChanges) {
  public ReplicaSettings {
    if (!behindAfter.isPositive() || !(stagingCores > 0)) {
      throw new IllegalArgumentException(
          "the staleness limit and the staging budget must be positive");
    }
    if (drainNotice.isNegative() || drainNotice.compareTo(Duration.ofMinutes(5)) > 0) {
      throw new IllegalArgumentException("the drain notice must be from 0 to 5 minutes");
    }
  }

  public ReplicaSettings withBehindAfter(Duration staleness) {
    return new ReplicaSettings(
        staleness,
        readyWithoutSourceAfter,
        stagingCores,
        scrubBytesPerSecond,
        checkpointAfterBytes,
        reloadSavesBytes,
        drainNotice,
        passFromChanges);
  }

  public ReplicaSettings withStagingCores(double cores) {
    return new ReplicaSettings(
        behindAfter,
        readyWithoutSourceAfter,
        cores,
        scrubBytesPerSecond,
        checkpointAfterBytes,
        reloadSavesBytes,
        drainNotice,
        passFromChanges);
  }

  public ReplicaSettings withScrubBytesPerSecond(long bytes) {
    if (bytes < 1 << 10 || bytes > 64 << 20) {
      throw new IllegalArgumentException("the scrub must read from 1 KiB to 64 MiB a second");
    }
    return new ReplicaSettings(
        behindAfter,
        readyWithoutSourceAfter,
        stagingCores,
        bytes,
        checkpointAfterBytes,
        reloadSavesBytes,
        drainNotice,
        passFromChanges);
  }

  public ReplicaSettings withDrainNotice(Duration notice) {
    return new ReplicaSettings(
        behindAfter,
        readyWithoutSourceAfter,
        stagingCores,
        scrubBytesPerSecond,
        checkpointAfterBytes,
        reloadSavesBytes,
        notice,
        passFromChanges);
  }

  ReplicaSettings withPassFromChanges(long changes) {
    return new ReplicaSettings(
        behindAfter,
        readyWithoutSourceAfter,
        stagingCores,
        scrubBytesPerSecond,
        checkpointAfterBytes,
        reloadSavesBytes,
        drainNotice,
        changes);
  }

  public static ReplicaSettings defaults() {
    double cores = Math.clamp(Runtime.getRuntime().availableProcessors() / 2.0, 0.8, 4);
    return new ReplicaSettings(
        Duration.ofSeconds(5),
        Duration.ofSeconds(30),
        cores,
        4L << 20,
        32L << 20,
        256L << 20,
        Duration.ofSeconds(10),
        1000);
  }
}
