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
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a sidecar. */
@Command(
    name = "subscriber",
    description = "Run a subscriber, which holds tables and answers reads over HTTP and Redis.",
    footer = {
      "",
      "Examples:",
      "  tidemark subscriber --dir data/sub --origin http://127.0.0.1:7402 --resp 127.0.0.1:6379",
      "  tidemark subscriber --dir data/sub --table users --table spend --memory-cap spend=1GB",
      "  tidemark subscriber --dir data/sub --table ids:0/4",
      "  tidemark subscriber --dir /var/lib/tidemark --name bid-17 --credentials pki/bid-17 \\",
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
      names = "--share",
      paramLabel = "DIR",
      description =
          "Keep the tables in this folder on a tmpfs, for other processes to read in place. Takes over any that are there.")
  @Nullable Path share;

  @Option(
      names = "--memory-cap",
      paramLabel = "[TABLE=]SIZE",
      description =
          "The most memory for all tables, or with a name, the part that is set aside for that one. Repeatable. Default: the container's limit less 400 MB.")
  List<String> memoryCaps = List.of();

  @Option(
      names = "--drain-notice",
      paramLabel = "DURATION",
      description =
          "How long it goes on answering after /readyz falls, before it drops its rows for a version that fits only in their place. Default: 10s.")
  @Nullable Duration drainNotice;

  @Option(
      names = "--staging-cores",
      paramLabel = "SHARE",
      description =
          "The most cores for fetching and staging versions. Default: half of all, up to 4.")
  @Nullable Double stagingCores;

  @Option(
      names = "--behind-after",
      paramLabel = "DURATION",
      description = "The staleness past which it reports `behind`. Default: 5s.")
  @Nullable Duration behindAfter;

  @Option(
      names = "--frame-interval",
      paramLabel = "[TABLE=]DURATION",
      description =
          "Ask for the changes of all busy tables, or of one, this often, from 1ms to 100ms. Shorter costs more processor time. Repeatable. Default: as the relays send them.")
  List<String> frameIntervals = List.of();

  @Override
  RunningNode start() throws IOException {
    SubscriberBuilder builder = Subscriber.builder().relays(relays.urls(cluster)).share(share);
    try {
      Optional.ofNullable(bulk.budget).ifPresent(builder::bulkBytesPerSecond);
      if (!cluster.tablesAndSlices().isEmpty()) {
        builder.tables(cluster.tablesAndSlices());
      }
      builder.memoryCapBytes(TableSettings.sidecarCapBytes());
      setByTable(
          "--memory-cap",
          memoryCaps,
          Quantities::bytes,
          builder::memoryCapBytes,
          builder::memoryCapBytes);
      setByTable(
          "--frame-interval",
          frameIntervals,
          Quantities::duration,
          builder::frameInterval,
          builder::frameInterval);
      Optional.ofNullable(stagingCores).ifPresent(builder::stagingCores);
      Optional.ofNullable(drainNotice).ifPresent(builder::drainNotice);
      Optional.ofNullable(behindAfter).ifPresent(builder::behindAfter);
    } catch (IllegalArgumentException e) {
      throw usage(String.valueOf(e.getMessage()));
    }
    return SidecarNode.start(
        options(Role.SUBSCRIBER, cluster.urls(), cluster.credentials()), builder, resp);
  }

  private <T> void setByTable(
      String flag,
      List<String> values,
      Function<String, T> parse,
      Consumer<T> forAll,
      BiConsumer<String, T> forOne) {
    for (String given : values) {
      // A comma inside a number parts nothing.
      for (String each : given.split(",(?=[a-z])", -1)) {
        String[] parts = each.split("=", 2);
        try {
          T value = parse.apply(parts[parts.length - 1]);
          if (parts.length == 1) {
            forAll.accept(value);
          } else {
            forOne.accept(parts[0], value);
          }
        } catch (IllegalArgumentException e) {
          throw usage(flag + ": " + e.getMessage());
        }
      }
    }
  }
}
