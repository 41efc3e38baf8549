package io.tidemark.rig.faults;

import io.tidemark.rig.cluster.Network;
import io.tidemark.rig.fleet.Cluster;
import io.tidemark.rig.fleet.Cores;
import io.tidemark.rig.fleet.Folders;
import io.tidemark.rig.fleet.Layout;
import io.tidemark.rig.fleet.Member;
import io.tidemark.rig.fleet.Member.Kind;
import io.tidemark.rig.history.Event;
import io.tidemark.rig.history.Event.Fault;
import io.tidemark.rig.history.Event.Healed;
import io.tidemark.rig.history.Outage;
import io.tidemark.rig.history.Recorder;
import io.tidemark.rig.roles.Driver;
import io.tidemark.rig.roles.NodeApi;
import io.tidemark.rig.roles.Pipeline;
import io.tidemark.rig.roles.Stall;
import io.tidemark.rig.roles.Waits;
import io.tidemark.rig.workload.Shape;
import io.tidemark.rig.workload.Workload;
import java.io.Closeable;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One small cluster under load, through a series of rounds. It must be level again after each. */
final class Campaign {
  private static final int ROWS = 3000;
  private static final int HTTP_WRITERS = 2;
  private static final int ROUNDS_PER_BACKUP = 5;
  private static final Duration QUIET = Duration.ofMillis(500);

  /** Nodes start again and again here, so starting cheaply matters more than running fast. */
  private static final List<String> QUICK_JVM =
      List.of(
          "-XX:+UseSerialGC",
          "-XX:TieredStopAtLevel=1",
          "-XX:ActiveProcessorCount=2",
          "-Xms48m",
          "-Xmx1g");

  /** What a campaign is made of. */
  record Plan(
      long seed,
      int rounds,
      int rate,
      boolean slices,
      boolean changedOnly,
      List<FaultKind> kinds,
      Duration patience,
      boolean expiry,
      boolean attached,
      boolean tables,
      boolean fairShares,
      @Nullable Duration soak) {
    /** A soak's disks can be flat only once the log is being dropped. */
    String retention() {
      if (soak != null) {
        return "3m";
      }
      return seed % 3 == 0 && !expiry ? "3s" : "48h";
    }

    /** How many times rarer reads and HTTP writes are, so that a long history can be checked. */
    int thinning() {
      return soak == null ? 1 : 10;
    }
  }

  /** When a round's faults strike. */
  private enum Moment {
    WRITES,
    PUBLISH,
    ROLLOUT,
    ROLLBACK
  }

  private final Plan plan;
  private final Cluster cluster;
  private final Driver driver;
  private final TableChurn tables;
  private final PrintWriter log;
  private final SplittableRandom random;
  private final Tally tally;
  private final ExecutorService background = Executors.newVirtualThreadPerTaskExecutor();

  private Campaign(
      Plan plan, Cluster cluster, Driver driver, TableChurn tables, PrintWriter log, Tally tally) {
    this.plan = plan;
    this.cluster = cluster;
    this.driver = driver;
    this.tables = tables;
    this.log = log;
    this.tally = tally;
    random = new SplittableRandom(plan.seed());
  }

  /** Runs it, leaving traces and logs in {@code out}. */
  static void run(Plan plan, Network network, Path out, Path work, Tally tally) throws IOException {
    var workload = new Workload(plan.seed(), ROWS, Shape.SEGMENTS, plan.expiry());
    var originFlags =
        List.of(
            "--wave-interval=300ms", "--disk-reserve=16MB", "--log-retention=" + plan.retention());
    var layout =
        new Layout(
            Map.of(Kind.ORIGIN, 3, Kind.RELAY, 2, Kind.SIDECAR, 2, Kind.EMBEDDED, 2),
            1 + (int) (plan.seed() & 1),
            plan.seed() % 4 == 0 ? work.resolve("pki") : null,
            workload,
            out,
            work,
            work,
            plan.attached() ? Folders.createShared() : null,
            Map.of(
                Kind.ORIGIN,
                originFlags,
                Kind.SIDECAR,
                plan.tables()
                    ? List.of("--table=default," + TableChurn.LASTING + "," + TableChurn.PASSING)
                    : List.of(),
                Kind.EMBEDDED,
                List.of(
                    "--read-every=" + 10 * plan.thinning() + "ms",
                    "--scan-every=" + plan.thinning() + "s",
                    "--slices=" + plan.slices())),
            Stream.of(Kind.values()).collect(Collectors.toMap(kind -> kind, _ -> QUICK_JVM)),
            new Cores(null, null, plan.fairShares()));
    var settings =
        new Driver.Settings(workload, plan.rate(), 4, 0, 0, work.resolve("build"), plan.patience());
    var volumes = new ArrayList<Closeable>();
    try (var recorder = new Recorder(layout.traces(), "driver", "driver");
        var cluster = new Cluster(layout, network, recorder);
        var soak = plan.soak() == null ? null : new Soak(cluster, plan.soak(), out);
        var log = new PrintWriter(Files.newBufferedWriter(out.resolve("logs/rounds.log")), true)) {
      if (plan.kinds().contains(FaultKind.FULL)) {
        for (List<Member> alike : cluster.byKind()) {
          volumes.add(Disks.mountSmall(alike.getFirst()));
        }
      }
      cluster.startServers();
      cluster.startSubscribers(Duration.ZERO);
      try (var driver =
              new Driver(settings, cluster.target().atNormalPriority(plan.fairShares()), recorder);
          var tables = new TableChurn(plan, cluster, out, work)) {
        new Campaign(plan, cluster, driver, tables, log, tally).run(soak);
      }
    } finally {
      for (Closeable volume : volumes) {
        volume.close();
      }
    }
  }

  private void run(@Nullable Soak soak) throws IOException {
    List<NodeApi> origins = cluster.members(Kind.ORIGIN).stream().map(cluster::api).toList();
    List<HttpWriter> writers =
        IntStream.range(0, HTTP_WRITERS)
            .mapToObj(i ->
                new HttpWriter(
                    "rig-" + i, origins, driver.ledger(), random.split(), 40 * plan.thinning()))
            .toList();
    try {
      driver.start();
      List<? extends Future<?>> writing = writers.stream().map(background::submit).toList();
      driver.pipeline().build(0, false);
      driver.pipeline().publish(false);
      if (plan.tables()) {
        tables.create(TableChurn.LASTING);
      }
      drivers().forEach(Driver::awaitLevel);
      for (int round = 0; soak == null ? round < plan.rounds() : soak.goesOn(); round++) {
        play(round);
      }
      writers.forEach(HttpWriter::stop);
      writing.forEach(writer -> await(writer, "a writer"));
      List<? extends Future<?>> ending =
          tables.all().stream().map(table -> background.submit(table::finish)).toList();
      driver.finish();
      ending.forEach(end -> await(end, "a table's traffic"));
      cluster.awaitEnd(plan.patience());
    } catch (Stall stall) {
      log("gave up: " + stall.getMessage());
      cluster
          .members(Kind.ORIGIN, Kind.RELAY, Kind.SIDECAR)
          .forEach(member -> log(member.name() + " " + cluster.api(member).status()));
    } finally {
      background.shutdownNow();
    }
  }

  private List<Driver> drivers() {
    return Stream.concat(Stream.of(driver), tables.all().stream().map(NamedTable::driver)).toList();
  }

  private void play(int round) throws IOException {
    Callable<?> tableChange = plan.tables() ? tables.prepare(round) : () -> round;
    Driver struck = plan.tables() ? drivers().get(random.nextInt(drivers().size())) : driver;
    Moment moment = Moment.values()[random.nextInt(Moment.values().length)];
    log("round " + (round + 1) + ", during " + moment);
    driver.phase("round " + (round + 1));
    cluster.note(new Fault(Event.now(), Outage.EVERYONE, "round"));
    if (round % ROUNDS_PER_BACKUP == 0) {
      for (Member member : cluster.members(Kind.values())) {
        Disks.backUp(member);
      }
    }
    Future<?> publishing = begin(moment, struck.pipeline(), plan.changedOnly() && round % 2 == 1);
    Future<?> changing = background.submit(tableChange);
    tally.injected(new Round(cluster, plan.kinds(), random.split(), this::log).play());
    long healed = System.nanoTime();
    awaitServers();
    await(publishing, "a publish");
    await(changing, "a table's creation or drop");
    long saved = driver.ledger().highest();
    if (!Waits.until(plan.patience(), () -> driver.ledger().highest() > saved)) {
      throw driver.ledger().stall("no write was saved after round " + (round + 1));
    }
    drivers().forEach(Driver::awaitLevel);
    List<String> holders = tables.awaitDrop();
    if (!holders.isEmpty()) {
      throw driver.ledger().stall("a dropped table is still held or awaited by " + holders);
    }
    tally.recovered(Duration.ofNanos(System.nanoTime() - healed));
    log(
        "level at version "
            + driver.ledger().version()
            + ", position "
            + driver.ledger().highest());
    cluster.note(new Healed(Event.now(), Outage.EVERYONE));
    Waits.sleep(QUIET);
  }

  /** Sets going whatever the faults are to interrupt, and returns at a random point of it. */
  private Future<?> begin(Moment moment, Pipeline pipeline, boolean changedOnly)
      throws IOException {
    if (moment == Moment.WRITES) {
      return CompletableFuture.completedFuture(moment);
    }
    if (moment == Moment.ROLLBACK) {
      Future<?> rollingBack = background.submit(pipeline::rollBack);
      Waits.sleep(Duration.ofMillis(random.nextInt(1000)));
      return rollingBack;
    }
    pipeline.build(
        List.of(0.02, 0.1, 0.5, 1.0).get(random.nextInt(4)), random.nextBoolean(), changedOnly);
    Future<?> publishing =
        background.submit(() -> {
          pipeline.publish(false);
          return moment;
        });
    if (moment == Moment.ROLLOUT) {
      await(publishing, "a publish");
    }
    Waits.sleep(Duration.ofMillis(random.nextInt(moment == Moment.PUBLISH ? 2000 : 700)));
    return publishing;
  }

  /** An origin may refuse to run on a damaged disk. Its operator then empties it, and so do we. */
  private void awaitServers() throws IOException {
    long deadline = System.nanoTime() + plan.patience().toNanos();
    List<Member> servers = cluster.members(Kind.ORIGIN, Kind.RELAY);
    while (!servers.stream().allMatch(server -> cluster.api(server).ready())) {
      for (Member server : servers) {
        if (!server.alive()) {
          log(server.name() + " has exited, and starts again with an empty disk");
          tally.replacedDisk();
          server.wipe();
          server.heal();
        }
      }
      if (System.nanoTime() - deadline > 0) {
        throw driver
            .ledger()
            .stall(
                "not ready after healing: "
                    + servers.stream()
                        .filter(server -> !cluster.api(server).ready())
                        .map(Member::name)
                        .toList());
      }
      Waits.sleep(Duration.ofMillis(100));
    }
  }

  private void await(Future<?> task, String what) {
    if (!Waits.until(plan.patience(), task::isDone)) {
      throw driver.ledger().stall(what + " did not end");
    }
    if (task.state() == Future.State.FAILED) {
      throw task.exceptionNow() instanceof Stall stall
          ? stall
          : driver.ledger().stall(what + " failed: " + task.exceptionNow());
    }
  }

  private void log(String line) {
    log.println(Instant.now() + " " + line);
  }
}
