package io.tidemark.rig.faults;

import io.tidemark.rig.fleet.Cluster;
import io.tidemark.rig.fleet.Member;
import io.tidemark.rig.roles.ProcStat;
import io.tidemark.rig.roles.UsageMeter;
import io.tidemark.rig.roles.Waits;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Paces a long campaign, and samples what its lasting processes use between rounds. */
final class Soak implements AutoCloseable {
  private static final Duration REST = Duration.ofSeconds(15);

  private final Cluster cluster;
  private final Duration length;
  private final List<Member> spared;
  private final PrintWriter samples;
  private final long startNanos = System.nanoTime();

  /** Spares one member of each kind, so it comes before they start. */
  Soak(Cluster cluster, Duration length, Path out) throws IOException {
    this.cluster = cluster;
    this.length = length;
    // The first of each kind has the disk that fills, which may end it.
    spared = cluster.byKind().stream().map(List::getLast).toList();
    spared.forEach(Member::spare);
    samples = new PrintWriter(Files.newBufferedWriter(samplesIn(out)), true);
    samples.println(Flatness.HEADER);
  }

  static Path samplesIn(Path out) {
    return out.resolve("usage.csv");
  }

  /** Rests after a round, takes a sample, and returns whether another round is due. */
  boolean goesOn() throws IOException {
    Waits.sleep(REST);
    for (Member member : spared) {
      sample(member.name(), member.pid());
      add(member.name(), "disk_kib", UsageMeter.bytes(member.place().dir().toFile()) / 1024);
    }
    for (Member agent : cluster.agents()) {
      sample(agent.name() + "-reader", cluster.readerPid(agent));
    }
    return elapsed().compareTo(length) < 0;
  }

  private void sample(String process, long pid) throws IOException {
    Path proc = Path.of("/proc", Long.toString(pid));
    add(process, "memory_kib", ProcStat.residentKib(proc));
    add(process, "threads", ProcStat.read(proc).threads());
    add(process, "descriptors", ProcStat.descriptors(proc));
  }

  private void add(String process, String measure, long value) {
    samples.printf("%d,%s,%s,%d%n", elapsed().toSeconds(), process, measure, value);
  }

  private Duration elapsed() {
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }

  @Override
  public void close() {
    samples.close();
  }
}
