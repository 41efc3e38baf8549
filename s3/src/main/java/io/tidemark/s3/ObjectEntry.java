package io.tidemark.s3;

import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * An object as it was first seen, or a folder.
 *
 * @param tag the object's ETag, if the store gave one
 */
record ObjectEntry(
    String key, boolean isDirectory, long size, @Nullable String tag, FileTime lastModifiedTime)
    implements BasicFileAttributes {
  static ObjectEntry folder(String key) {
    return new ObjectEntry(key, true, 0, null, FileTime.fromMillis(0));
  }

  static ObjectEntry object(String key, long size, @Nullable String tag, Instant modified) {
    return new ObjectEntry(key, false, size, tag, FileTime.from(modified));
  }

  @Override
  public boolean isRegularFile() {
    return !isDirectory;
  }

  @Override
  public boolean isSymbolicLink() {
    return false;
  }

  @Override
  public boolean isOther() {
    return false;
  }

  @Override
  public FileTime lastAccessTime() {
    return lastModifiedTime;
  }

  @Override
  public FileTime creationTime() {
    return lastModifiedTime;
  }

  @Override
  public Object fileKey() {
    return key;
  }
}
