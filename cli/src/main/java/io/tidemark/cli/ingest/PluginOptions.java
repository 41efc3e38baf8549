package io.tidemark.cli.ingest;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that give properties, and the classes that they name. */
class PluginOptions {
  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "Properties for Kafka's consumer, a schema registry or a decoder.")
  @Nullable Path config;

  @Option(
      names = "--plugin",
      paramLabel = "JAR|DIR",
      description = "A jar, or a folder of jars, with classes that --config or --decoder names.")
  List<Path> plugins = new ArrayList<>();
}
