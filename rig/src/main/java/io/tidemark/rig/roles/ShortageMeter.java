package io.tidemark.rig.roles;

import io.tidemark.rig.history.Event;
import io.tidemark.rig.history.Event.Shortage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Reads from {@code /proc} what one process and its machine had to wait for. */
public final class ShortageMeter {
  private static final int BULK_NICE = 10;

  /** Clock ticks of one core, or of several. */
  private record Ticks(long all, long idle, long stolen) {
    static final Ticks NONE = new Ticks(0, 0, 0);

    static Ticks sum(Map<Integer, Ticks> byCore, BitSet cores) {
      return cores.stream()
          .mapToObj(core -> byCore.getOrDefault(core, NONE))
          .reduce(NONE, (a, b) -> new Ticks(a.all + b.all, a.idle + b.idle, a.stolen + b.stolen));
    }
  }

  /** The kernel's counters, which only rise. */
  private record Totals(
      long micros,
      Map<String, Long> waitedNanos,
      Map<Integer, Ticks> ticks,
      long diskMicros,
      long memoryMicros) {}

  private final Path proc;
  private final Path process;
  private Totals last;

  ShortageMeter(long pid) throws IOException {
    this(Path.of("/proc"), pid);
  }

  ShortageMeter(Path proc, long pid) throws IOException {
    this.proc = proc;
    process = proc.resolve(Long.toString(pid));
    last = totals();
  }

  /** Samples every second, until the process has gone or the returned thread is interrupted. */
  public static Thread follow(long pid, Consumer<Event> trace) {
    return Thread.ofPlatform()
        .name("shortages")
        .daemon()
        .start(() -> {
          try {
            var meter = new ShortageMeter(pid);
            while (true) {
              Waits.sleep(Duration.ofSeconds(1));
              trace.accept(meter.sample());
            }
          } catch (IOException | CancellationException _) {
            // One of the two ends that we wait for.
          }
        });
  }

  /** Covers the time since the last sample. */
  Shortage sample() throws IOException {
    Totals before = last;
    last = totals();
    long span = last.micros() - before.micros();
    BitSet cores = allowedCores();
    Ticks from = Ticks.sum(before.ticks(), cores);
    Ticks to = Ticks.sum(last.ticks(), cores);
    long ticks = to.all() - from.all();
    return new Shortage(
        last.micros(),
        span,
        longestWaitNanos(before.waitedNanos(), last.waitedNanos()) / 1000,
        percent(ticks - (to.idle() - from.idle()), ticks),
        percent(to.stolen() - from.stolen(), ticks),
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
      return stat.nice() < BULK_NICE
          && !stat.name().startsWith("tidemark-bulk")
          && !stat.name().contains("Compiler");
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

  private Map<Integer, Ticks> ticks() throws IOException {
    var byCore = new HashMap<Integer, Ticks>();
    for (String line : Files.readAllLines(proc.resolve("stat"))) {
      if (line.startsWith("cpu") && !line.startsWith("cpu ")) {
        // The core, then user, nice, system, idle, iowait, irq, softirq and steal.
        long[] fields =
            Stream.of(line.substring("cpu".length()).split(" ", -1))
                .mapToLong(Long::parseLong)
                .toArray();
        byCore.put(
            (int) fields[0],
            new Ticks(Arrays.stream(fields, 1, 9).sum(), fields[4] + fields[5], fields[8]));
      }
    }
    return byCore;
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

  private BitSet allowedCores() throws IOException {
    var cores = new BitSet();
    for (String range : ProcStat.status(process, "Cpus_allowed_list").split(",", -1)) {
      List<String> ends = List.of(range.split("-", -1));
      cores.set(Integer.parseInt(ends.getFirst()), Integer.parseInt(ends.getLast()) + 1);
    }
    return cores;
  }
}
