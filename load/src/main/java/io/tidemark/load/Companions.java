package io.tidemark.load;

import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.zip.ZipException;

/**
 * Finds the files that only accompany a rotated one: its compressed copy, which may be unfinished,
 * or its checksum. The same number does not show that, as a rotation that changes its way of
 * compressing leaves the old files where they are.
 */
final class Companions {
  /** Whether the first of a pair was packed from the second, so that each is unpacked once. */
  private final Map<List<FileId>, Boolean> verdicts = new HashMap<>();

  Set<FeedFile> among(List<FeedFile> rotated) throws IOException {
    Set<FileId> ids = rotated.stream().map(FeedFile::id).collect(Collectors.toSet());
    verdicts.keySet().removeIf(pair -> !ids.containsAll(pair));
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

  private boolean hasOtherLines(FeedFile file, FeedFile main) throws IOException {
    if (!file.isCompressed()
        || file.size() == 0
        || file.modifiedMillis() == main.modifiedMillis()) {
      return false;
    }
    try {
      return file.isReadable()
          ? hasTimeOfAnother(file, main) || !isPackedFrom(file, main)
          : isFinished(file);
    } catch (NoSuchFileException underWay) {
      return false;
    }
  }

  /** Whether it was given a time that the main file has never had. */
  private static boolean hasTimeOfAnother(FeedFile file, FeedFile main) {
    return file.id().bornMicros() != 0
        && !file.hasTimeOfPacking()
        && (file.modifiedMillis() > main.modifiedMillis()
            || file.modifiedMillis() <= main.id().bornMicros() / 1000);
  }

  private boolean isPackedFrom(FeedFile file, FeedFile main) throws IOException {
    List<FileId> pair = List.of(file.id(), main.id());
    Boolean verdict = verdicts.get(pair);
    if (verdict == null) {
      try (OpenFeed copy = OpenFeed.open(file);
          OpenFeed original = OpenFeed.open(main)) {
        // The original may have gained lines after it was packed.
        verdict =
            original.startsWithAllOf(copy)
                && (copy.size() == original.size()
                    || main.modifiedMillis() > file.modifiedMillis()
                    || copy.isUnmistakable(copy.size()));
      } catch (EOFException | ZipException underWay) {
        verdict = true;
      }
      verdicts.put(pair, verdict);
    }
    return verdict;
  }

  /** A compressor ends by giving it the time of its original. Until then it is only written to. */
  private static boolean isFinished(FeedFile file) throws IOException {
    var times = Files.readAttributes(file.path(), "unix:ctime,lastModifiedTime");
    return times.get("lastModifiedTime") instanceof FileTime modified
        && modified.toMillis() == file.modifiedMillis()
        && !modified.equals(times.get("ctime"));
  }
}
