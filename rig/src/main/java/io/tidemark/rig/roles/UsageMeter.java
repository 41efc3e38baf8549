package io.tidemark.rig.roles;

import io.tidemark.rig.history.Event;
import io.tidemark.rig.history.Event.Usage;
import io.tidemark.rig.history.Recorder;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Records what one process uses and lacks, from {@code /proc}. */
public final class UsageMeter {
  /**
   * Walking a folder costs more than the rest together, and a subscriber pays for its own meter.
   */
  private static final long DISK_EVERY_MICROS = 10_000_000;

  private final Path proc;
  private final Path dir;
  private final Recorder recorder;
  private final ShortageMeter shortages;
  private long diskKib;
  private long diskDueMicros = Event.now();

  UsageMeter(long pid, Path dir, Recorder recorder) throws IOException {
    proc = Path.of("/proc", Long.toString(pid));
    this.dir = dir;
    this.recorder = recorder;
    shortages = new ShortageMeter(pid);
  }

  /** Throws once the process has gone. */
  void record(long bulkSent, long bulkReceived, long snapshotLoads) throws IOException {
    long now = Event.now();
    ProcStat stat = ProcStat.read(proc);
    long memoryKib = ProcStat.residentKib(proc);
    if (now >= diskDueMicros) {
      diskKib = bytes(dir.toFile()) / 1024;
      diskDueMicros = now + DISK_EVERY_MICROS;
    }
    recorder.add(
        new Usage(
            now,
            stat.cpuMillis(),
            memoryKib,
            stat.threads(),
            ProcStat.descriptors(proc),
            diskKib,
            bulkSent,
            bulkReceived,
            snapshotLoads));
    recorder.add(shortages.sample());
  }

  /** Unlike {@code Files.walk}, this takes no offence at files that vanish meanwhile. */
  public static long bytes(File file) {
    File[] children = file.listFiles();
    return children == null
        ? file.length()
        : Stream.of(children).mapToLong(UsageMeter::bytes).sum();
  }
}
