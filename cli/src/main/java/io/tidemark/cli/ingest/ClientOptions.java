package io.tidemark.cli.ingest;

import io.tidemark.kafka.ClientSetup;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that set up Kafka's clients. */
final class ClientOptions extends PluginOptions {
  @Option(
      names = {"--bootstrap-server", "--brokers"},
      required = true,
      paramLabel = "HOST:PORT[,...]",
      description = "Kafka's brokers.")
  String brokers;

  @Option(
      names = "--group",
      paramLabel = "NAME",
      description =
          "Connectors in one group share the partitions. Default: tidemark-TOPIC, or with --table, tidemark-TOPIC:TABLE.")
  @Nullable String group;

  ClientSetup setup() {
    return new ClientSetup(brokers, group, config, plugins);
  }
}
