package io.tidemark.cli.local;

import io.tidemark.cli.Action;
import io.tidemark.core.TableName;
import io.tidemark.formats.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Starts and stops a cluster on this machine. */
@Command(
    name = "local",
    description = "Run a cluster on this machine, each node in its own process.",
    subcommands = {LocalCommand.Up.class, LocalCommand.Start.class, LocalCommand.Down.class},
    footer = {
      "",
      "Examples:",
      "  tidemark local up --dir /tmp/tm",
      "  tidemark local start --dir /tmp/tm relay-1",
      "  tidemark local down --dir /tmp/tm"
    })
public final class LocalCommand extends Action {
  @Override
  public Integer call() {
    throw usage("say which: up, start or down");
  }

  abstract static class InFolder extends Action {
    @Option(
        names = "--dir",
        required = true,
        paramLabel = "DIR",
        description = "The cluster's folder.")
    Path dir;
  }

  @Command(
      name = "up",
      description = "Start a cluster, and return once it takes writes. Nothing restarts a node.",
      showDefaultValues = true,
      footer = {
        "",
        "Example:",
        "  tidemark local up --dir /tmp/tm --relays 4 --subscribers 20 --zones 2 --secure"
      })
  static final class Up extends InFolder {
    @Option(names = "--origins", paramLabel = "N", description = "1, 3 or 5.")
    int origins = 3;

    @Option(names = "--relays", paramLabel = "N")
    int relays = 2;

    @Option(names = "--subscribers", paramLabel = "N")
    int subscribers = 4;

    @Option(
        names = "--table-servers",
        paramLabel = "N",
        description = "For placed tables, which need three.")
    int tableServers;

    @Option(names = "--zones", paramLabel = "N")
    int zones = 1;

    @Option(
        names = "--port-base",
        paramLabel = "N",
        description = "The first port; each node takes ten. By default, free ones from 7400.")
    @Nullable Integer portBase;

    @Option(
        names = "--log-retention",
        paramLabel = "DURATION",
        description = "How long the origins keep the log.")
    @Nullable Duration logRetention;

    @Option(names = "--secure", description = "Make credentials in DIR/credentials, and use TLS.")
    boolean secure;

    @Option(
        names = "--table",
        split = ",",
        paramLabel = "NAME",
        description =
            "What its subscribers hold, in place of default. Repeatable. They wait for `table create`.")
    List<TableName> tables = List.of();

    @Override
    public Integer call() throws IOException {
      if (origins != 1 && origins != 3 && origins != 5) {
        throw usage("--origins must be 1, 3 or 5");
      }
      if (tableServers < 0 || tableServers > 100) {
        throw usage("--table-servers must be from 0 to 100");
      }
      if (zones < 1 || Math.min(relays, subscribers) < 0 || (long) relays + subscribers > 2000) {
        throw usage("a local cluster has at least one zone, and 0 to 2,000 relays and subscribers");
      }
      var layout =
          new Layout(
              origins,
              relays,
              subscribers,
              zones,
              logRetention,
              secure,
              /* brief= */ false,
              tables,
              tableServers);
      if (portBase != null && (portBase < 1 || portBase > 0x10000 - layout.ports())) {
        throw usage("--port-base must leave room for " + layout.ports() + " ports");
      }
      try (var cluster = LocalCluster.openOrCreate(dir)) {
        progress(
            "starting " + (origins + relays + subscribers + tableServers) + " nodes in " + dir);
        cluster.up(layout, portBase);
        return result(cluster.description(), describe(cluster.description()));
      }
    }
  }

  /** The nodes, and how to point commands at them. */
  public static String describe(LocalCluster.Description cluster) {
    var text = new StringBuilder();
    for (LocalNode node : cluster.nodes()) {
      text.append(
          "%-16s %-4s pid %-8d %s%n".formatted(node.name(), node.zone(), node.pid(), node.http()));
    }
    text.append("\nexport TIDEMARK_ORIGIN=").append(cluster.origin());
    if (cluster.credentials() != null) {
      text.append("\nexport TIDEMARK_CREDENTIALS='")
          .append(cluster.credentials().replace("'", "'\\''"))
          .append("'");
    }
    return text.toString();
  }

  @Command(
      name = "start",
      description = "Start stopped nodes again, on their old folders and ports.")
  static final class Start extends InFolder {
    @Parameters(paramLabel = "NAME", arity = "1..*")
    List<String> names;

    @Override
    public Integer call() throws IOException {
      try (var cluster = LocalCluster.open(dir)) {
        List<String> started = cluster.start(names);
        names.stream()
            .filter(name -> !started.contains(name))
            .forEach(name -> progress(name + " is running already"));
        return result(
            Json.object("started", started),
            "started " + (started.isEmpty() ? "nothing" : String.join(", ", started)));
      }
    }
  }

  @Command(name = "down", description = "Stop every node. Their folders stay.")
  static final class Down extends InFolder {
    @Override
    public Integer call() throws IOException {
      try (var cluster = LocalCluster.open(dir)) {
        long stopped = cluster.down();
        return result(Json.object("stopped", stopped), "stopped " + stopped + " nodes");
      }
    }
  }
}
