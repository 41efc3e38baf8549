package io.tidemark.experiments.stream;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.net.FileTrees;
import io.tidemark.net.SystemClock;
import io.tidemark.rig.check.Freshness;
import io.tidemark.rig.cluster.Commands;
import io.tidemark.rig.cluster.Jvms;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Runs one {@link Plan}, and prints freshness and what a relay that stayed healthy spent. */
public final class Trial implements AutoCloseable {
  private static final int TIMELINE_SECONDS = 5;

  private record Spent(
      double cpuSeconds, double crowdCpuSeconds, long frames, long bytes, String kinds) {}

  private final Plan plan;
  private final List<String> arguments;
  private final List<Process> started = new ArrayList<>();
  private final List<Process> crowds = new ArrayList<>();

  private Trial(List<String> arguments) throws IOException, GeneralSecurityException {
    this.arguments = arguments;
    this.plan = Plan.parse(arguments.toArray(String[]::new));
    plan.issueCredentials();
  }

  public static void main(String[] given)
      throws IOException, InterruptedException, GeneralSecurityException {
    Path dir = Files.createTempDirectory("tidemark-trial");
    var arguments = new ArrayList<>(List.of(given));
    // The children connect while the log is still empty.
    Plan asked = Plan.parse(given);
    long connectNanos =
        5 * Plan.SECOND + (asked.atOnce ? 0 : asked.children) * Crowd.STAGGER.toNanos() * 5 / 4;
    arguments.addAll(
        List.of("--dir=" + dir, "--start=" + (SystemClock.INSTANCE.nanos() + connectNanos)));
    try (var trial = new Trial(arguments);
        var _ = new Source(trial.plan)) {
      System.out.println(String.join(" ", given) + ": " + trial.run());
    } finally {
      FileTrees.delete(dir);
    }
  }

  static void crash(Throwable failure) {
    failure.printStackTrace();
    Runtime.getRuntime().halt(1);
  }

  @Override
  public void close() {
    started.forEach(Process::destroyForcibly);
  }

  private String run() throws IOException, InterruptedException {
    for (int i = 0; i < plan.relays; i++) {
      List<String> pin =
          plan.relayCpus.isEmpty() ? List.of() : List.of("taskset", "-c", plan.relayCpus.get(i));
      start(pin, RelayProcess.class, Jvms.flags("relay"), i);
    }
    Process watched = started.getLast();
    Thread.sleep(Duration.ofSeconds(2));
    // A heap that grows, or is short of room, stalls all the children at once.
    String heap = 1024 + 2 * plan.tables().size() * plan.children / plan.crowds() + "m";
    List<String> flags =
        List.of("-XX:+UseZGC", "-XX:+AlwaysPreTouch", "-Xms" + heap, "-Xmx" + heap);
    for (int i = 0; i < plan.crowds(); i++) {
      crowds.add(start(List.of(), Crowd.class, flags, i));
    }

    if (plan.timeline) {
      Thread.ofPlatform().daemon().start(() -> printTimeline(started.getFirst()));
    }
    sleepUntil(plan.warmUpSeconds);
    Spent before = spent(watched);
    sleepUntil(plan.warmUpSeconds + plan.seconds / 2.0 + Math.random() / 10);
    switch (plan.fault) {
      case NONE -> {}
      case KILL -> started.getFirst().destroyForcibly();
      case FREEZE -> Commands.signal(started.getFirst().pid(), "STOP");
      case BOTH -> {
        Commands.signal(started.getFirst().pid(), "STOP");
        started.get(1).destroyForcibly();
      }
      case ALL -> started.subList(0, plan.relays).forEach(Process::destroyForcibly);
    }
    sleepUntil(plan.warmUpSeconds + plan.seconds);
    Spent after = plan.fault == Plan.Fault.ALL ? before : spent(watched);
    sleepUntil(plan.warmUpSeconds + plan.seconds + 1);

    return "%s; a relay: %.2f cores, %d frames/s, %.0f Mbit/s; the children: %.1f cores"
        .formatted(
            freshness(),
            (after.cpuSeconds - before.cpuSeconds) / plan.seconds,
            (after.frames - before.frames) / plan.seconds,
            (after.bytes - before.bytes) * 8e-6 / plan.seconds,
            (after.crowdCpuSeconds - before.crowdCpuSeconds) / plan.seconds);
  }

  private void printTimeline(Process relay) {
    try {
      for (Spent before = spent(relay); ; ) {
        Thread.sleep(Duration.ofSeconds(TIMELINE_SECONDS));
        Spent now = spent(relay);
        System.out.printf(
            "%3d s: %.2f cores, the children %.1f; %s%n",
            (SystemClock.INSTANCE.nanos() - plan.startNanos) / Plan.SECOND,
            (now.cpuSeconds - before.cpuSeconds) / TIMELINE_SECONDS,
            (now.crowdCpuSeconds - before.crowdCpuSeconds) / TIMELINE_SECONDS,
            now.kinds);
        before = now;
      }
    } catch (IOException | InterruptedException _) {
      // The trial is over.
    }
  }

  private void requireCrowds() throws IOException {
    for (int i = 0; i < crowds.size(); i++) {
      if (!crowds.get(i).isAlive()) {
        throw new IOException(
            "the children died: " + Files.readString(plan.dir.resolve("Crowd" + i + ".txt")));
      }
    }
  }

  /** For each marked change, the time until 99% and until all of the children had it. */
  private String freshness() throws IOException {
    var micros = new int[plan.marks()][plan.children];
    for (int i = 0; i < crowds.size(); i++) {
      crowds.get(i).getOutputStream().close();
      var in = new DataInputStream(new BufferedInputStream(crowds.get(i).getInputStream()));
      for (int child = i; child < plan.children; child += crowds.size()) {
        for (int[] mark : micros) {
          mark[child] = in.readInt();
        }
      }
    }
    Arrays.stream(micros).forEach(Arrays::sort);
    int[] most =
        Arrays.stream(micros)
            .mapToInt(mark -> mark[Freshness.rank99(plan.children)])
            .sorted()
            .toArray();
    int all = Arrays.stream(micros).mapToInt(mark -> mark[plan.children - 1]).max().orElseThrow();
    int settled = micros.length;
    while (settled > 0 && micros[settled - 1][Freshness.rank99(plan.children)] <= 250_000) {
      settled--;
    }
    return "to 99%%: median %.1f ms, worst %.1f ms, within 250 ms from %.1f s; to 100%%: worst %.1f ms"
        .formatted(
            most[most.length / 2] / 1e3,
            most[most.length - 1] / 1e3,
            (double) settled * plan.seconds / micros.length,
            all / 1e3);
  }

  private Process start(List<String> prefix, Class<?> main, List<String> flags, int index)
      throws IOException {
    var all = new ArrayList<>(arguments);
    all.add("--index=" + index);
    Path log = plan.dir.resolve(main.getSimpleName() + index + ".txt");
    var command = new ArrayList<>(prefix);
    command.addAll(Jvms.java(flags, main.getName(), all));
    started.add(new ProcessBuilder(command).redirectError(log.toFile()).start());
    return started.getLast();
  }

  private synchronized Spent spent(Process relay) throws IOException {
    requireCrowds();
    relay.getOutputStream().write('?');
    relay.getOutputStream().flush();
    String[] sent = relay.inputReader(UTF_8).readLine().split(" ", 3);
    return new Spent(
        cpuSeconds(relay),
        crowds.stream().mapToDouble(Trial::cpuSeconds).sum(),
        Long.parseLong(sent[0]),
        Long.parseLong(sent[1]),
        sent[2]);
  }

  private static double cpuSeconds(Process process) {
    return process.info().totalCpuDuration().orElseThrow().toMillis() / 1e3;
  }

  private void sleepUntil(double seconds) throws InterruptedException {
    Thread.sleep(
        Duration.ofNanos(
            plan.startNanos + (long) (seconds * Plan.SECOND) - SystemClock.INSTANCE.nanos()));
  }
}
