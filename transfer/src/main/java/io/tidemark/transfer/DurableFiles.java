package io.tidemark.transfer;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** Makes what a command has written outlast a power cut. */
public final class DurableFiles {
  private DurableFiles() {}

  /** Gives a finished file its name, which then never stands for less than all of it. */
  public static void rename(Path finished, Path name) throws IOException {
    sync(finished);
    Files.move(finished, name, StandardCopyOption.ATOMIC_MOVE);
    sync(name.toAbsolutePath().resolveSibling("."));
  }

  /** Syncs a file, or the names in a folder. */
  public static void sync(Path path) throws IOException {
    try (var channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }
}
