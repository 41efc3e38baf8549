package io.tidemark.rig.fleet;

import io.tidemark.net.FileTrees;
import io.tidemark.rig.cluster.Isolation;
import io.tidemark.rig.cluster.Jvms;
import io.tidemark.rig.cluster.Network;
import io.tidemark.rig.fleet.Member.Kind;
import io.tidemark.rig.history.Recorder;
import io.tidemark.rig.kafka.KafkaFeed;
import io.tidemark.rig.report.Report;
import io.tidemark.rig.roles.Driver;
import io.tidemark.rig.roles.DriverOptions;
import io.tidemark.rig.roles.Outlet;
import io.tidemark.rig.roles.Script;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The whole job on one machine, checked and measured. */
@Command(
    name = "fleet",
    description =
        "Runs a cluster and a fleet through a refresh, checks their answers, and prints freshness and costs.")
public final class FleetCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private DriverOptions options;
  @Mixin private Folders folders;

  @Option(
      names = "--fleet-work",
      description = "As --work, for all but the origins, so that their syncs wait for nobody else.")
  private @Nullable Path fleetWorkParent;

  @Option(names = "--origins", description = "1, 3 or 5.")
  private int origins = 3;

  @Option(names = "--relays", description = "How many relays.")
  private int relays = 3;

  @Option(
      names = "--attached",
      description = "How many of the subscribers are agents, each read by a process that attaches.")
  private int attached;

  @Option(names = "--agent-flag", description = "One more flag for each agent. Repeatable.")
  private List<String> agentFlags = new ArrayList<>();

  @Option(names = "--zones", description = "Nodes of each role are dealt round the zones.")
  private int zones = 1;

  @Option(
      names = "--network",
      description = "loopback; or as root, namespaces, or reference for those with capped links.")
  private Network.Kind network = Network.Kind.LOOPBACK;

  @Option(names = "--steady", description = "The quiet time before and after the refresh.")
  private String steady = "15s";

  @Option(names = "--churn", description = "The percentage of rows that the rebuild changes.")
  private double churn = 10;

  @Option(names = "--rewrite", description = "Rewrite those rows whole, not just a few tags.")
  private boolean rewrite;

  @Option(names = "--cut-age", description = "The wait between the build and its publish.")
  private String cutAge = "5s";

  @Option(names = "--kill-relay", description = "Kill the busiest relay as the refresh goes out.")
  private boolean killRelay;

  @Option(names = "--freeze-relay", description = "Freeze the next busiest as well.")
  private boolean freezeRelay;

  @Option(names = "--kill-leader", description = "Kill the leader as the refresh goes out.")
  private boolean killLeader;

  @Option(names = "--freeze-leader", description = "Freeze the leader as the refresh goes out.")
  private boolean freezeLeader;

  @Option(names = "--scenario", description = "In place of the refresh: ${COMPLETION-CANDIDATES}.")
  private @Nullable Scenario scenario;

  @Option(
      names = "--script",
      description = "In place of all the steps; docs/internals/testing.md lists them.")
  private @Nullable String script;

  @Option(names = "--stagger", description = "The pause between subscribers' starts.")
  private Duration stagger = Duration.ofMillis(60);

  @Option(names = "--wave-interval", description = "The least time between a rollout's waves.")
  private String waveInterval = "0s";

  @Option(names = "--one-wave", description = "Send the refresh out in one wave, with no canaries.")
  private boolean oneWave;

  @Option(names = "--origin-flag", description = "One more flag for each origin. Repeatable.")
  private List<String> originFlags = new ArrayList<>();

  @Option(names = "--relay-flag", description = "One more flag for each relay. Repeatable.")
  private List<String> relayFlags = new ArrayList<>();

  @Option(
      names = "--subscriber-flag",
      description = "One more flag for each subscriber. Repeatable.")
  private List<String> subscriberFlags = new ArrayList<>();

  @Option(
      names = "--subscriber-jvm-flag",
      description = "One more flag for each subscriber's JVM. Repeatable.")
  private List<String> subscriberJvmFlags = new ArrayList<>();

  @Option(
      names = "--full-jvms",
      description = "Give subscribers the optimising compiler, and about twice the memory.")
  private boolean fullJvms;

  @Option(
      names = "--subscriber-cpus",
      paramLabel = "LIST",
      description = "Run subscribers on these cores, such as 6-31. Start the rig on the others.")
  private @Nullable String subscriberCpus;

  @Option(
      names = "--fair-shares",
      description = "Share the cores by subscriber, not by thread. Use with --subscriber-cpus.")
  private boolean fairShares;

  @Option(
      names = "--kafka",
      description = "Send the changes through a Kafka broker and the connector.")
  private boolean kafka;

  @Option(names = "--partitions", description = "Of that topic.")
  private int partitions = 16;

  @Option(names = "--tls", description = "Make credentials, and use them on every connection.")
  private boolean tls;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (network != Network.Kind.LOOPBACK && !Isolation.inside()) {
      return Isolation.rerun(spec);
    }
    if (network == Network.Kind.LOOPBACK && Ailments.areIn(script(0))) {
      throw new ParameterException(
          spec.commandLine(),
          "sick disks and links need root, and --network namespaces or reference");
    }
    Path out = folders.createOut();
    Path work = folders.createWork();
    Path fleetWork = fleetWorkParent == null ? work : Folders.createIn(fleetWorkParent);
    try {
      run(
          options.settings(
              network == Network.Kind.REFERENCE ? Network.SUBSCRIBER_MBIT : 0,
              fleetWork.resolve("build")),
          out,
          work,
          fleetWork);
    } finally {
      FileTrees.delete(work);
      FileTrees.delete(fleetWork);
    }
    return Report.print(out, System.out) ? 0 : 1;
  }

  private void run(Driver.Settings settings, Path out, Path work, Path fleetWork)
      throws IOException {
    if (attached < 0 || attached > settings.subscribers()) {
      throw new ParameterException(
          spec.commandLine(), "--attached must be from 0 to --subscribers");
    }
    originFlags.add("--wave-interval=" + waveInterval);
    if (scenario == Scenario.DROPPED_OFFSETS || scenario == Scenario.SOAK) {
      originFlags.add("--log-retention=10s");
    }
    var hosts = new Network(network);
    var layout =
        new Layout(
            Map.of(
                Kind.ORIGIN,
                origins,
                Kind.RELAY,
                relays,
                Kind.SIDECAR,
                attached,
                Kind.EMBEDDED,
                settings.subscribers() - attached),
            zones,
            tls ? work.resolve("pki") : null,
            settings.workload(),
            out,
            work,
            fleetWork,
            attached == 0 ? null : Folders.createShared(),
            Map.of(
                Kind.ORIGIN,
                originFlags,
                Kind.RELAY,
                relayFlags,
                Kind.SIDECAR,
                agentFlags,
                Kind.EMBEDDED,
                subscriberFlags),
            Map.of(
                Kind.ORIGIN,
                Jvms.flags("origin"),
                Kind.RELAY,
                Jvms.flags("relay"),
                Kind.SIDECAR,
                subscriberJvm(),
                Kind.EMBEDDED,
                subscriberJvm(settings.subscribers(), fleetWork)),
            new Cores(subscriberCpus, null, fairShares));
    String steps = script(settings.subscribers());
    System.err.println("starting; logs are in " + out.resolve("logs"));
    try (var recorder = new Recorder(layout.traces(), "driver", "driver");
        var cluster = new Cluster(layout, hosts, recorder);
        var ailments = new Ailments(cluster, steps);
        var feed =
            kafka ? new KafkaFeed(hosts, cluster.target(), recorder, out.resolve("logs")) : null) {
      cluster.startServers();
      Outlet outlet = feed == null ? null : feed.start(work.resolve("kafka"), partitions);
      cluster.startSubscribers(stagger);
      try (var driver = new Driver(settings, cluster.target(), recorder, outlet)) {
        var actions = new HashMap<>(new Mishaps(cluster, driver, ailments).actions());
        if (feed != null) {
          actions.putAll(feed.actions());
        }
        if (new Script(driver, actions).run(steps)) {
          cluster.awaitEnd(settings.patience());
        }
      }
    }
  }

  private List<String> subscriberJvm() {
    var flags =
        new ArrayList<>(fullJvms ? Jvms.flags("subscriber") : Jvms.flags("subscriber", "crowded"));
    flags.addAll(subscriberJvmFlags);
    return flags;
  }

  private List<String> subscriberJvm(int subscribers, Path fleetWork) throws IOException {
    List<String> flags = subscriberJvm();
    if (fullJvms || subscribers < SharedCode.FROM_SUBSCRIBERS) {
      return flags;
    }
    System.err.println("rehearsing, so that the subscribers can share their code");
    return SharedCode.prepare(fleetWork.resolve("shared"), flags);
  }

  private String script(int subscribers) {
    if (script != null) {
      return script;
    }
    String middle = scenario == null ? refresh() : scenario.steps(subscribers, steady);
    return Stream.of("build,publish,warm-up:5s,steady:" + steady, middle, "steady:" + steady)
        .filter(steps -> !steps.isEmpty())
        .collect(Collectors.joining(","));
  }

  private String refresh() {
    return (rewrite ? "rewrite:" : "build:")
        + churn
        + ("+wait:" + cutAge + ",publish")
        + (oneWave ? ":one-wave" : "")
        + (killRelay ? "+kill-relay" : "")
        + (freezeRelay ? "+freeze-relay" : "")
        + (killLeader ? "+kill-leader" : "")
        + (freezeLeader ? "+freeze-leader" : "");
  }
}
