package io.tidemark.origin.tables;

import io.tidemark.core.io.Disk;
import io.tidemark.origin.consensus.DiskRoom;
import java.io.IOException;
import java.util.function.LongSupplier;

/**
 * What a fresh snapshot may take on disk. It must fit here, and at a majority of the origins.
 *
 * @param majorityBytes what a majority has for it, each by {@link DiskRoom#cutBytes(long, long)}
 */
public record CutRoom(Disk disk, long reserveBytes, LongSupplier majorityBytes) {
  /** Blocks. */
  long bytes() throws IOException {
    return Math.min(DiskRoom.cutBytes(disk.freeBytes(), reserveBytes), majorityBytes.getAsLong());
  }
}
