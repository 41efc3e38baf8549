package io.tidemark.rig.faults;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.net.FileTrees;
import io.tidemark.rig.check.Evidence;
import io.tidemark.rig.cluster.Isolation;
import io.tidemark.rig.cluster.Network;
import io.tidemark.rig.fleet.Folders;
import io.tidemark.rig.history.History;
import io.tidemark.rig.report.Report;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs campaigns side by side, and checks each one's history. */
@Command(
    name = "faults",
    description =
        "Kills, freezes, damages and cuts off real processes under load, and checks every promise.")
public final class FaultsCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private Folders folders;

  @Option(
      names = "--seed",
      description = "The first cluster's seed; the next gets the next number.")
  private long seed = 1;

  @Option(names = "--rounds", description = "Rounds in all.")
  private int rounds = 20;

  @Option(names = "--rounds-per-cluster", description = "Rounds before a new cluster is made.")
  private int roundsPerCluster = 10;

  @Option(
      names = "--parallel",
      description = "Clusters at once. Each needs about 3 cores and 2 GB.")
  private int parallel = Math.max(1, Runtime.getRuntime().availableProcessors() / 4);

  @Option(
      names = "--network",
      description = "namespaces or reference, which need root; or loopback, with no partitions.")
  private Network.Kind network = Network.Kind.NAMESPACES;

  @Option(names = "--rate", description = "Changes a second from each cluster's Java writer.")
  private int rate = 300;

  @Option(names = "--kinds", split = ",", description = "The faults to draw from.")
  private List<FaultKind> kinds = List.of(FaultKind.values());

  @Option(names = "--patience", description = "How long a cluster may take to recover.")
  private Duration patience = Duration.ofSeconds(90);

  @Option(
      names = "--expiry",
      description = "Give segments and counters lifetimes of a few seconds.")
  private boolean expiry;

  @Option(
      names = "--slices",
      description = "The embedded subscribers hold slices, and change them.")
  private boolean slices;

  @Option(
      names = "--changed-only",
      description = "In every second round, build from the changed rows alone.")
  private boolean changedOnly;

  @Option(
      names = "--attached",
      description = "Make the sidecars agents, and read them from processes that attach.")
  private boolean attached;

  @Option(
      names = "--tables",
      description =
          "The sidecars hold two more tables. One is dropped and created amid the faults.")
  private boolean tables;

  @Option(
      names = "--soak",
      description =
          "Play rounds against one cluster for this long. One process of each role is never"
              + " ended, and its memory, disk, threads and descriptors must stay flat.")
  private @Nullable Duration soak;

  /**
   * On too few cores, this keeps one node's stream from starving another's niced loads and builds.
   * It is off because that makes rounds milder. See journal/soak.md.
   */
  @Option(names = "--fair-shares", description = "Share the cores by process, not by thread.")
  private boolean fairShares;

  private final Tally tally = new Tally();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (network != Network.Kind.LOOPBACK && !Isolation.inside()) {
      return Isolation.rerun(spec);
    }
    var hosts = new Network(network);
    Path out = folders.createOut();
    List<FaultKind> possible =
        kinds.stream()
            .filter(kind -> network != Network.Kind.LOOPBACK || !kind.needsNamespaces())
            .toList();
    try (var pool = Executors.newFixedThreadPool(parallel)) {
      for (int done = 0; done < (soak == null ? rounds : 1); done += roundsPerCluster) {
        var plan =
            new Campaign.Plan(
                seed + done / roundsPerCluster,
                Math.min(roundsPerCluster, rounds - done),
                rate,
                slices,
                changedOnly,
                possible,
                patience,
                expiry,
                attached,
                tables,
                fairShares,
                soak);
        pool.execute(() -> runAndCheck(plan, hosts, out.resolve("seed-" + plan.seed())));
      }
    }
    System.out.println(tally.summary());
    return tally.passed() ? 0 : 1;
  }

  private void runAndCheck(Campaign.Plan plan, Network hosts, Path out) {
    var text = new ByteArrayOutputStream();
    var details = new PrintStream(text, true, UTF_8);
    try {
      Path work = folders.createWork();
      try {
        Campaign.run(plan, hosts, out, work, tally);
      } finally {
        FileTrees.delete(work);
      }
      boolean flat =
          soak == null || Flatness.check(Files.readAllLines(Soak.samplesIn(out)), System.out);
      if (check(out, details) && flat) {
        String played = soak == null ? plan.rounds() + " rounds" : "the soak";
        System.out.println("seed " + plan.seed() + ": " + played + " kept every promise");
        return;
      }
    } catch (IOException | RuntimeException e) {
      e.printStackTrace(details);
    }
    tally.failed();
    System.out.printf(
        "seed %d FAILED; see %s%s  The same faults again: bin/rig faults --seed %d --rounds %d --rounds-per-cluster %d --rate %d --patience %ds --network %s --kinds %s%s%n%n",
        plan.seed(),
        out.resolve("logs"),
        text.toString(UTF_8),
        plan.seed(),
        plan.rounds(),
        plan.rounds(),
        rate,
        patience.toSeconds(),
        network,
        plan.kinds().stream().map(FaultKind::name).collect(Collectors.joining(",")),
        (plan.expiry() ? " --expiry" : "")
            + (slices ? " --slices" : "")
            + (changedOnly ? " --changed-only" : "")
            + (attached ? " --attached" : "")
            + (tables ? " --tables" : "")
            + (soak == null ? "" : " --soak " + soak.toSeconds() + "s"));
  }

  private boolean check(Path out, PrintStream details) throws IOException {
    History main = History.read(out);
    boolean kept = check(main, details);
    if (tables) {
      try (Stream<Path> folders = Files.list(TableChurn.tracesBeside(out))) {
        for (Path folder : folders.sorted().toList()) {
          details.printf("Table %s:", folder.getFileName());
          kept &= check(History.read(folder).withOutagesOf(main), details);
        }
      }
    }
    return kept;
  }

  private boolean check(History history, PrintStream details) {
    var evidence = Evidence.of(history);
    tally.checked(evidence);
    return Report.printChecks(evidence, details);
  }
}
