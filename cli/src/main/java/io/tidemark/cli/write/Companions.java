package io.tidemark.cli.write;

import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.attribute.FileTime;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.zip.ZipException;

/**
 * Finds the files that only accompany a rotated one: its compressed copy, which may be unfinished,
 * or its checksum. The same number does not show that, as a rotation that changes its way of
 * compressing leaves the old files where they are.
 */
final class Companions {
  private Companions() {}

  static Set<FeedFile> among(List<FeedFile> rotated) throws IOException {
    var found = new HashSet<FeedFile>();
    for (List<FeedFile> peers :
        rotated.stream().collect(Collectors.groupingBy(FeedFile::rank)).values()) {
      for (FeedFile file : peers) {
        for (FeedFile main : peers) {
          boolean outranks = file.isReadable() ? !main.isPacked() : main.isReadable();
          if (file.isPacked() && outranks && !hasOtherLines(file, main)) {
            found.add(file);
          }
        }
      }
    }
    return found;
  }

  private static boolean hasOtherLines(FeedFile file, FeedFile main) throws IOException {
    if (!file.isCompressed()
        || file.size() == 0
        || file.modifiedMillis() <= main.modifiedMillis()) {
      return false;
    }
    try {
      return file.isReadable() ? !startAlike(file, main) : isFinished(file);
    } catch (EOFException | ZipException | NoSuchFileException underWay) {
      return false;
    }
  }

  private static boolean startAlike(FeedFile one, FeedFile other) throws IOException {
    try (OpenFeed first = OpenFeed.open(one);
        OpenFeed second = OpenFeed.open(other)) {
      return first.startsLike(second);
    }
  }

  /** A compressor ends by giving it the time of its original. Until then it is only written to. */
  private static boolean isFinished(FeedFile file) throws IOException {
    var times = Files.readAttributes(file.path(), "unix:ctime,lastModifiedTime");
    return times.get("lastModifiedTime") instanceof FileTime modified
        && modified.toMillis() == file.modifiedMillis()
        && !modified.equals(times.get("ctime"));
  }
}
