package io.tidemark.cli.pipeline;

import io.tidemark.api.publish.TagReport;
import io.tidemark.cli.Action;
import io.tidemark.cli.ClusterOptions;
import io.tidemark.client.http.Call;
import io.tidemark.transfer.Replies;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    description =
        "Compare two versions, each with all changes up to now: which tags rows gain, lose or change.",
    footer = {"", "Example:", "  tidemark diff 41 42"})
public final class DiffCommand extends Action {
  /** An origin reads both tables whole, and says nothing meanwhile. */
  private static final Duration PATIENCE = Duration.ofHours(1);

  @Mixin ClusterOptions cluster;

  @Parameters(index = "0", paramLabel = "A")
  long from;

  @Parameters(index = "1", paramLabel = "B")
  long to;

  @Override
  public Integer call() throws IOException {
    JsonNode diff =
        cluster.ask(Call.get("/v1/diff").query("from", from).query("to", to).patience(PATIENCE));
    var lines = new ArrayList<String>();
    lines.add(
        "Version %d against version %d, at position %s: %,d rows added, %,d removed, %,d changed."
            .formatted(
                to,
                from,
                diff.path("position"),
                diff.path("added").asLong(),
                diff.path("removed").asLong(),
                diff.path("changed").asLong()));
    lines.addAll(Summary.tags(Replies.as(TagReport.class, diff.path("tags"))));
    return result(diff, String.join("\n", lines));
  }
}
