package io.tidemark.origin.tables;

import io.tidemark.core.io.Disk;
import io.tidemark.origin.consensus.DiskReserve;
import io.tidemark.replica.SnapshotWriter;
import java.io.IOException;
import java.util.function.LongSupplier;

/**
 * What a fresh snapshot may take on disk. It must fit here, and at a majority of the origins.
 *
 * @param majorityBytes what a majority has for it, each by {@link DiskReserve#cutBytes(long, long)}
 */
public record CutRoom(Disk disk, long reserveBytes, LongSupplier majorityBytes) {
  /** Blocks. */
  long bytes() throws IOException {
    return Math.min(
        DiskReserve.cutBytes(disk.freeBytes(), reserveBytes), majorityBytes.getAsLong());
  }

  /**
   * Tells, as a snapshot grows, whether one of that size still fits. It looks at the disk each
   * time, as builds and other tables' snapshots take the same room. Blocks.
   */
  SnapshotWriter.Allowance allowance() throws IOException {
    long mostBytes = bytes();
    long freeBytes = disk.freeBytes();
    long leastFreeBytes = freeBytes - DiskReserve.cutBytes(freeBytes, reserveBytes);
    return bytes -> bytes <= mostBytes && disk.freeBytes() >= leastFreeBytes;
  }
}
