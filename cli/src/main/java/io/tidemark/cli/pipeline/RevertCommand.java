package io.tidemark.cli.pipeline;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.publish.Guess;
import io.tidemark.api.publish.PublishRequest;
import io.tidemark.api.publish.PublishResult;
import io.tidemark.api.publish.RevertReport;
import io.tidemark.cli.Action;
import io.tidemark.cli.ClusterOptions;
import io.tidemark.cli.Quantities;
import io.tidemark.cli.Text;
import io.tidemark.cli.WriterName;
import io.tidemark.cli.fleet.RolloutWait;
import io.tidemark.client.RefusedException;
import io.tidemark.client.UnavailableException;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.client.http.Reply;
import io.tidemark.core.Failures;
import io.tidemark.formats.Json;
import io.tidemark.formats.table.TableFile;
import io.tidemark.formats.table.TableOptions;
import io.tidemark.transfer.Failure;
import io.tidemark.transfer.NamelessFile;
import io.tidemark.transfer.Replies;
import io.tidemark.transfer.Ticket;
import io.tidemark.transfer.WholeLines;
import io.tidemark.transfer.upload.Upload;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Takes a cut, fetches the rows that would differ there, and publishes them as any job would. */
@Command(
    description = "Take back one writer's changes in a period, and keep everybody else's.",
    sortOptions = false,
    footer = {
      "",
      "Exits with 1 if it finds no change, or leaves any row NOT MENDED and publishes the others.",
      "",
      "Examples:",
      "  tidemark revert --writer etl --since 2h --dry-run",
      "  tidemark revert --writer etl --since 2027-01-05T14:30:00Z --until 2027-01-05T15:10:00Z --wait"
    })
public final class RevertCommand extends Action {
  private static final int SAMPLES_SHOWN = 10;

  @Option(
      names = "--writer",
      required = true,
      paramLabel = "NAME",
      converter = WriterName.class,
      description = "As `writers` lists it, or a feed's. '' stands for the writes with no name.")
  String writer;

  @Option(
      names = "--since",
      required = true,
      paramLabel = "TIME",
      converter = Quantities.Past.class,
      description = "The period's first second, or that long ago.")
  Instant since;

  @Option(
      names = "--until",
      paramLabel = "TIME",
      converter = Quantities.Past.class,
      description = "Its last second. Default: now.")
  @Nullable Instant until;

  @Option(
      names = "--over-builds",
      description = "Also take back a tag that a later build has changed.")
  boolean overBuilds;

  @Option(names = "--dry-run", description = "Report what would change, but publish nothing.")
  boolean dryRun;

  @Option(
      names = "--wait",
      description = "Return only once every subscriber that is in touch serves it.")
  boolean waits;

  @Option(names = "--one-wave", description = "Switch the whole fleet at once, with no canaries.")
  boolean oneWave;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "Give up after this long. Default: 6h.")
  Duration timeout = Duration.ofHours(6);

  @Mixin ClusterOptions cluster;

  @Override
  public Integer call() throws IOException, InterruptedException {
    String name = "cut-revert-" + UUID.randomUUID();
    try (Origins origins = cluster.connect();
        var file = new NamelessFile()) {
      JsonNode cut =
          Ticket.once(
              origins,
              Call.post("/v1/cuts").query("name", name).query("lifetime_ms", timeout.toMillis()));
      try {
        return publish(origins, cut, file.path(), fetch(origins, cut, file.path()));
      } finally {
        release(origins, name);
      }
    }
  }

  private static void release(Origins origins, String cut) {
    try {
      origins.call(Call.of("DELETE", "/v1/cuts/" + cut));
    } catch (RefusedException | UnavailableException e) {
      // It ends by itself.
    }
  }

  private RevertReport fetch(Origins origins, JsonNode cut, Path file) throws IOException {
    Call call =
        WholeLines.counted(Call.get(RevertReport.PATH))
            .query("at", cut.path("position").asLong())
            .query("log_id", cut.path("log_id").asString())
            .query("point", cut.path("point").stringValue(null))
            .query("writer", writer)
            .query("since", since.getEpochSecond())
            .query("until", until == null ? null : until.getEpochSecond())
            .query("over_builds", overBuilds ? true : null)
            .patience(timeout);
    try (Reply reply = origins.open(call);
        var lines = new BufferedReader(new InputStreamReader(WholeLines.of(reply), UTF_8));
        var rows = Files.newBufferedWriter(file)) {
      String last = Objects.requireNonNullElse(lines.readLine(), "");
      for (String next; (next = lines.readLine()) != null; last = next) {
        rows.append(last).append('\n');
      }
      return Replies.as(RevertReport.class, Replies.tree(last.getBytes(UTF_8)).required("revert"));
    } catch (IOException e) {
      throw new Failure(
          "nothing was reverted (" + Failures.describe(e) + "): run the command again", e);
    }
  }

  private int publish(Origins origins, JsonNode cut, Path file, RevertReport report)
      throws IOException, InterruptedException {
    Map<String, @Nullable Object> fields = Json.object("version", null, "revert", report);
    var lines = new ArrayList<>(List.of(describe(report)));
    if (report.barred() > 0) {
      lines.addFirst(barred(report));
    }
    if (report.contested() > 0) {
      lines.addFirst(contested(report));
    }
    // An origin of release 0.5.0 only counts the rows.
    if (report.needsVersion() || report.rows() > 0) {
      String id = "revert-" + UUID.randomUUID();
      var upload =
          new Upload(
              origins,
              timeout,
              "See `tidemark versions`. Running it again does no harm",
              this::progress);
      JsonNode outcome =
          upload.publish(
              request(id, cut, report.rows()).reverting(report.reverted()),
              List.of(TableFile.of(file, TableFile.Format.JSONL)),
              new TableOptions("key", null, null, true));
      Long version = outcome.path("earlier").asLong(0);
      if (outcome.has("result")) {
        PublishResult result = Replies.as(PublishResult.class, outcome.path("result"));
        version = result.version();
        fields.put("tags", result.tags());
        lines.addAll(Summary.tags(Objects.requireNonNull(result.tags())));
      }
      fields.put("version", version);
      lines.add(
          version == null
              ? "Dry run, nothing published."
              : "Published version %d. `tidemark rollback` undoes it.".formatted(version));
      if (version != null) {
        lines.add(
            "A job that has read those changes must start again from a new cut and an export.");
      }
      if (waits && version != null) {
        RolloutWait.await(origins, version, id, upload.left(), this::progress);
      }
    }
    if (!report.readAgain().isEmpty()) {
      lines.add(readAgain(report));
    }
    result(
        fields,
        String.join("\n", lines.stream().map(Text::printable).toList())
            .replace("`tidemark rollback`", cluster.table().inAdvice("`tidemark rollback`")));
    boolean leavesRows = report.barred() > 0 || (report.contested() > 0 && !overBuilds);
    return leavesRows || report.changes() == 0 ? 1 : 0;
  }

  /**
   * The rows lack changes from before their stamp on purpose, and may be any share of the table.
   */
  private PublishRequest request(String id, JsonNode cut, long rows) {
    return PublishRequest.builder(cut.path("position").asLong(), List.of("the revert's line"))
        .id(id)
        .logId(cut.path("log_id").asString())
        .expectRows(rows)
        .force(Set.of(Guess.SIZE, Guess.CONTENT, Guess.TABLE, Guess.SEAM))
        .dryRun(dryRun)
        .oneWave(oneWave)
        .chain(cut.path("chain").stringValue(null))
        .cut(cut.path("name").asString())
        .point(cut.path("point").stringValue(null))
        .partial(true)
        .expiredBy(0L)
        .build();
  }

  private String describe(RevertReport report) {
    return report.changes() == 0
        ? "The log has no change of '%s' in that period. Give a name that `tidemark writers` lists: a followed file's lines are under its certificate's or its --name, if it has one."
            .formatted(writer)
        : "Without the %,d changes of '%s' in that period, %,d rows differ."
            .formatted(report.changes(), writer, report.rows());
  }

  private String contested(RevertReport report) {
    String which =
        "a later version gave %,d of their tags a value that may owe something to the writer, or that the writer hid"
            .formatted(report.contested());
    return (overBuilds
                ? "%,d rows go back to values from before a build: %s."
                : "NOT MENDED: %,d rows may still hold the writer's values: %s. Run this again with --over-builds to give them their values from before that build.")
            .formatted(report.contestedRows(), which)
        + report.contestedSamples().stream()
            .limit(SAMPLES_SHOWN)
            .map(place -> (place.tag().isEmpty() ? "the row " : place.tag() + " in ") + place.key())
            .collect(Collectors.joining(", ", " Among them: ", ""));
  }

  private static String barred(RevertReport report) {
    return "NOT MENDED: %,d rows take no build, as their erasure stands or other writers' changes would not fit them. Erase them again, or correct them by writes. Among them: %s"
        .formatted(report.barred(), String.join(", ", report.barredSamples()));
  }

  private static String readAgain(RevertReport report) {
    return "The last whole build was stamped by offsets, so its job will read the same records again, from %s. Have it leave them out, and then publish once with --force=reverted."
        .formatted(String.join(", ", report.readAgain()));
  }
}
