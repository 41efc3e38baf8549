package io.tidemark.experiments.groups;

import io.tidemark.cli.LogLines;
import io.tidemark.core.TableName;
import io.tidemark.net.Address;
import io.tidemark.net.FileTrees;
import io.tidemark.net.Transport;
import io.tidemark.net.Urgency;
import io.tidemark.node.NodeHost;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** Runs the same entries through one group and through a group for each table, in one process. */
public final class Trial {
  private static final Duration PHASE = Duration.ofSeconds(6);

  /** Three members tick ten times a second each. */
  private static final Duration TICK = Duration.ofMillis(33);

  private static final Duration BEAT = Duration.ofMillis(5);
  private static final int BUSY_TABLES = 10;
  private static final int PIECES_IN_FLIGHT = 6;
  private static final byte[] PIECE = new byte[128 << 10];

  private final List<Group> groups = new ArrayList<>();
  private final ScheduledExecutorService timers = Executors.newScheduledThreadPool(1);
  private final AtomicLong floodBytes = new AtomicLong();

  private Trial() {}

  public static void main(String[] args) throws IOException, InterruptedException {
    LogLines.install();
    System.out.println(
        "| Groups | Load | Percent of a core an origin | Quiet commit, median ms | Worst | Lost | Flood, MB/s |");
    new Trial().run(1);
    new Trial().run(args.length == 0 ? 100 : Integer.parseInt(args[0]));
  }

  private void run(int count) throws IOException, InterruptedException {
    Path dir = Files.createTempDirectory("groups-");
    var nodes = new TreeMap<String, Transport>();
    try {
      for (String name : List.of("a", "b", "c")) {
        nodes.put(
            name, new Transport(Address.ANY_LOOPBACK_PORT, null, Urgency.LIVE, NodeHost::exit));
      }
      for (int i = 0; i < count; i++) {
        groups.add(new Group(count == 1 ? TableName.DEFAULT : new TableName("t" + i), nodes, dir));
      }
      while (!groups.stream().allMatch(Group::hasLeader)) {
        Thread.sleep(TICK);
      }
      addLoads();
    } finally {
      timers.shutdownNow();
      nodes.values().forEach(Transport::close);
      FileTrees.delete(dir);
    }
  }

  private void addLoads() throws InterruptedException {
    every(TICK, () -> groups.forEach(group -> group.commit(new byte[150])));
    Thread.sleep(PHASE);
    measure("Ticks");
    every(
        BEAT,
        () ->
            IntStream.range(0, BUSY_TABLES)
                .forEach(i -> groups.get(i % groups.size()).commit(new byte[1000])));
    Thread.sleep(PHASE);
    measure("And ten busy tables");
    IntStream.range(0, PIECES_IN_FLIGHT).forEach(_ -> flood());
    measure("And a flood");
  }

  private void every(Duration period, Runnable task) {
    var _ = timers.scheduleAtFixedRate(task, 0, period.toNanos(), TimeUnit.NANOSECONDS);
  }

  private void flood() {
    groups
        .getFirst()
        .commit(PIECE)
        .thenAcceptAsync(
            saved -> {
              floodBytes.addAndGet(saved ? PIECE.length : 0);
              flood();
            },
            timers);
  }

  private void measure(String load) throws InterruptedException {
    long cpu = cpuNanos();
    long start = System.nanoTime();
    var waits = new ArrayList<Long>();
    int lost = 0;
    while (System.nanoTime() - start < PHASE.toNanos()) {
      long sent = System.nanoTime();
      lost += groups.getLast().commit(new byte[100]).join() ? 0 : 1;
      waits.add(System.nanoTime() - sent);
      Thread.sleep(TICK);
    }
    Collections.sort(waits);
    double nanos = System.nanoTime() - start;
    System.out.printf(
        Locale.ROOT,
        "| %d | %s | %.0f | %.1f | %.1f | %d | %.0f |%n",
        groups.size(),
        load,
        100 * (cpuNanos() - cpu) / nanos / 3,
        waits.get(waits.size() / 2) / 1e6,
        waits.getLast() / 1e6,
        lost,
        floodBytes.get() * 1e3 / nanos);
  }

  private static long cpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }
}
