package io.tidemark.store.file;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;

/** Containers may each count from a boot time of their own, so a shared file uses the machine's. */
public final class TimeNamespace {
  /** By how much this process's boot clock is ahead of the machine's. */
  public static final long OFFSET_NANOS = read();

  private TimeNamespace() {}

  private static long read() {
    try {
      return offsetNanos(Files.readAllLines(Path.of("/proc/self/timens_offsets")));
    } catch (NoSuchFileException e) {
      // The kernel has no such namespaces.
      return 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static long offsetNanos(List<String> lines) {
    for (String line : lines) {
      String[] words = line.strip().split(" +", -1);
      if (words[0].equals("boottime") || words[0].equals("7")) {
        return Long.parseLong(words[1]) * 1_000_000_000 + Long.parseLong(words[2]);
      }
    }
    return 0;
  }
}
