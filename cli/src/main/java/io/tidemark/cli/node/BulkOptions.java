package io.tidemark.cli.node;

import io.tidemark.bulk.BulkSettings;
import io.tidemark.cli.Quantities;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags of the bulk plane. */
final class BulkOptions {
  @Option(
      names = "--bulk-budget",
      paramLabel = "SIZE",
      converter = Quantities.Bytes.class,
      description =
          "The most bytes of tables a second, each way, such as 50MB. Default: whatever does not delay the stream.")
  @Nullable Long budget;

  BulkSettings settings() {
    return budget == null ? BulkSettings.defaults() : BulkSettings.defaults().withBudget(budget);
  }
}
