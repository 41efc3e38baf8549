package io.tidemark.cli.fleet;

import io.tidemark.api.status.Words;
import io.tidemark.cli.Action;
import io.tidemark.cli.ClusterOptions;
import io.tidemark.cli.Text;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.formats.Json;
import io.tidemark.transfer.Replies;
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
    description = "Show a row, from an origin or from one subscriber.",
    footer = {
      "",
      "Examples:",
      "  tidemark get user-17",
      "  tidemark get user-17 --subscriber http://127.0.0.1:7422 --json"
    })
public final class GetCommand extends Action {
  @Mixin ClusterOptions cluster;

  @Parameters(paramLabel = "KEY")
  String key;

  @Option(names = "--base64", description = "KEY is in Base64, for bytes that are not text.")
  boolean base64;

  @Option(
      names = "--subscriber",
      paramLabel = "URL",
      description = "Ask this subscriber, not an origin.")
  @Nullable String subscriber;

  @Override
  public Integer call() throws IOException {
    Object wanted = base64 ? Map.of("base64", key) : key;
    Call call = Call.post("/v1/read").json(Json.bytes(Map.of("keys", List.of(wanted))));
    JsonNode answer;
    try (Origins node =
        subscriber == null
            ? cluster.connect()
            : cluster.connectToSubscriber(subscriber, cluster.table())) {
      answer = Replies.tree(node.call(subscriber == null ? call : call.retryFor(Duration.ZERO)));
    }
    JsonNode tags = answer.path("rows").path(0);
    JsonNode staleness = answer.path("staleness_ms");
    Map<String, @Nullable Object> row = Json.object("key", wanted, "tags", tags);
    String text = tags.isNull() ? "no such row" : Text.printable(Text.json(row));
    if (!json()) {
      progress(
          "version %s at position %s, %s"
              .formatted(
                  answer.path("version"),
                  answer.path("position"),
                  staleness.isNull()
                      ? "of unknown age"
                      : "at most " + Words.time(staleness.asLong()) + " old"));
    }
    List.of("version", "position", "staleness_ms")
        .forEach(name -> row.put(name, answer.path(name)));
    return result(row, text);
  }
}
