package io.tidemark.cli.node;

import io.tidemark.cli.ClusterOptions;
import io.tidemark.core.Role;
import io.tidemark.node.RunningNode;
import io.tidemark.server.tables.TableServerNode;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Runs a table server. */
@Command(
    name = "table-server",
    description =
        "Run a table server, which holds some groups of each placed table for the origins. A cluster needs three or more.",
    footer = {
      "",
      "Examples:",
      "  tidemark table-server --dir data/table-server --origin http://127.0.0.1:7402",
      "  tidemark table-server --dir /var/lib/tidemark --zone east-1a --credentials pki/table-server \\",
      "      --listen 0.0.0.0:7430 --http 0.0.0.0:7432 --origin https://o1:7402,https://o2:7402"
    })
public final class TableServerCommand extends NodeCommand {
  @Mixin ClusterOptions cluster;
  @Mixin BulkOptions bulk;

  @Override
  RunningNode start() throws IOException {
    if (isGiven("--table")) {
      throw usage("a table server serves every placed table, and takes no --table");
    }
    return new TableServerNode(
        options(Role.TABLE_SERVER, cluster.urls(), cluster.credentials()), bulk.settings());
  }
}
