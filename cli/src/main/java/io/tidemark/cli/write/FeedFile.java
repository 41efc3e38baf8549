package io.tidemark.cli.write;

import java.nio.file.Path;
import java.util.regex.Pattern;

/**
 * A file in a feed's folder, as it was listed.
 *
 * @param rank what a rotation has put in its name: a number or a date. Empty for any other name
 * @param packing what follows a rotated name, such as {@code .gz}. Empty if nothing does
 */
record FeedFile(Path path, FileId id, long modifiedMillis, long size, String rank, String packing) {
  private static final Pattern BACKUP_NAME = Pattern.compile(".*(~|\\.(bak|backup|orig|save))");

  boolean isPacked() {
    return !packing.isEmpty();
  }

  boolean isReadable() {
    return !isPacked() || packing.equals(".gz");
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
