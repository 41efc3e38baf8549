package io.tidemark.net;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** This process's limit of open files, which the JVM raises as far as it may when it starts. */
final class OpenFileLimit {
  /** The least that is usual, for a system that does not say. */
  private static final int UNKNOWN = 4096;

  static final int VALUE = read();

  private OpenFileLimit() {}

  private static int read() {
    try {
      Matcher line =
          Pattern.compile("Max open files +([0-9]{1,18})")
              .matcher(Files.readString(Path.of("/proc/self/limits")));
      return line.find()
          ? Math.clamp(Long.parseLong(line.group(1)), 0, Integer.MAX_VALUE)
          : UNKNOWN;
    } catch (IOException e) {
      return UNKNOWN;
    }
  }
}
