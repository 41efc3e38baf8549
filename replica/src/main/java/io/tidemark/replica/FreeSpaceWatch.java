package io.tidemark.replica;

import io.tidemark.core.io.Disk;

/**
 * Watches the free space while a table is being written to a host's disk, so that what the host can
 * do without goes: for a large table before the disk is full, and for any once it has been.
 */
final class FreeSpaceWatch {
  /** Deleting takes some seconds, in which no more than this part of a table is written. */
  private static final int LOW_SHARE = 8;

  /** A disk that had less than this part free all along has been filled by others. */
  private static final int OWN_DOING_SHARE = 64;

  /** A write that had room for so many tables has not failed by its own size. */
  private static final int AMPLE_TABLES = 2;

  private final ReplicaParts parts;
  private final Disk disk;
  private boolean measuring;
  private long freeBytes = Long.MAX_VALUE;

  /** What is free, with what the host has written: as last measured, and at its highest. */
  private long roomBytes;

  private long mostRoomBytes;
  private long mostFreeBytes;

  // Since the last write that succeeded.
  private int failures;
  private boolean beganWithLittle;

  FreeSpaceWatch(ReplicaParts parts, Disk disk) {
    this.parts = parts;
    this.disk = disk;
  }

  /** Forgets what it has seen, as other writing begins. */
  void restart() {
    freeBytes = Long.MAX_VALUE;
    mostFreeBytes = 0;
    mostRoomBytes = 0;
    long tableBytes = tableBytes();
    var _ =
        parts
            .env()
            .offload(disk::freeBytes)
            .thenAccept(free ->
                beganWithLittle |=
                    free > tableBytes / OWN_DOING_SHARE && free < tableBytes * AMPLE_TABLES);
  }

  /** The last write has failed. */
  void failed() {
    failures++;
  }

  void succeeded() {
    failures = 0;
    beganWithLittle = false;
  }

  /** Whether a write has failed as it filled the disk by itself. */
  boolean isCrowded() {
    return beganWithLittle && failures > 0;
  }

  /** Whether the room that was made after the first such failure was too little. */
  boolean staysCrowded() {
    return beganWithLittle && failures > 1;
  }

  private long tableBytes() {
    return parts
        .served()
        .costs()
        .storedBytes(parts.table().rowBytes(), parts.table().memoryBytes());
  }

  /**
   * Whether the host's own writing is filling the disk. What others fill, they would fill again. It
   * is asked a few times a second, and goes by the measurement that the call before began.
   */
  boolean runsShort(long writtenBytes) {
    long tableBytes = tableBytes();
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
