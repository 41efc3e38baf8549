package io.tidemark.consensus.journal;

import io.tidemark.core.io.Disk;
import java.io.IOException;

/** The files were read, and hold something that no crash could have left. */
public final class DamageException extends IOException {
  private static final long serialVersionUID = 1;

  DamageException(String message) {
    super(message);
  }

  /**
   * The start of a file. A bad sector is damage, and never a torn tail, as it may hide a synced
   * write.
   */
  static byte[] readOrThrow(Disk disk, Disk.File file, String name, int length) throws IOException {
    byte[] bytes = disk.readUnlessBad(file, 0, length);
    if (bytes == null) {
      throw new DamageException(name + " is damaged: it lies on a bad sector");
    }
    return bytes;
  }
}
