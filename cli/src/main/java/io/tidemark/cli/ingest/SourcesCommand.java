package io.tidemark.cli.ingest;

import io.tidemark.cli.Action;
import io.tidemark.cli.ClusterOptions;
import io.tidemark.cli.Text;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.formats.Json;
import io.tidemark.transfer.Ticket;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** Lists and retires sources. */
@Command(
    description = "List the sources and their offsets.",
    subcommands = SourcesCommand.Retire.class,
    footer = {"", "Example:", "  tidemark sources"})
public final class SourcesCommand extends Action {
  @Mixin ClusterOptions cluster;

  @Override
  public Integer call() throws IOException {
    JsonNode answer = cluster.ask(Call.get("/v1/sources"));
    String text =
        answer
            .path("sources")
            .valueStream()
            .map(SourcesCommand::line)
            .collect(Collectors.joining("\n"));
    return result(
        answer, text.isEmpty() ? "The table %s has no sources.".formatted(cluster.table()) : text);
  }

  private static String line(JsonNode source) {
    return "%s  offset %d, %d set aside, last wrote %s%s%s"
        .formatted(
            Text.printable(source.path("name").asString()),
            source.path("offset").asLong(),
            source.path("set_aside").asLong(),
            source.path("last_contact").asString(),
            source.path("retired").asBoolean() ? ", retired" : "",
            source.path("passed_over").isEmpty()
                ? ""
                : ", fields passed over: " + Text.printable(source.path("passed_over").toString()));
  }

  @Command(
      name = "retire",
      description =
          "Stop warning that sources are silent. Each keeps its offset, and counts again if it writes.",
      footer = {"", "Example:", "  tidemark sources retire tags-{0..15}"})
  static final class Retire extends Action {
    @Mixin ClusterOptions cluster;

    @Parameters(paramLabel = "NAME", arity = "1..*")
    List<String> names;

    @Option(
        names = "--source",
        description = "A name of both a feed and a source means the source.")
    boolean meansSource;

    @Override
    public Integer call() throws IOException {
      try (Origins origins = cluster.connect()) {
        names.forEach(name ->
            Ticket.once(
                origins,
                Call.post("/v1/sources/retire").query("name", name).query("source", meansSource)));
        return result(
            Json.object("retired", names),
            "Retired " + Text.printable(String.join(", ", names)) + ".");
      }
    }
  }
}
