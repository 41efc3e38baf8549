package io.tidemark.cli.demo;

import io.tidemark.cli.Action;
import io.tidemark.cli.Main;
import io.tidemark.cli.local.Layout;
import io.tidemark.cli.local.LocalCluster;
import io.tidemark.cli.local.LocalCommand;
import io.tidemark.cli.local.LocalNode;
import io.tidemark.client.http.Origins;
import io.tidemark.core.Role;
import io.tidemark.core.TableName;
import io.tidemark.formats.Json;
import io.tidemark.net.FileTrees;
import io.tidemark.transfer.Failure;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** The main job from start to finish, in about half a minute. */
@Command(
    name = "demo",
    description =
        "Start a local cluster, publish, stream, refresh, kill a relay, and check it all.",
    footer = {"", "Examples:", "  tidemark demo", "  tidemark demo --keep --secure"})
public final class DemoCommand extends Action {
  private static final int ROWS = 50_000;

  @Option(names = "--keep", description = "Leave the cluster running.")
  boolean keep;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "A new folder for it. Default: a temporary one.")
  @Nullable Path dir;

  @Option(names = "--port-base", paramLabel = "N", description = "The first of its 90 ports.")
  @Nullable Integer portBase;

  @Option(names = "--secure", description = "Use TLS and credentials throughout.")
  boolean secure;

  private final Map<String, @Nullable Object> figures = new LinkedHashMap<>();
  private final Map<String, String> environment = new HashMap<>();
  private final long startNanos = System.nanoTime();

  @Override
  public Integer call() throws Exception {
    Path folder = dir == null ? Files.createTempDirectory("tidemark-demo-") : dir.toAbsolutePath();
    if (Files.exists(folder.resolve("cluster.json"))) {
      throw new Failure(folder + " already holds a cluster: choose a new folder");
    }
    try (var cluster = LocalCluster.openOrCreate(folder)) {
      var onInterrupt = new Thread(cluster::down);
      Runtime.getRuntime().addShutdownHook(onInterrupt);
      try {
        tell("Starting 3 origins, 2 relays and 4 subscribers in %s", folder);
        cluster.up(
            new Layout(
                3,
                2,
                4,
                1,
                null,
                secure,
                /* brief= */ true,
                List.of(TableName.DEFAULT, DemoTraffic.SPEND),
                /* tableServers= */ 0),
            portBase);
        run(cluster, folder);
      } finally {
        if (!keep) {
          cluster.down();
        }
        Runtime.getRuntime().removeShutdownHook(onInterrupt);
      }
      if (keep) {
        figures.put("dir", folder.toString());
        figures.put("origin", cluster.description().origin());
        return result(
            figures,
            "%n%s%n%nThe dashboard is at %s/%nStop it all with: tidemark local down --dir %s"
                .formatted(
                    LocalCommand.describe(cluster.description()),
                    cluster.nodes(Role.ORIGIN).getFirst().http(),
                    folder));
      }
    }
    if (dir == null) {
      FileTrees.delete(folder);
    }
    return result(
        figures, "Stopped. `tidemark demo --keep` leaves the cluster up, with its dashboard.");
  }

  private void run(LocalCluster cluster, Path folder) throws Exception {
    var description = cluster.description();
    environment.put("TIDEMARK_ORIGIN", description.origin());
    environment.put(
        "TIDEMARK_CREDENTIALS", Objects.requireNonNullElse(description.credentials(), ""));
    try (Origins origins = cluster.connect();
        Origins spend = cluster.connect().table(DemoTraffic.SPEND)) {
      command("table", "create", DemoTraffic.SPEND.value(), "--no-builds");
      tell("Created the table spend, for money. Users go in the table default, which has builds");
      var fleet = new Fleet(origins, cluster.nodes(Role.SUBSCRIBER));
      var model = new DemoTable(new long[ROWS]);
      publish(model.save(folder.resolve("monday.jsonl"), 1), 0);
      long loaded = fleet.total("bulk_bytes_received");
      tell("Published %,d rows as version 1; each subscriber fetched %,d KB", ROWS, loaded / 4000);

      var traffic = new DemoTraffic(origins, spend, model);
      try (traffic) {
        Thread.sleep(Duration.ofSeconds(1));
        tell(
            "Streaming increments: all subscribers showed each within %d ms",
            watch("healthy_ms", fleet, traffic));
        record Cut(long position, DemoTable table) {}
        Cut cut =
            traffic.betweenWrites(
                () -> new Cut(command("cut").path("position").asLong(), model.copy()));
        tell(
            "Cut the log at %,d, and rebuilt the table from there with 10%% of rows corrected",
            cut.position());
        publish(cut.table().save(folder.resolve("tuesday.jsonl"), 2), cut.position());
        tell(
            "All serve version 2, with the %,d changes since the cut; each fetched %,d KB",
            traffic.position() - cut.position(),
            (fleet.total("bulk_bytes_received") - loaded) / 4000);
        killRelay(cluster, fleet, traffic);
      }
      fleet.awaitVisible(traffic.position());
      for (LocalNode subscriber : fleet.subscribers()) {
        fleet.check(subscriber, model, 2, traffic.position());
      }
      tell(
          "Checked every row of every subscriber after %,d changes: none lost, none doubled",
          traffic.position());
      new Fleet(spend, fleet.subscribers())
          .checkCounter(DemoTraffic.CAMPAIGN, "cents", traffic.cents());
      tell("The new build left spend alone: every subscriber shows all %,d cents", traffic.cents());
      figures.putAll(
          Json.object("ok", true, "rows", ROWS, "version", 2, "position", traffic.position()));
    }
  }

  private void killRelay(LocalCluster cluster, Fleet fleet, DemoTraffic traffic) throws Exception {
    LocalNode relay =
        Collections.max(
            cluster.nodes(Role.RELAY),
            Comparator.comparingInt(node -> fleet.status(node).path("children").asInt()));
    int children = fleet.status(relay).path("children").asInt();
    long loads = fleet.total("snapshot_loads");
    relay.kill();
    tell(
        "Killed %s and orphaned %d: all still showed each change within %d ms, with %d reloads",
        relay.name(),
        children,
        watch("relay_killed_ms", fleet, traffic),
        fleet.total("snapshot_loads") - loads);
    if (keep) {
      cluster.start(List.of(relay.name()));
    }
  }

  /**
   * Samples for two seconds, and returns the longest that a saved change took to show everywhere.
   */
  private long watch(String figure, Fleet fleet, DemoTraffic traffic) throws InterruptedException {
    long worst = 0;
    long end = System.nanoTime() + 2_000_000_000L;
    while (System.nanoTime() < end) {
      worst = Math.max(worst, fleet.awaitVisible(traffic.position()));
      Thread.sleep(20);
    }
    figures.put(figure, worst);
    return worst;
  }

  private void publish(Path file, long position) {
    command(
        "publish", file.toString(), "--at", Long.toString(position), "--wait", "--timeout", "90s");
  }

  private JsonNode command(String... args) {
    var out = new StringWriter();
    var err = new StringWriter();
    environment.put("TIDEMARK_JSON", "true");
    if (Main.run(environment, new PrintWriter(out), new PrintWriter(err), args) != 0) {
      throw new Failure(
          "`" + args[0] + "` failed: " + err.toString().lines().reduce("", (_, last) -> last));
    }
    return Json.mapper().readTree(out.toString());
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not worth a dependency.
  private void tell(String format, Object... values) {
    String line =
        "%5.1f s  ".formatted((System.nanoTime() - startNanos) / 1e9) + format.formatted(values);
    if (json()) {
      progress(line);
    } else {
      out().println(line);
    }
  }
}
