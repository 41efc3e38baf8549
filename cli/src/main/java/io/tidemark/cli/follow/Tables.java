package io.tidemark.cli.follow;

import io.tidemark.api.publish.PublishRequest;
import io.tidemark.api.write.Copy;
import io.tidemark.cli.Failure;
import io.tidemark.cli.Replies;
import io.tidemark.cli.WholeLines;
import io.tidemark.cli.backup.ErasureTransfer;
import io.tidemark.cli.backup.Seeding;
import io.tidemark.cli.pipeline.Upload;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.client.http.Reply;
import io.tidemark.core.Cursors;
import io.tidemark.formats.table.TableFile;
import io.tidemark.formats.table.TableOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Publishes the followed cluster's tables here, each under an id that names its version there. */
record Tables(Upstream upstream, Origins origins, Consumer<String> progress) {
  private static final String SEED = Seeding.FOLLOW;
  private static final Pattern ID = Pattern.compile(SEED + "-v(\\d+)-at-\\d+");
  private static final Duration EXPORT_PATIENCE = Duration.ofMinutes(5);
  private static final Duration TIMEOUT = Duration.ofHours(6);

  /** The log and version that this cluster has taken last; version 0 before the first. */
  record Followed(UUID log, long version) {}

  /** Starts an empty cluster's log where the followed one stands, unless that has been done. */
  Followed begin(boolean hasSource) throws IOException {
    JsonNode seed = get("/v1/seed").path("seed");
    if (!seed.isObject()) {
      Baseline first = Baseline.take(upstream);
      var sources = new ArrayList<>(first.sources());
      // Last, so that it exists only once all the others do.
      sources.add(
          new Cursors.Source(
              Copy.SOURCE,
              first.log().toString(),
              first.position(),
              -1,
              0,
              false,
              "",
              Copy.SOURCE,
              List.of()));
      first.releaseAt(upstream.origins());
      Seeding.sow(origins, SEED, first.log(), new Cursors(first.position(), sources, List.of()));
      seed = get("/v1/seed").path("seed");
    } else if (!seed.path("id").asString().equals(SEED) || !hasSource) {
      throw new Failure(
          "only an empty cluster can begin to follow another, and this one was seeded");
    }
    if (!seed.path("finished").asBoolean()) {
      copyErasures(UUID.fromString(seed.path("former_log").asString()));
    }
    origins.call(Call.post("/v1/seed/finish").query("id", SEED).query("table_later", true));
    long version = 0;
    for (JsonNode published : get("/v1/versions").path("versions")) {
      Matcher id = ID.matcher(published.path("id").asString(""));
      version = id.matches() ? Long.parseLong(id.group(1)) : version;
    }
    return new Followed(UUID.fromString(seed.path("former_log").asString()), version);
  }

  /** The list may be ahead of the seed: the copied log brings its last erasures again. */
  private void copyErasures(UUID log) throws IOException {
    JsonNode head = upstream.getIfKnown("/v1/cursors");
    if (head != null && head.path("cursors").hasNonNull("last_erasure")) {
      ErasureTransfer.sow(origins, SEED, ErasureTransfer.fetch(upstream.origins(), log, null));
    }
  }

  /**
   * Publishes a table.
   *
   * @param at the position here at which the copy stood at the state's position there
   * @param offsets null if the table holds every change up to that position
   */
  void publish(Baseline state, long at, @Nullable Map<String, Long> offsets) throws IOException {
    progress.accept(
        "copying version %d at position %d".formatted(state.version(), state.position()));
    Path file = Files.createTempFile("tidemark-follow-", ".jsonl");
    file.toFile().deleteOnExit();
    Call export =
        WholeLines.counted(Call.get("/v1/export"))
            .query("at", state.position())
            .patience(EXPORT_PATIENCE);
    try {
      try (Reply reply = upstream.origins().open(export);
          var out = Files.newOutputStream(file)) {
        if (!Long.toString(state.version()).equals(reply.header("Tidemark-Version"))) {
          throw new Failure(
              "the followed cluster has changed its version while version %d was being copied"
                  .formatted(state.version()));
        }
        WholeLines.of(upstream.origins(), export, reply).transferTo(out);
      }
      Upstream.requireLog(state.log(), upstream.look().log());
      List<TableFile> table = TableFile.find(List.of(file), null);
      List<String> places = table.stream().map(TableFile::placePrefix).toList();
      var request =
          PublishRequest.trusted(id(state), at, offsets, places, null, /* oneWave= */ false);
      new Upload(origins, TIMEOUT, "Run the command again", progress)
          .publish(request, table, TableOptions.DEFAULTS);
    } finally {
      Files.delete(file);
    }
    state.releaseAt(upstream.origins());
  }

  private static String id(Baseline state) {
    return SEED + "-v" + state.version() + "-at-" + state.position();
  }

  private JsonNode get(String path) {
    return Replies.tree(origins.call(Call.get(path)));
  }
}
