package io.tidemark.cli.fleet;

import io.tidemark.cli.Action;
import io.tidemark.cli.ClusterOptions;
import io.tidemark.client.http.Call;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.JsonNode;

@Command(
    description =
        "Let the subscribers of a former log give up their table and load this one's, in waves.",
    footer = {
      "",
      "After the origins were re-created and a table was published:",
      "  tidemark adopt"
    })
public final class AdoptCommand extends Action {
  @Mixin ClusterOptions cluster;

  @Override
  public Integer call() throws IOException {
    JsonNode answer = cluster.ask(Call.post("/v1/adopt"));
    return result(
        answer,
        "Adoption is open, and closes by itself. %s subscribers of a former log are heard from."
            .formatted(answer.path("subscribers")));
  }
}
