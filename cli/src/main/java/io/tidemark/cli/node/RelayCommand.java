package io.tidemark.cli.node;

import io.tidemark.cli.ClusterOptions;
import io.tidemark.core.Role;
import io.tidemark.server.RunningNode;
import io.tidemark.server.relay.RelayNode;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Runs a relay. */
@Command(
    name = "relay",
    description = "Run a relay, which passes changes and tables on to subscribers.",
    footer = {
      "",
      "Examples:",
      "  tidemark relay --dir data/relay --origin http://127.0.0.1:7402",
      "  tidemark relay --dir /var/lib/tidemark --zone east-1a --credentials pki/relay \\",
      "      --listen 0.0.0.0:7410 --http 0.0.0.0:7412 --origin https://o1:7402,https://o2:7402"
    })
public final class RelayCommand extends NodeCommand {
  @Mixin ClusterOptions cluster;
  @Mixin BulkOptions bulk;

  @Override
  RunningNode start() throws IOException {
    return RelayNode.start(
        options(Role.RELAY, cluster.urls(), cluster.credentials()), bulk.settings());
  }
}
