package io.tidemark.publish.build;

import io.tidemark.origin.control.RefusedException;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * What a new version may take on disk. Every origin copies it, and keeps the one before for the
 * retention, so one that takes a majority below their reserve would stop writes for that long.
 *
 * @param sharedBytes what a majority of the origins has above its reserve
 * @param ownBytes what is free here
 */
record DiskBudget(long sharedBytes, long ownBytes) {
  /** Left for the journal, so that a build never fills a disk to the brim. */
  private static final long LAST_BYTES = 2 << 20;

  static DiskBudget now(BuildSite site) {
    return new DiskBudget(
        site.versions().spareBytes(), site.scratch().toFile().getUsableSpace() - LAST_BYTES);
  }

  boolean allows(long bytes) {
    return bytes <= ownBytes && (sharedBytes <= 0 || bytes <= sharedBytes);
  }

  /** Where writes have stopped already, only this origin's own disk sets a limit. */
  void check(long bytes) {
    boolean writable = sharedBytes > 0;
    if (bytes > (writable ? sharedBytes : ownBytes)) {
      throw new RefusedException(
          "no_room",
          "nothing was published: the new version needs about %d MiB or more on each origin's disk, and a majority has %d MiB above its reserve. Make room there"
              .formatted(Math.ceilDiv(bytes, 1 << 20), Math.max(0, sharedBytes) >> 20));
    } else if (bytes > ownBytes) {
      // No refusal, so that the command tries another origin.
      throw new UncheckedIOException(
          new IOException("this origin's disk has too little room for the build"));
    }
  }
}
