package io.tidemark.load;

import java.nio.file.Path;
import java.util.regex.Pattern;

/**
 * A file in a feed's folder, as it was listed.
 *
 * @param rank what a rotation has put in its name: a number or a date. Empty for any other name
 * @param packing what follows a rotated name, such as {@code .gz}. Empty if nothing does
 * @param ownTime whether its time is that of the last write to it, and was not taken over from
 *     another file
 */
record FeedFile(
    Path path,
    FileId id,
    long modifiedMillis,
    long size,
    String rank,
    String packing,
    boolean ownTime) {
  private static final Pattern BACKUP_NAME = Pattern.compile(".*(~|\\.(bak|backup|orig|save))");
  private static final Pattern COMPRESSED =
      Pattern.compile("\\.(gz|xz|zst|zstd|bz2|lz|lz4|lzma|lzo|Z|7z|zip|br|sz)");

  boolean isPacked() {
    return !packing.isEmpty();
  }

  boolean isReadable() {
    return !isPacked() || packing.equals(".gz");
  }

  /** Whether its ending is a compressor's, and so is no checksum's or marker's. */
  boolean isCompressed() {
    return COMPRESSED.matcher(packing).matches();
  }

  /** Whether its time is that of its packing, which says nothing of the age of its lines. */
  boolean hasTimeOfPacking() {
    return isPacked() && ownTime;
  }

  /** Whether it is named as editors name the original of a file that they have replaced. */
  boolean isBackup() {
    return isBackup(path);
  }

  static boolean isBackup(Path file) {
    return BACKUP_NAME.matcher(file.getFileName().toString()).matches();
  }

  @Override
  public String toString() {
    return path.toString();
  }
}
