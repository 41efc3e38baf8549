package io.tidemark.replica;

import io.tidemark.core.io.Disk;

/**
 * Watches the free space while a large table is being written to a host's disk, so that what the
 * host can do without goes before the disk is full.
 */
final class FreeSpaceWatch {
  /** Deleting takes some seconds, in which no more than this part of a table is written. */
  private static final int LOW_SHARE = 8;

  /** A disk that had less than this part free all along has been filled by others. */
  private static final int OWN_DOING_SHARE = 64;

  private final ReplicaParts parts;
  private final Disk disk;
  private boolean measuring;
  private long freeBytes = Long.MAX_VALUE;

  /** What is free, with what the host has written: as last measured, and at its highest. */
  private long roomBytes;

  private long mostRoomBytes;
  private long mostFreeBytes;

  FreeSpaceWatch(ReplicaParts parts, Disk disk) {
    this.parts = parts;
    this.disk = disk;
  }

  /** Forgets what it has seen, as other writing begins. */
  void restart() {
    freeBytes = Long.MAX_VALUE;
    mostFreeBytes = 0;
    mostRoomBytes = 0;
  }

  /**
   * Whether the host's own writing is filling the disk. What others fill, they would fill again. It
   * is asked a few times a second, and goes by the measurement that the call before began.
   */
  boolean runsShort(long writtenBytes) {
    long tableBytes =
        parts.served().costs().storedBytes(parts.table().rowBytes(), parts.table().memoryBytes());
    if (tableBytes < parts.settings().reloadSavesBytes()) {
      return false;
    }
    measure(writtenBytes);
    return freeBytes < tableBytes / LOW_SHARE
        && mostFreeBytes > tableBytes / OWN_DOING_SHARE
        && mostRoomBytes - roomBytes < tableBytes / LOW_SHARE;
  }

  private void measure(long writtenBytes) {
    if (!measuring) {
      measuring = true;
      parts
          .env()
          .offload(disk::freeBytes)
          .whenComplete((bytes, error) -> {
            measuring = false;
            freeBytes = error == null ? bytes : Long.MAX_VALUE;
            if (error == null) {
              roomBytes = bytes + writtenBytes;
              mostRoomBytes = Math.max(mostRoomBytes, roomBytes);
              mostFreeBytes = Math.max(mostFreeBytes, bytes);
            }
          });
    }
  }
}
