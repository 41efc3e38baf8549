package io.tidemark.replica;

import io.tidemark.core.io.Disk;

/**
 * Watches the free space while a large table is being written to a host's disk, so that what the
 * host can do without goes before the disk is full.
 */
final class DiskRoom {
  /** Deleting takes some seconds, in which no more than this part of a table is written. */
  private static final int LOW_SHARE = 8;

  /** A disk that had less than this part free all along has been filled by others. */
  private static final int OWN_DOING_SHARE = 64;

  private final ReplicaParts parts;
  private final Disk disk;
  private boolean measuring;
  private long freeBytes = Long.MAX_VALUE;
  private long mostFreeBytes;

  DiskRoom(ReplicaParts parts, Disk disk) {
    this.parts = parts;
    this.disk = disk;
  }

  /** Is asked a few times a second. It goes by the measurement that the call before began. */
  boolean runsShort(boolean writing) {
    long tableBytes =
        parts.served().costs().storedBytes(parts.table().rowBytes(), parts.table().memoryBytes());
    if (!writing || tableBytes < parts.settings().reloadSavesBytes()) {
      freeBytes = Long.MAX_VALUE;
      mostFreeBytes = 0;
      return false;
    }
    measure();
    return freeBytes < tableBytes / LOW_SHARE && mostFreeBytes > tableBytes / OWN_DOING_SHARE;
  }

  private void measure() {
    if (!measuring) {
      measuring = true;
      parts
          .env()
          .offload(disk::freeBytes)
          .whenComplete((bytes, error) -> {
            measuring = false;
            freeBytes = error == null ? bytes : Long.MAX_VALUE;
            mostFreeBytes = Math.max(mostFreeBytes, error == null ? bytes : 0);
          });
    }
  }
}
