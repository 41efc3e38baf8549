package io.tidemark.cli.ingest;

import io.tidemark.kafka.ClientSetup;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that set up Kafka's clients. */
final class ClientOptions {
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

  @Option(names = "--config", paramLabel = "FILE", description = "Properties for Kafka's consumer.")
  @Nullable Path config;

  @Option(
      names = "--plugin",
      paramLabel = "JAR|DIR",
      description =
          "A jar, or a folder of jars, with classes that --config names, such as a login.")
  List<Path> plugins = new ArrayList<>();

  ClientSetup setup() {
    return new ClientSetup(brokers, group, config, plugins);
  }
}
