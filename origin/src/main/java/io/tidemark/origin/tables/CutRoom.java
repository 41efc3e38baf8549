package io.tidemark.origin.tables;

import io.tidemark.core.io.Disk;
import java.io.IOException;
import java.util.function.LongSupplier;

/**
 * What a fresh snapshot may take on disk. Unlike a new version it may use half the reserve, as it
 * frees the one before it and the log between them. The other half is for the journal.
 *
 * @param spareBytes what a majority of the origins has above its reserve
 */
public record CutRoom(Disk disk, long reserveBytes, LongSupplier spareBytes) {
  /** Blocks. Where writes have stopped already, only this origin's own disk sets a limit. */
  long bytes() throws IOException {
    long free = disk.freeBytes();
    long own = free - Math.min(free, reserveBytes) / 2;
    long spare = spareBytes.getAsLong();
    return spare > 0 && spare < own ? Math.min(own, spare + reserveBytes / 2) : own;
  }
}
