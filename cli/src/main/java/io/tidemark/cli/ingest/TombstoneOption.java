package io.tidemark.cli.ingest;

import io.tidemark.kafka.Tombstones;
import io.tidemark.kafka.Tombstones.Meaning;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flag that says what a record with no value means. Mix it in. */
final class TombstoneOption {
  @Option(
      names = "--tombstones",
      paramLabel = "delete|ignore",
      description =
          "A record with no value deletes the row of its key, or is passed over. Without this it is set aside.")
  @Nullable Meaning meaning;

  Tombstones value() {
    return new Tombstones(meaning);
  }
}
