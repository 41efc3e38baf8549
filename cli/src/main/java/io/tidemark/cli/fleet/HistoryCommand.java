package io.tidemark.cli.fleet;

import io.tidemark.cli.Action;
import io.tidemark.cli.ClusterOptions;
import io.tidemark.cli.Quantities;
import io.tidemark.client.http.Call;
import io.tidemark.formats.Json;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    description =
        "List each change and build that has touched a key, with its time, writer and values.",
    footer = {
      "",
      "Examples:",
      "  tidemark history user-17",
      "  tidemark history user-17 --tag consent --since 2h"
    })
public final class HistoryCommand extends Action {
  /** An origin may have to read a day of log. */
  private static final Duration PATIENCE = Duration.ofMinutes(10);

  private static final int TAGS_SHOWN = 8;
  private static final int CHARS_SHOWN = 40;

  @Mixin ClusterOptions cluster;

  @Parameters(paramLabel = "KEY")
  String key;

  @Option(names = "--base64", description = "KEY is in Base64, for bytes that are not text.")
  boolean base64;

  @Option(names = "--tag", paramLabel = "NAME", description = "Only what concerns this tag.")
  @Nullable String tag;

  @Option(
      names = "--since",
      paramLabel = "TIME",
      converter = Quantities.Past.class,
      description = "From this time, or this long ago. Default: all that is kept.")
  @Nullable Instant since;

  @Option(names = "--limit", paramLabel = "N", description = "Only the latest N. Default: 200.")
  @Nullable Integer limit;

  static Call about(Object key, String path) {
    return Call.post(path).json(Json.bytes(Map.of("keys", List.of(key)))).patience(PATIENCE);
  }

  @Override
  public Integer call() throws IOException {
    JsonNode answer =
        cluster.ask(
            about(base64 ? Map.of("base64", key) : key, "/v1/history")
                .query("tag", tag)
                .query("since", since == null ? null : since.getEpochSecond())
                .query("limit", limit));
    var columns = new Columns("TIME", "POSITION", "WRITER", "WHAT", "TAGS");
    for (JsonNode entry : answer.path("entries")) {
      String op = entry.path("op").asString();
      columns.add(
          Instant.ofEpochSecond(entry.path("time").asLong())
              + (entry.has("time_in_doubt") ? " or later" : ""),
          entry.path("position"),
          entry.path("writer").stringValue(null),
          Set.of("build", "rollback", "revert").contains(op)
              ? op + ", version " + entry.path("version")
              : op,
          describe(entry));
    }
    long leftOut = answer.path("left_out").asLong();
    if (leftOut > 0) {
      progress("%,d earlier entries are left out: raise --limit, or give --tag".formatted(leftOut));
    }
    Instant from =
        since != null
            ? since.truncatedTo(ChronoUnit.SECONDS)
            : Instant.ofEpochSecond(answer.path("earliest").asLong());
    return result(
        answer,
        answer.path("entries").isEmpty()
            ? "Nothing has touched it since " + from + "."
            : columns.toString());
  }

  private static String describe(JsonNode entry) {
    JsonNode before = entry.path("before");
    JsonNode after = entry.path("after");
    if (before.isArray() || after.isArray()) {
      return before + " -> " + after; // Some name is not text.
    }
    var names = new TreeSet<>(before.propertyNames());
    names.addAll(after.propertyNames());
    var parts = new ArrayList<String>();
    if (before.isNull() != after.isNull()) {
      parts.add(after.isNull() ? "row removed" : "row added");
    }
    names.stream()
        .limit(TAGS_SHOWN)
        .forEach(name ->
            parts.add(
                "%s: %s -> %s"
                    .formatted(name, value(entry, "before", name), value(entry, "after", name))));
    if (names.size() > TAGS_SHOWN) {
      parts.add("and %d more".formatted(names.size() - TAGS_SHOWN));
    }
    return parts.isEmpty() ? "no difference" : String.join("; ", parts);
  }

  private static String value(JsonNode entry, String side, String name) {
    JsonNode deadline = entry.path(side + "_expires").path(name);
    String text = entry.path(side).has(name) ? entry.path(side).get(name).toString() : "none";
    return (text.length() > CHARS_SHOWN ? text.substring(0, CHARS_SHOWN) + "..." : text)
        + (deadline.isNumber() ? " until " + Instant.ofEpochSecond(deadline.asLong()) : "");
  }
}
