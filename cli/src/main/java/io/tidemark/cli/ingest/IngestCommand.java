package io.tidemark.cli.ingest;

import picocli.CommandLine.Command;

/** The parent of the connectors. */
@Command(
    name = "ingest",
    description = "Feed another system's changes into the log, exactly once.",
    subcommands = KafkaCommand.class,
    footer = {
      "",
      "Example:",
      "  tidemark ingest kafka --bootstrap-server kafka-1:9092 --topic tags"
    })
public final class IngestCommand {}
