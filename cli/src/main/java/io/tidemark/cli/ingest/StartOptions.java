package io.tidemark.cli.ingest;

import io.tidemark.cli.StorePaths;
import io.tidemark.kafka.Placing;
import io.tidemark.kafka.Placing.Start;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that say where a topic starts. */
final class StartOptions {
  @Option(
      names = "--start-at",
      paramLabel = "earliest|latest|group|stamp",
      description =
          "Place the sources that have no place, and exit: before all that Kafka has, after it, where the group last saved, or where the stamp that created them says.")
  @Nullable Start at;

  @Option(
      names = "--start-after",
      paramLabel = "FILE",
      converter = StorePaths.class,
      description =
          "As --start-at, at the last offsets that the table holds: {\"tags-0\": 930, \"tags-1\": -1}.")
  @Nullable Path file;

  Placing placing() {
    return new Placing(at, file);
  }
}
