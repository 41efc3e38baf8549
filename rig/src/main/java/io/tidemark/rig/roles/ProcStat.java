package io.tidemark.rig.roles;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** What the {@code stat} file in {@code /proc} says of a process or a thread. */
public record ProcStat(String name, long cpuMillis, int nice, int threads) {
  private static final int MILLIS_PER_TICK = 10;

  public static ProcStat read(Path folder) throws IOException {
    String stat = Files.readString(folder.resolve("stat"));
    // The name may hold spaces and brackets.
    int nameEnd = stat.lastIndexOf(')');
    String[] fields = stat.substring(nameEnd + 2).split(" ", -1);
    return new ProcStat(
        stat.substring(stat.indexOf('(') + 1, nameEnd),
        (Long.parseLong(fields[11]) + Long.parseLong(fields[12])) * MILLIS_PER_TICK,
        Integer.parseInt(fields[16]),
        Integer.parseInt(fields[17]));
  }

  /** One value of the {@code status} file beside it. */
  static String status(Path folder, String field) throws IOException {
    return Files.readAllLines(folder.resolve("status")).stream()
        .filter(line -> line.startsWith(field + ":"))
        .map(line -> line.substring(field.length() + 1).strip())
        .findFirst()
        .orElseThrow(() -> new IOException("the process has exited"));
  }

  public static int descriptors(Path folder) {
    String[] open = folder.resolve("fd").toFile().list();
    return open == null ? 0 : open.length;
  }

  public static long residentKib(Path folder) throws IOException {
    return Long.parseLong(status(folder, "VmRSS").replace(" kB", ""));
  }
}
