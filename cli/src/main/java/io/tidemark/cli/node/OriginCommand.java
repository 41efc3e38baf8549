package io.tidemark.cli.node;

import io.tidemark.cli.Quantities;
import io.tidemark.client.http.Origins;
import io.tidemark.consensus.raft.Settings;
import io.tidemark.core.Role;
import io.tidemark.net.Address;
import io.tidemark.net.Tripwires;
import io.tidemark.net.tls.Credentials;
import io.tidemark.node.RunningNode;
import io.tidemark.publish.work.HeapTarget;
import io.tidemark.server.origin.OriginNode;
import io.tidemark.server.origin.OriginOptions;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs an origin. */
@Command(
    name = "origin",
    description =
        "Run an origin, one of the three or five that save changes and take published tables.",
    footer = {
      "",
      "Examples:",
      "  tidemark origin --dir data/origin                one member, for development",
      "  tidemark origin --dir /var/lib/tidemark --name o1 --zone east-1a --credentials pki/origin \\",
      "      --listen 0.0.0.0:7400 --http 0.0.0.0:7402 --peers o1=h1:7400,o2=h2:7400,o3=h3:7400"
    })
public final class OriginCommand extends NodeCommand {
  private static final OriginOptions DEFAULTS = OriginOptions.of(Map.of());

  @Option(
      names = "--peers",
      split = ",",
      paramLabel = "NAME=HOST:PORT",
      description =
          "The three or five members that form a cluster, the same on each. Default: a cluster of one.")
  Map<String, Address> peers = new LinkedHashMap<>();

  @Option(
      names = "--join",
      paramLabel = "URL[,URL...]",
      description =
          "In place of --peers: the HTTP addresses of a cluster. An empty origin waits for `tidemark origins add`.")
  List<String> join = List.of();

  @Option(
      names = "--credentials",
      paramLabel = "DIR",
      description = "A folder with ca.crt, tls.crt and tls.key.")
  @Nullable Path credentials;

  @Option(
      names = "--start-without",
      split = ",",
      paramLabel = "NAME@TERM",
      description =
          "Do not wait for this dead member, in the term that the waiting origin printed. Safe only if this origin's disk is intact and current.")
  Set<String> startWithout = new TreeSet<>();

  @Option(
      names = "--readdress",
      split = ",",
      paramLabel = "OLD=NEW",
      description = "Look for the member that the log has at one HOST:PORT at another.")
  Map<Address, Address> readdress = new LinkedHashMap<>();

  @Option(
      names = "--log-retention",
      paramLabel = "DURATION",
      description = "How long the log is kept. Default: 48h.")
  Duration logRetention = DEFAULTS.logRetention();

  @Option(
      names = "--wave-interval",
      paramLabel = "DURATION",
      description = "The time between a rollout's waves. Default: 30s.")
  Duration waveInterval = DEFAULTS.waveInterval();

  @Option(
      names = "--max-unready",
      paramLabel = "PERCENT",
      description =
          "The share of a slice's hosts in a zone that may be drained for a refresh at once, and at least one host. Default: 2, and up to 10 if a rollout would otherwise take over an hour.")
  @Nullable String maxUnready;

  @Option(
      names = "--max-writers",
      paramLabel = "N",
      description = "The cap on named writers. Default: ${DEFAULT-VALUE}.")
  int maxWriters = DEFAULTS.maxWriters();

  @Option(
      names = "--disk-reserve",
      paramLabel = "SIZE",
      converter = Quantities.Bytes.class,
      description = "Refuse writes with less free disk than this. Default: 256MiB.")
  long diskReserve = DEFAULTS.diskReserveBytes();

  /**
   * Keeps a running connector from writing first, which would make the restore be refused. Off by
   * default, as a new cluster takes writes before any table: see journal/backup.md.
   */
  @Option(
      names = "--await-restore",
      description = "While the cluster is empty, take no writes until `tidemark restore` is done.")
  boolean awaitRestore;

  /**
   * Saves each write a round trip between regions. Off by default, as it costs a hand-over and
   * gains nothing within one region: see journal/three-regions.md.
   */
  @Option(
      names = "--preferred-leader",
      description = "Lead whenever this origin is healthy. Give it to those nearest the writers.")
  boolean preferredLeader;

  @Option(
      names = "--max-downtime",
      paramLabel = "DURATION",
      description =
          "The longest outage for which a lone origin believes a clock that is not synchronised. Default: none, or any on loopback.")
  Duration maxDowntime = DEFAULTS.maxDowntime();

  @Mixin BulkOptions bulk;

  private List<String> joinUrls() {
    try {
      return join.isEmpty()
          ? join
          : Origins.parse(join, credentials != null).stream().map(URI::toString).toList();
    } catch (IllegalArgumentException e) {
      throw usage("--join: " + e.getMessage());
    }
  }

  private Set<String> waivedNames() {
    try {
      return Settings.namesIn(startWithout);
    } catch (IllegalArgumentException e) {
      throw usage(String.valueOf(e.getMessage()));
    }
  }

  @Override
  RunningNode start() throws IOException {
    if (!peers.isEmpty()) {
      Address own = name == null ? null : peers.get(name);
      if (own == null || (peers.size() != 3 && peers.size() != 5)) {
        throw usage("--peers must list three or five members, and --name must be one of them");
      }
      // The list already says where the others look for this member.
      listen = listen == null ? own : listen;
      advertise = advertise == null ? own.toString() : advertise;
    }
    if (!join.isEmpty() && !peers.isEmpty()) {
      throw usage("give either --peers or --join");
    }
    Set<String> waived = waivedNames();
    if (join.isEmpty() && !peers.keySet().containsAll(waived)) {
      throw usage("--start-without must name a member of --peers");
    }
    var addresses = new LinkedHashMap<String, String>();
    peers.forEach((member, address) -> addresses.put(member, address.toString()));
    var moves = new LinkedHashMap<String, String>();
    readdress.forEach((from, to) -> moves.put(from.toString(), to.toString()));
    double maxUnreadyPercent = maxUnreadyPercent();
    HeapTarget.set();
    Tripwires.start();
    return OriginNode.start(
        options(
            Role.ORIGIN, joinUrls(), credentials == null ? null : Credentials.load(credentials)),
        new OriginOptions(
            addresses,
            startWithout,
            moves,
            maxWriters,
            diskReserve,
            logRetention,
            waveInterval,
            bulk.settings(),
            awaitRestore,
            preferredLeader,
            maxDowntime,
            maxUnreadyPercent));
  }

  private double maxUnreadyPercent() {
    if (maxUnready == null) {
      return DEFAULTS.maxUnreadyPercent();
    }
    double percent =
        maxUnready.matches("\\d+(\\.\\d+)?%?")
            ? Double.parseDouble(maxUnready.replace("%", ""))
            : 0;
    if (percent <= 0 || percent > 100) {
      throw usage("--max-unready must be a percentage above 0, and at most 100");
    }
    return percent;
  }
}
