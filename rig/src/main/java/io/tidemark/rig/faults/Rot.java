package io.tidemark.rig.faults;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tidemark.rig.cluster.Commands;
import io.tidemark.rig.fleet.Member;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Changes one digit of a row in the memory of a member, as a failing memory chip would. It goes
 * through {@code /proc}, so the product needs no hook for it and cannot know that it was done.
 */
final class Rot {
  /** Anonymous or a shared table, writable, and far above the Java heap. */
  private static final Pattern OFF_HEAP =
      Pattern.compile(
          "(?m)^(\\p{XDigit}{12})-(\\p{XDigit}{12}) (?:rw-p 0+ 00:00 0 *|rw-s .*\\.table)$");

  private static final int WINDOW_BYTES = 4 << 20;

  private Rot() {}

  /** Strikes every copy of the key's row, as dead ones look like the live one. Returns how many. */
  static int strike(Member member, String key) throws IOException {
    var row = Pattern.compile("(?s)" + key + "[^\"].{1,80}?1[78]\\d{7}(\\d)");
    Path proc = Path.of("/proc", Long.toString(member.pid()));
    int copies = 0;
    Commands.signal(member.pid(), "STOP");
    try (var memory = new RandomAccessFile(proc.resolve("mem").toFile(), "rw")) {
      for (Matcher range = OFF_HEAP.matcher(Files.readString(proc.resolve("maps")));
          range.find(); ) {
        long end = Long.parseLong(range.group(2), 16);
        for (long at = Long.parseLong(range.group(1), 16); at < end; at += WINDOW_BYTES) {
          copies += strike(memory, at, (int) Math.min(WINDOW_BYTES, end - at), row);
        }
      }
    } finally {
      Commands.signal(member.pid(), "CONT");
    }
    return copies;
  }

  private static int strike(RandomAccessFile memory, long address, int length, Pattern row)
      throws IOException {
    var bytes = new byte[length];
    memory.seek(address);
    memory.readFully(bytes);
    int copies = 0;
    for (Matcher found = row.matcher(new String(bytes, ISO_8859_1)); found.find(); copies++) {
      memory.seek(address + found.start(1));
      memory.write(bytes[found.start(1)] ^ 1);
    }
    return copies;
  }
}
