package io.tidemark.net;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;

/** Follows whether cores stand idle that this process could have used. */
final class IdleCores {
  private static final long PERIOD_NANOS = Duration.ofMillis(250).toNanos();

  /** A mean over longer than this says little of the present. */
  private static final long LONGEST_NANOS = Duration.ofSeconds(2).toNanos();

  /** On a large machine, one idle core is no slack. */
  private static final int LEAST_SHARE = 8;

  /** Ticks are summed over the cores that the process may run on. */
  private record Reading(int cores, long ticks, long idleTicks, long throttlings) {
    static final Reading NONE = new Reading(0, 0, 0, 0);
  }

  private final Path root;
  private Reading last = Reading.NONE;
  private long readAtNanos = Long.MIN_VALUE / 2;
  private boolean spare;

  /** {@code root} is the folder that holds {@code proc} and {@code sys}. */
  IdleCores(Path root) {
    this.root = root;
  }

  /** See {@link io.tidemark.core.io.Clock#hasSpareCore}. Safe on any thread. */
  synchronized boolean hasSpare(long nowNanos) {
    if (nowNanos - readAtNanos >= PERIOD_NANOS) {
      Reading now = read();
      long ticks = now.ticks - last.ticks;
      spare =
          nowNanos - readAtNanos <= LONGEST_NANOS
              && ticks > 0
              && now.cores == last.cores
              && now.throttlings == last.throttlings
              && (now.idleTicks - last.idleTicks) * Math.min(now.cores, LEAST_SHARE) >= ticks;
      last = now;
      readAtNanos = nowNanos;
    }
    return spare;
  }

  private Reading read() {
    try {
      BitSet allowed = allowedCores();
      int cores = 0;
      long ticks = 0;
      long idleTicks = 0;
      for (String line : Files.readAllLines(root.resolve("proc/stat"))) {
        if (line.startsWith("cpu") && !line.startsWith("cpu ")) {
          // User, nice, system, idle, waiting for disks, interrupts, soft interrupts, stolen.
          String[] words = line.substring("cpu".length()).split(" ", -1);
          if (allowed.get(Integer.parseInt(words[0]))) {
            cores++;
            idleTicks += Long.parseLong(words[4]) + Long.parseLong(words[5]);
            for (int word = 1; word <= 8; word++) {
              ticks += Long.parseLong(words[word]);
            }
          }
        }
      }
      return new Reading(cores, ticks, idleTicks, throttlings());
    } catch (IOException | NumberFormatException | IndexOutOfBoundsException _) {
      return Reading.NONE;
    }
  }

  private BitSet allowedCores() throws IOException {
    var allowed = new BitSet();
    for (String range :
        field(root.resolve("proc/self/status"), "Cpus_allowed_list:").split(",", -1)) {
      String[] ends = range.split("-", -1);
      allowed.set(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]) + 1);
    }
    return allowed;
  }

  /** How often the process's control groups, and those above them, have used up their quotas. */
  private long throttlings() throws IOException {
    long sum = 0;
    for (String line : Files.readAllLines(root.resolve("proc/self/cgroup"))) {
      String[] parts = line.split(":", 3);
      if (parts[1].isEmpty() || List.of(parts[1].split(",", -1)).contains("cpu")) {
        Path top = root.resolve("sys/fs/cgroup").resolve(parts[1].isEmpty() ? "" : "cpu");
        for (Path group = top.resolve(parts[2].substring(1));
            group != null && group.startsWith(top);
            group = group.getParent()) {
          Path stat = group.resolve("cpu.stat");
          sum += Files.exists(stat) ? Long.parseLong("0" + field(stat, "nr_throttled ")) : 0;
        }
      }
    }
    return sum;
  }

  /** What follows the name on its line; empty if there is none. */
  private static String field(Path file, String name) throws IOException {
    for (String line : Files.readAllLines(file, ISO_8859_1)) {
      if (line.startsWith(name)) {
        return line.substring(name.length()).strip();
      }
    }
    return "";
  }
}
