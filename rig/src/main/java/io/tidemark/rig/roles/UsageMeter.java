package io.tidemark.rig.roles;

import io.tidemark.rig.history.Event;
import io.tidemark.rig.history.Event.Usage;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Reads what one process uses from {@code /proc}. */
final class UsageMeter {
  private static final int MILLIS_PER_TICK = 10;

  /**
   * Walking a folder costs more than the rest together, and a subscriber pays for its own meter.
   */
  private static final long DISK_EVERY_MICROS = 10_000_000;

  private final Path proc;
  private final Path dir;
  private long diskKib;
  private long diskDueMicros = Event.now();

  UsageMeter(long pid, Path dir) {
    proc = Path.of("/proc", Long.toString(pid));
    this.dir = dir;
  }

  /** Throws once the process has gone. */
  Usage sample(long bulkSent, long bulkReceived, long snapshotLoads) throws IOException {
    long now = Event.now();
    List<String> stat = stat();
    long cpuMillis =
        (Long.parseLong(stat.get(11)) + Long.parseLong(stat.get(12))) * MILLIS_PER_TICK;
    long memoryKib =
        Files.readAllLines(proc.resolve("status")).stream()
            .filter(line -> line.startsWith("VmRSS:"))
            .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
            .findFirst()
            .orElseThrow(() -> new IOException("the process has exited"));
    String[] descriptors = proc.resolve("fd").toFile().list();
    if (now >= diskDueMicros) {
      diskKib = bytes(dir.toFile()) / 1024;
      diskDueMicros = now + DISK_EVERY_MICROS;
    }
    return new Usage(
        now,
        cpuMillis,
        memoryKib,
        Long.parseLong(stat.get(17)),
        descriptors == null ? 0 : descriptors.length,
        diskKib,
        bulkSent,
        bulkReceived,
        snapshotLoads);
  }

  /** The fields of {@code stat} from the state on; the name before it may hold spaces. */
  private List<String> stat() throws IOException {
    String stat = Files.readString(proc.resolve("stat"));
    return List.of(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1));
  }

  /** Unlike {@code Files.walk}, this takes no offence at files that vanish meanwhile. */
  private static long bytes(File file) {
    File[] children = file.listFiles();
    return children == null
        ? file.length()
        : Stream.of(children).mapToLong(UsageMeter::bytes).sum();
  }
}
