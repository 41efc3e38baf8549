package io.tidemark.publish.build;

import io.tidemark.core.Groups;
import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.publish.work.RoomClaims;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/**
 * What a new version may take on disk. Every origin copies it, and keeps the one before for the
 * retention, so one that takes a majority below their reserve would stop writes for that long.
 */
public final class DiskBudget implements AutoCloseable {
  /** Left for the journal, so that a build never fills a disk to the brim. */
  private static final long LAST_BYTES = 2 << 20;

  /** What a majority of the origins has above its reserve. */
  private final long sharedBytes;

  /** What is free here. */
  private final long ownBytes;

  private final RoomClaims.Claim claim;
  private final Groups groups;
  private final boolean stores;
  private long forecastBytes;
  private boolean stored;

  /** A build that stores nothing takes no room from others. */
  DiskBudget(RowSite site, boolean stores) {
    this.stores = stores;
    sharedBytes = site.versions().spareBytes();
    ownBytes = freeBytes(site.scratch()) - LAST_BYTES;
    groups = site.groups();
    claim = site.room().open(sharedBytes);
  }

  public static long freeBytes(Path scratch) {
    File folder = scratch.toAbsolutePath().toFile();
    while (!folder.exists()) {
      // A table's folders are made at their first use.
      folder = folder.getParentFile();
    }
    return folder.getUsableSpace();
  }

  /** A rough size, so that of two builds one gives way before either has written much. */
  void forecast(long bytes) {
    forecastBytes = bytes;
  }

  private boolean claims(long bytes) {
    return !stores || claim.resize(Math.max(bytes, Math.min(forecastBytes, sharedBytes)));
  }

  /** Its bytes will stay on the disks. */
  void keep() {
    stored = true;
  }

  @Override
  public void close() {
    claim.end(stored);
  }

  boolean allows(long bytes) {
    return bytes <= ownBytes && (sharedBytes <= 0 || (bytes <= sharedBytes && claims(bytes)));
  }

  /** Where writes have stopped already, only this origin's own disk sets a limit. */
  void check(long bytes) {
    boolean writable = sharedBytes > 0;
    if (!groups.isAll() && !allows(bytes)) {
      throw new NotAllowedException(
          "no_room",
          "nothing was published: the table server that builds groups %s needs about %d MiB or more for them, and has %d MiB beside its other groups and builds. Make room there"
              .formatted(groups, Math.ceilDiv(bytes, 1 << 20), sharedBytes >> 20));
    } else if (bytes > (writable ? sharedBytes : ownBytes)) {
      throw new NotAllowedException(
          "no_room",
          "nothing was published: the new version needs about %d MiB or more on each origin's disk, and a majority has %d MiB above its reserve. Make room there"
              .formatted(Math.ceilDiv(bytes, 1 << 20), Math.max(0, sharedBytes) >> 20));
    } else if (bytes > ownBytes) {
      // No refusal, so that the command tries another origin.
      throw new UncheckedIOException(
          new IOException("this origin's disk has too little room for the build"));
    } else if (writable && !claims(bytes)) {
      throw new NotAllowedException(
          "no_room",
          "nothing was published: other builds need the room that the origins' disks have above their reserve. Make room there");
    }
  }
}
