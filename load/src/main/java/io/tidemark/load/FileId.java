package io.tidemark.load;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;

/**
 * Finds a file again after a rename.
 *
 * @param bornMicros tells it from a later file that has the same inode; 0 if that is not known
 */
record FileId(long inode, long bornMicros) {
  boolean mayBe(FileId other) {
    return inode == other.inode
        && (bornMicros == other.bornMicros || bornMicros == 0 || other.bornMicros == 0);
  }

  boolean isSurely(FileId other) {
    return bornMicros != 0 && equals(other);
  }

  /**
   * Whether this process holds the file open, and it still has a name somewhere. So it was moved,
   * and not replaced or removed. Java has no fstat, which leaves the list of descriptors.
   */
  boolean isOpenAndLinked() throws IOException {
    try (var descriptors = Files.newDirectoryStream(Path.of("/dev/fd"))) {
      for (Path descriptor : descriptors) {
        try {
          var about = Files.readAttributes(descriptor, "unix:ino,nlink,isRegularFile");
          if (Objects.equals(about.get("ino"), inode)
              && Objects.equals(about.get("isRegularFile"), true)) {
            return !Objects.equals(about.get("nlink"), 0);
          }
        } catch (FileSystemException closedMeanwhile) {
          // It was another thread's.
        }
      }
    }
    return false;
  }
}
