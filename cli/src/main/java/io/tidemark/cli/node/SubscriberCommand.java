package io.tidemark.cli.node;

import io.tidemark.cli.ClusterOptions;
import io.tidemark.cli.Quantities;
import io.tidemark.client.Subscriber;
import io.tidemark.client.SubscriberBuilder;
import io.tidemark.core.Role;
import io.tidemark.node.RunningNode;
import io.tidemark.sidecar.SidecarNode;
import io.tidemark.store.TableSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a sidecar. */
@Command(
    name = "subscriber",
    description = "Run a subscriber, which holds the table and answers reads over HTTP and Redis.",
    footer = {
      "",
      "Examples:",
      "  tidemark subscriber --dir data/sub --origin http://127.0.0.1:7402 --resp 127.0.0.1:6379",
      "  tidemark subscriber --dir /var/lib/tidemark --zone east-1a --credentials pki/subscriber \\",
      "      --listen 0.0.0.0:7420 --resp /run/tidemark/redis.sock --origin https://o1:7402"
    })
public final class SubscriberCommand extends NodeCommand {
  @Mixin ClusterOptions cluster;
  @Mixin RelayOptions relays;
  @Mixin BulkOptions bulk;

  @Option(
      names = "--resp",
      paramLabel = "ADDRESS",
      description = "Answer Redis clients at HOST:PORT, or at the path of a Unix socket.")
  @Nullable String resp;

  @Option(
      names = "--memory-cap",
      paramLabel = "SIZE",
      converter = Quantities.Bytes.class,
      description = "The most memory for the table. Default: the container's limit less 400 MB.")
  @Nullable Long memoryCap;

  @Option(
      names = "--staging-cores",
      paramLabel = "SHARE",
      description = "The share of a core for fetching and staging versions. Default: 0.5.")
  @Nullable Double stagingCores;

  @Option(
      names = "--behind-after",
      paramLabel = "DURATION",
      description = "The staleness past which it reports `behind`. Default: 5s.")
  @Nullable Duration behindAfter;

  @Override
  RunningNode start() throws IOException {
    SubscriberBuilder builder = Subscriber.builder().relays(relays.urls(cluster));
    try {
      Optional.ofNullable(bulk.budget).ifPresent(builder::bulkBytesPerSecond);
      builder.memoryCapBytes(memoryCap == null ? TableSettings.sidecarCapBytes() : memoryCap);
      Optional.ofNullable(stagingCores).ifPresent(builder::stagingCores);
      Optional.ofNullable(behindAfter).ifPresent(builder::behindAfter);
    } catch (IllegalArgumentException e) {
      throw usage(String.valueOf(e.getMessage()));
    }
    return SidecarNode.start(
        options(Role.SUBSCRIBER, cluster.urls(), cluster.credentials()), builder, resp);
  }
}
