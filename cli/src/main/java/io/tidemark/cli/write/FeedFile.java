package io.tidemark.cli.write;

import java.nio.file.Path;
import java.util.regex.Pattern;

/**
 * A file in a feed's folder, as it was listed.
 *
 * @param rank what a rotation has put in its name: a number or a date. Empty for any other name
 */
record FeedFile(Path path, FileId id, long modifiedMillis, long size, String rank) {
  static final String PACKED = "\\.(?:gz|zst|xz|bz2|zip)";

  private static final Pattern PACKED_NAME = Pattern.compile(".*" + PACKED);
  private static final Pattern BACKUP_NAME = Pattern.compile(".*(~|\\.(bak|backup|orig|save))");

  boolean isPacked() {
    return !rank.isEmpty() && PACKED_NAME.matcher(name()).matches();
  }

  boolean isReadable() {
    return !isPacked() || name().endsWith(".gz");
  }

  /** Whether it is named as editors name the original of a file that they have replaced. */
  boolean isBackup() {
    return BACKUP_NAME.matcher(name()).matches();
  }

  String name() {
    return path.getFileName().toString();
  }

  @Override
  public String toString() {
    return path.toString();
  }
}
