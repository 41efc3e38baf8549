package io.tidemark.rig.roles;

import io.tidemark.rig.history.Event;
import io.tidemark.rig.history.Event.Shortage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads from {@code /proc} what one process and its machine had to wait for. */
final class ShortageMeter {
  private static final int BULK_NICE = 10;

  /** Clock ticks of the cores that the process may use. */
  private record Ticks(long all, long idle, long stolen) {}

  /** The kernel's counters, which only rise. */
  private record Totals(
      long micros,
      Map<String, Long> waitedNanos,
      Ticks ticks,
      long diskMicros,
      long memoryMicros) {}

  private final Path proc;
  private final Path process;
  private final BitSet cores;
  private Totals last;

  ShortageMeter(long pid) throws IOException {
    this(Path.of("/proc"), pid);
  }

  ShortageMeter(Path proc, long pid) throws IOException {
    this.proc = proc;
    process = proc.resolve(Long.toString(pid));
    cores = allowedCores(process);
    last = totals();
  }

  /** Covers the time since the last sample. */
  Shortage sample() throws IOException {
    Totals before = last;
    last = totals();
    long span = last.micros() - before.micros();
    long ticks = last.ticks().all() - before.ticks().all();
    return new Shortage(
        last.micros(),
        span,
        longestWaitNanos(before.waitedNanos(), last.waitedNanos()) / 1000,
        percent(ticks - (last.ticks().idle() - before.ticks().idle()), ticks),
        percent(last.ticks().stolen() - before.ticks().stolen(), ticks),
        percent(last.diskMicros() - before.diskMicros(), span),
        percent(last.memoryMicros() - before.memoryMicros(), span));
  }

  private static long percent(long part, long whole) {
    return Math.round(100.0 * part / Math.max(1, whole));
  }

  private long longestWaitNanos(Map<String, Long> before, Map<String, Long> now) {
    long longest = 0;
    for (var thread : now.entrySet()) {
      long waited = thread.getValue() - before.getOrDefault(thread.getKey(), 0L);
      if (waited > longest && urgent(thread.getKey())) {
        longest = waited;
      }
    }
    return longest;
  }

  /** Bulk threads are meant to wait, and no change waits for a compiler. */
  private boolean urgent(String thread) {
    try {
      ProcStat stat = ProcStat.read(process.resolve("task").resolve(thread));
      return stat.nice() < BULK_NICE && !stat.name().contains("Compiler");
    } catch (IOException _) {
      return false;
    }
  }

  private Totals totals() throws IOException {
    return new Totals(
        Event.now(), waitedNanos(), ticks(), stalledMicros("io"), stalledMicros("memory"));
  }

  private Map<String, Long> waitedNanos() throws IOException {
    Path tasks = process.resolve("task");
    String[] threads = tasks.toFile().list();
    if (threads == null) {
      throw new IOException("the process has exited");
    }
    var waited = new HashMap<String, Long>();
    for (String thread : threads) {
      try {
        String counters = Files.readString(tasks.resolve(thread).resolve("schedstat"));
        waited.put(thread, Long.parseLong(counters.split(" ", -1)[1]));
      } catch (IOException _) {
        // The thread has ended.
      }
    }
    return waited;
  }

  private Ticks ticks() throws IOException {
    long all = 0;
    long idle = 0;
    long stolen = 0;
    for (String line : Files.readAllLines(proc.resolve("stat"))) {
      if (!line.startsWith("cpu") || line.startsWith("cpu ")) {
        continue;
      }
      // The core, then user, nice, system, idle, iowait, irq, softirq and steal.
      String[] fields = line.substring("cpu".length()).split(" ", -1);
      if (cores.get(Integer.parseInt(fields[0]))) {
        for (int i = 1; i <= 8; i++) {
          all += Long.parseLong(fields[i]);
        }
        idle += Long.parseLong(fields[4]) + Long.parseLong(fields[5]);
        stolen += Long.parseLong(fields[8]);
      }
    }
    return new Ticks(all, idle, stolen);
  }

  /** The time for which some thread of the machine stood still for want of this resource. */
  private long stalledMicros(String resource) {
    try {
      String some = Files.readAllLines(proc.resolve("pressure").resolve(resource)).getFirst();
      return Long.parseLong(some.substring(some.lastIndexOf('=') + 1));
    } catch (IOException _) {
      // Kernels may be built or booted without these counters.
      return 0;
    }
  }

  private static BitSet allowedCores(Path process) throws IOException {
    var cores = new BitSet();
    for (String range : ProcStat.status(process, "Cpus_allowed_list").split(",", -1)) {
      List<String> ends = List.of(range.split("-", -1));
      cores.set(Integer.parseInt(ends.getFirst()), Integer.parseInt(ends.getLast()) + 1);
    }
    return cores;
  }
}
