package io.tidemark.cli.node;

import io.tidemark.cli.ClusterOptions;
import io.tidemark.core.Role;
import io.tidemark.net.Urgency;
import io.tidemark.node.RunningNode;
import io.tidemark.server.relay.RelayNode;
import io.tidemark.stream.StreamSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a relay. */
@Command(
    name = "relay",
    description =
        "Run a relay, which passes changes and tables on to subscribers. Without --table it carries all that it is granted.",
    footer = {
      "",
      "Examples:",
      "  tidemark relay --dir data/relay --origin http://127.0.0.1:7402",
      "  tidemark relay --dir /var/lib/tidemark --zone east-1a --credentials pki/relay \\",
      "      --listen 0.0.0.0:7410 --http 0.0.0.0:7412 --origin https://o1:7402,https://o2:7402"
    })
public final class RelayCommand extends NodeCommand {
  private static final StreamSettings DEFAULTS = StreamSettings.defaults();
  private static final Duration SHORTEST_INTERVAL = Duration.ofMillis(1);

  @Mixin ClusterOptions cluster;
  @Mixin RelayOptions relays;
  @Mixin BulkOptions bulk;

  @Option(
      names = "--frame-interval",
      paramLabel = "DURATION",
      description =
          "The least time between frames to subscribers, from 1ms to 100ms. Longer saves their processors, and delays changes. Default: 20ms.")
  Duration frameInterval = DEFAULTS.frameInterval();

  @Override
  RunningNode start() throws IOException {
    Duration longest = DEFAULTS.longestFrameInterval();
    if (frameInterval.compareTo(SHORTEST_INTERVAL) < 0 || frameInterval.compareTo(longest) > 0) {
      throw usage(
          "--frame-interval must be from %dms to %dms"
              .formatted(SHORTEST_INTERVAL.toMillis(), longest.toMillis()));
    }
    Urgency.demoteCompiler();
    return RelayNode.start(
        options(Role.RELAY, cluster.urls(), cluster.credentials()),
        relays.urls(cluster),
        bulk.settings(),
        DEFAULTS.withFrames(frameInterval, DEFAULTS.frameTimePerChild()),
        Set.copyOf(cluster.tables()));
  }
}
