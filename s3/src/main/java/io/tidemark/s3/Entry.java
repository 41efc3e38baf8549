package io.tidemark.s3;

import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import org.jspecify.annotations.Nullable;

/**
 * An object as it was first seen, or a folder.
 *
 * @param tag the object's ETag; null for a folder
 */
record Entry(String key, long size, @Nullable String tag, FileTime lastModifiedTime)
    implements BasicFileAttributes {
  static Entry folder(String key) {
    return new Entry(key, 0, null, FileTime.fromMillis(0));
  }

  @Override
  public boolean isRegularFile() {
    return tag != null;
  }

  @Override
  public boolean isDirectory() {
    return tag == null;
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
