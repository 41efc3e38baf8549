package io.tidemark.cli.fleet;

import io.tidemark.cli.Action;
import io.tidemark.cli.ClusterOptions;
import io.tidemark.cli.Text;
import io.tidemark.client.http.Call;
import io.tidemark.formats.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    description = "Stop counting silent relays and subscribers. One counts again if it reports.",
    footer = {
      "",
      "Examples:",
      "  tidemark forget bidder-4711 bidder-4712",
      "  tidemark forget --silent-for 1h"
    })
public final class ForgetCommand extends Action {
  @Mixin ClusterOptions cluster;

  @Parameters(paramLabel = "NAME", description = "If any still reports, none is forgotten.")
  List<String> names = List.of();

  @Option(
      names = "--silent-for",
      paramLabel = "DURATION",
      description = "In place of names: all that have been silent for this long.")
  @Nullable Duration silentFor;

  @Override
  public Integer call() throws IOException {
    if (names.isEmpty() == (silentFor == null)) {
      throw usage("give either names or --silent-for");
    }
    Call call = Call.post("/v1/forget");
    if (names.size() == 1) {
      String name = names.getFirst();
      return result(
          cluster.order(call.query("name", name)), Text.printable(name) + " no longer counts.");
    }
    JsonNode answer =
        cluster.order(
            silentFor == null
                ? call.json(Json.mapper().writeValueAsBytes(Map.of("names", names)))
                : call.query("silent_for_ms", silentFor.toMillis()));
    int count = answer.path("forgotten").size();
    return result(answer, "Forgot %,d %s.".formatted(count, count == 1 ? "node" : "nodes"));
  }
}
