package io.tidemark.consensus.raft;

import io.tidemark.core.HeapShare;

/**
 * The bounds, which tests make small. Each lets one larger entry pass. Except on disk, an entry
 * counts for {@link #ENTRY_OVERHEAD_BYTES} more than its bytes.
 *
 * @param messageBytes the most that one message carries
 * @param windowBytes the most that is sent to a follower ahead of its answers
 * @param segmentBytes the size of a journal's file, and the most that one sync covers
 * @param snapshotBytes how much is applied between snapshots
 * @param backlogBytes the most that a leader holds uncommitted, and that any member holds committed
 *     but in no snapshot
 */
public record Sizes(
    int messageBytes, int windowBytes, int segmentBytes, long snapshotBytes, long backlogBytes) {
  /** What an entry costs beyond its bytes, in memory and in the time to replay it. */
  public static final int ENTRY_OVERHEAD_BYTES = 1024;

  public Sizes {
    if (backlogBytes < 2 * snapshotBytes) {
      throw new IllegalArgumentException("the backlog must hold what two snapshots cover");
    }
  }

  /** The backlog is held in memory, so a member that can take no snapshot must stop in time. */
  public Sizes fittedToHeap(long heapBytes) {
    long backlog = Math.min(backlogBytes, HeapShare.RAFT_BACKLOG.of(heapBytes));
    return new Sizes(
        messageBytes, windowBytes, segmentBytes, Math.min(snapshotBytes, backlog / 4), backlog);
  }

  static Sizes around(long snapshotBytes) {
    return new Sizes(
        256 << 10,
        8 << 20,
        Math.clamp(snapshotBytes / 8, 4 << 10, 8 << 20),
        snapshotBytes,
        4 * Math.max(snapshotBytes, Settings.SNAPSHOT_BYTES));
  }
}
