package io.tidemark.cli.fleet;

import io.tidemark.api.status.Words;
import io.tidemark.cli.Action;
import io.tidemark.cli.ClusterOptions;
import io.tidemark.cli.Quantities;
import io.tidemark.cli.Text;
import io.tidemark.client.Subscriber;
import io.tidemark.client.View;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.core.codec.Utf8;
import io.tidemark.formats.Json;
import io.tidemark.formats.JsonStreams;
import io.tidemark.formats.RowJson;
import io.tidemark.replica.Staleness;
import io.tidemark.store.DivergedException;
import io.tidemark.store.NotHeldException;
import io.tidemark.store.NotReadyException;
import io.tidemark.store.Row;
import io.tidemark.store.ViewExpiredException;
import io.tidemark.transfer.Replies;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.core.JsonGenerator;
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
      paramLabel = "NAME|URL",
      description = "Ask this subscriber, not an origin.")
  @Nullable String subscriber;

  @Option(
      names = "--attach",
      paramLabel = "DIR",
      description = "Read in place what a subscriber shares in this folder.")
  @Nullable Path attach;

  @Option(
      names = "--at-time",
      paramLabel = "TIME",
      converter = Quantities.Past.class,
      description = "The row as it was at this time, or this long ago.")
  @Nullable Instant atTime;

  private int showAsItWas(Object wanted, Instant time) throws IOException {
    if (attach != null || subscriber != null) {
      throw usage("only the origins know a row's past: leave out --attach and --subscriber");
    }
    JsonNode answer =
        cluster.ask(
            HistoryCommand.about(wanted, "/v1/history/read")
                .query("at_time", time.getEpochSecond()));
    Map<String, @Nullable Object> row = Json.object("key", wanted, "tags", answer.path("tags"));
    String text = answer.path("tags").isNull() ? "no such row" : Text.printable(Text.json(row));
    if (!json()) {
      progress(
          "version %s at position %s, as of %s"
              .formatted(
                  answer.path("version"),
                  answer.path("position"),
                  Instant.ofEpochSecond(answer.path("time").asLong())));
    }
    answer.properties().forEach(field -> row.put(field.getKey(), field.getValue()));
    return result(row, text);
  }

  private JsonNode ask(Object wanted) throws IOException {
    Call call = Call.post("/v1/read").json(Json.bytes(Map.of("keys", List.of(wanted))));
    try (Origins node =
        subscriber == null
            ? cluster.connect()
            : cluster.connectToSubscriber(subscriber, cluster.table())) {
      return Replies.tree(node.call(subscriber == null ? call : call.retryFor(Duration.ZERO)));
    }
  }

  /** Gives what a subscriber would answer. */
  private JsonNode readInPlace(Path folder) throws IOException {
    if (subscriber != null) {
      throw usage("give --attach or --subscriber, not both");
    }
    try (Subscriber tables = Subscriber.attach(folder);
        View view = tables.table(cluster.table().value()).view()) {
      Row row = view.get(base64 ? Base64.getDecoder().decode(key) : Utf8.bytes(key));
      Staleness staleness = view.staleness();
      var tags = new ByteArrayOutputStream();
      try (JsonGenerator out = JsonStreams.generator(tags)) {
        if (row == null) {
          out.writeNull();
        } else {
          RowJson.writeTags(out, row.tags());
        }
      }
      return Replies.tree(
          Json.bytes(
              Json.object(
                  "version",
                  view.version(),
                  "position",
                  view.position(),
                  "staleness_ms",
                  staleness.known() ? staleness.millis() : null,
                  "rows",
                  List.of(Replies.tree(tags.toByteArray())))));
    } catch (NotReadyException | NotHeldException | DivergedException | ViewExpiredException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  @Override
  public Integer call() throws IOException {
    Object wanted = base64 ? Map.of("base64", key) : key;
    if (atTime != null) {
      return showAsItWas(wanted, atTime);
    }
    JsonNode answer = attach == null ? ask(wanted) : readInPlace(attach);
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
