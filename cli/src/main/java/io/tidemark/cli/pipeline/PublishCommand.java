package io.tidemark.cli.pipeline;

import io.tidemark.api.publish.Guess;
import io.tidemark.api.publish.Merged;
import io.tidemark.api.publish.PublishRequest;
import io.tidemark.api.publish.PublishResult;
import io.tidemark.cli.Action;
import io.tidemark.cli.ClusterOptions;
import io.tidemark.cli.StorePaths;
import io.tidemark.cli.fleet.RolloutWait;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.core.Features;
import io.tidemark.formats.Json;
import io.tidemark.formats.table.TableColumns;
import io.tidemark.formats.table.TableFile;
import io.tidemark.formats.table.TableOptions;
import io.tidemark.transfer.Failure;
import io.tidemark.transfer.Replies;
import io.tidemark.transfer.backup.StateExport;
import io.tidemark.transfer.upload.LostParts;
import io.tidemark.transfer.upload.Merge;
import io.tidemark.transfer.upload.StampFile;
import io.tidemark.transfer.upload.Upload;
import io.tidemark.transfer.upload.UploadPart;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.Stack;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** Publishes a build, trying again elsewhere when an origin fails. */
@Command(
    name = "publish",
    description = "Publish a table that reflects exactly the changes up to a position.",
    sortOptions = false,
    footer = {
      "",
      "Examples:",
      "  tidemark publish first.jsonl --at 0 --wait",
      "  cp input/_stamp.json build/ && tidemark publish build/ --id nightly-2027-01-05",
      "  tidemark publish changed.jsonl --changed-only --stamp input/",
      "  tidemark publish scores/ --merge --stamp input/ --replace lookalike:",
      "  tidemark publish third/ --part 3/8 --id nightly-2027-01-05 --stamp input/ --expect-rows 90000000",
      "  tidemark publish build/ --at-offsets offsets.json --tags-column tags --dry-run"
    })
public final class PublishCommand extends Action {
  @Parameters(
      arity = "1..*",
      paramLabel = "FILE",
      converter = StorePaths.class,
      description = "Files or folders of parts: .jsonl, .csv or .parquet, plain, .gz or .zst.")
  List<Path> paths;

  @Option(
      names = "--stamp",
      paramLabel = "PATH",
      converter = StorePaths.class,
      description =
          "A stamp file, or a folder with a _stamp.json. Default: the one in the build's folder.")
  @Nullable Path stampPath;

  @Option(
      names = "--at",
      paramLabel = "P",
      description = "The last position that the table reflects.")
  @Nullable Long at;

  @Option(
      names = "--at-offsets",
      paramLabel = "FILE",
      converter = StorePaths.class,
      description =
          "A JSON object with each source's last offset in the build. --at then covers only changes with no source, and defaults to 0.")
  @Nullable Path offsets;

  @Option(
      names = "--changed-only",
      description =
          "The files hold only the rows that differ from the stamp's cut. The line {\"key\": K, \"deleted\": true} removes one.")
  boolean changedOnly;

  @Option(
      names = "--merge",
      description =
          "Each line sets only the tags that it names in the cut's row, and null removes one. All else is as with --changed-only.")
  boolean merge;

  @Option(
      names = "--replace",
      paramLabel = "PREFIX",
      description =
          "With --merge, a line also removes its row's other tags that begin with this, such as seg:.")
  List<String> replaced = new ArrayList<>();

  @Option(
      names = "--wait",
      description = "Return only once every subscriber that is in touch serves it.")
  boolean waits;

  @Option(
      names = "--force",
      arity = "0..1",
      split = ",",
      paramLabel = "CHECK",
      preprocessor = BareForce.class,
      description =
          "Pass every check that is a guess, or only those named: size, table, content, parts, cut, older, reverted, offsets, sourceless, reused, seam, window, gap, replayed, former.")
  List<Guess> force = new ArrayList<>();

  @Option(
      names = "--dry-run",
      description = "Check it and report what would change, but publish nothing.")
  boolean dryRun;

  @Option(
      names = "--expect-rows",
      paramLabel = "N",
      description = "Refuse unless the files hold exactly N rows.")
  @Nullable Long expectRows;

  @Option(names = "--hold", description = "Stop the rollout after the canaries.")
  boolean hold;

  @Option(names = "--one-wave", description = "Switch the whole fleet at once, with no canaries.")
  boolean oneWave;

  @Option(
      names = "--id",
      paramLabel = "ID",
      description = "Publishing the same rows again with the same id publishes once.")
  String id = UUID.randomUUID().toString();

  @Option(
      names = "--part",
      paramLabel = "I/N",
      description =
          "Be the Ith of N commands that upload one build at the same time, each with its own files and all with the same --id, stamp and options.")
  @Nullable String partText;

  @Option(
      names = "--attempt",
      paramLabel = "TEXT",
      description =
          "With --part, names one run of the job, so that its parts join none that are left from another.")
  String attempt = "";

  @Option(
      names = "--writer",
      paramLabel = "NAME",
      description =
          "The publisher's name, for `versions` and blocks. A certificate's own name wins.")
  @Nullable String writer;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "6h",
      description = "Give up after this long. Default: 6h.")
  Duration timeout;

  @Option(
      names = "--key-column",
      paramLabel = "NAME",
      defaultValue = "key",
      description = "The key's column in CSV and Parquet. Default: key.")
  String keyColumn;

  @Option(
      names = "--tags-column",
      paramLabel = "NAME",
      description = "A Parquet map, struct or list that holds the tags.")
  @Nullable String tagsColumn;

  @Option(
      names = "--prefix",
      paramLabel = "COLUMN=TEXT",
      description =
          "How the tags of a Parquet list or map begin, such as segments=seg:. Default: the column's name and a colon.")
  Map<String, String> prefixes = new HashMap<>();

  @Option(
      names = "--name-field",
      paramLabel = "NAME",
      description = "The field that is a tag's name, in a list of pairs.")
  @Nullable String nameField;

  @Option(
      names = "--expires-column",
      paramLabel = "NAME",
      description =
          "What holds deadlines, in Unix seconds: a Parquet map by tag, a field of the entries of --tags-column, or a column with one for the whole row.")
  @Nullable String expiresColumn;

  @Option(
      names = "--values-are-deadlines",
      description =
          "Take each tag's value as its deadline, in Unix seconds, and leave the value empty.")
  boolean valuesAreDeadlines;

  @Option(
      names = "--expired-by",
      paramLabel = "SECONDS",
      description =
          "The Unix time by which the job dropped expired tags, or 0 if it dropped none. Whatever else it left out, it left out on purpose.")
  @Nullable Long expiredBy;

  @Option(
      names = "--keep-live-counters",
      description =
          "Where a correction of a counter cannot be told from a late record or an expiry, keep the live value instead of refusing the build.")
  boolean keepLiveCounters;

  @Option(
      names = "--format",
      paramLabel = "jsonl|csv|parquet",
      description = "For files whose names give no format.")
  TableFile.@Nullable Format format;

  @Mixin ClusterOptions cluster;

  @Override
  public Integer call() throws Exception {
    checkUsage();
    UploadPart part = part();
    StampFile stamp = stamp();
    if (merge && (stamp.offsets() != null || expiredBy != null || stamp.expiredBy() != null)) {
      throw usage(
          "--merge reads the rows at a cut itself, so it takes no offsets or expired_by: use the stamp of `tidemark cut --stamp`");
    }
    List<TableFile> files = TableFile.find(paths, format);
    try (Origins origins = cluster.connect();
        Merge merging = merge ? new Merge(files, replaced) : null) {
      var options =
          new TableOptions(
              keyColumn,
              tagsColumn,
              nameField,
              changedOnly || merge,
              expiresColumn,
              valuesAreDeadlines,
              prefixes,
              merge);
      boolean describes =
          (merge || !part.isWhole())
              && StateExport.features(origins).contains(Features.RELEASE_5_1);
      boolean compared = describes && !part.isWhole();
      var columns = TableColumns.of(files, options, !compared, PublishRequest.ANY_TAG);
      Set<String> timestamps = columns.timestampTags();
      // Origins of 0.4.1 refuse a request with either.
      boolean tells =
          (stamp.readAt() != null || !timestamps.isEmpty())
              && Replies.hasRelease5(Replies.tree(origins.call(Call.get("/v1/sources"))));
      Set<String> told = tells ? timestamps : null;
      PublishRequest request = request(stamp, files, expectedRows(stamp), told);
      if (request.checksParts() && !part.isWhole()) {
        throw usage(
            "no part sees all files, so only a count shows a lost one: give the rows of all parts together in the stamp or with --expect-rows, or add "
                + Guess.PARTS.flag());
      } else if (request.checksParts()) {
        LostParts.check(paths, files.stream().map(TableFile::path).toList());
      }
      if (compared) {
        var reading = new HashMap<>(columns.reading());
        reading.put("--attempt", attempt.isEmpty() ? "none" : attempt);
        request = request.readAs(reading, columns.unfit());
      }
      String advice = "Run it again with --id " + id + ", which publishes it at most once";
      var upload = new Upload(origins, timeout, advice, this::progress).by(writer).of(merging);
      JsonNode outcome;
      if (merging == null) {
        outcome = upload.publish(request, part, files, options);
      } else {
        merging.readJob(options, request.expectRows(), request.checksParts());
        Merged lines = describes ? merging.summary() : null;
        // The cut of a merge that was published may be gone.
        outcome = describes ? upload.findEarlier(request.mergedFrom(lines)).orElse(null) : null;
        if (outcome == null) {
          progress("laying the lines over the cut's rows");
          Merge.Rows rows = merging.layOverCut(origins, stamp);
          List<TableFile> whole = List.of(rows.file());
          outcome =
              upload.publish(
                  request(stamp, whole, rows.count(), told).mergedFrom(lines),
                  whole,
                  new TableOptions("key", null, null, true));
        }
      }
      long version;
      Object forPrograms;
      String forPeople;
      if (outcome.has("earlier")) {
        version = outcome.path("earlier").asLong();
        forPrograms = Json.object("version", version, "already_published", true);
        forPeople = "Version " + version + " was already published with this id.";
      } else {
        PublishResult result = Replies.as(PublishResult.class, outcome.path("result"));
        version = Objects.requireNonNullElse(result.version(), 0L);
        forPrograms = result;
        forPeople = Summary.of(result);
      }
      if (waits && !dryRun) {
        progress("version " + version + " is durable; waiting for the fleet");
        RolloutWait.await(origins, version, id, upload.left(), this::progress);
      }
      return result(forPrograms, forPeople);
    }
  }

  private UploadPart part() {
    if (partText != null && !isGiven("--id")) {
      throw usage("--part needs an --id, the same for all parts");
    }
    try {
      return partText == null ? UploadPart.WHOLE : UploadPart.parse(partText);
    } catch (IllegalArgumentException e) {
      throw usage("--part: " + e.getMessage());
    }
  }

  private void checkUsage() {
    if ((at != null && at < 0) || (expectRows != null && expectRows < 0)) {
      throw usage("--at and --expect-rows must be 0 or more");
    } else if (hold && oneWave) {
      throw usage("--hold stops after the canaries, and --one-wave has none");
    } else if (merge && partText != null) {
      throw usage("--merge takes no --part: give one command all the files");
    } else if (!replaced.isEmpty() && !merge) {
      throw usage("--replace needs --merge: without it, a line replaces its whole row");
    } else if (replaced.contains("")) {
      throw usage("--replace is empty, and would remove every other job's tags");
    } else if (id.isEmpty()) {
      throw usage("--id is empty");
    }
  }

  /** The stamp that came with the build, the one that was typed, or both if they agree. */
  private StampFile stamp() throws IOException {
    StampFile beside = StampFile.in(paths);
    StampFile file = stampPath == null ? beside : StampFile.read(stampPath);
    Map<String, Long> typed = offsets == null ? null : StampFile.readOffsets(offsets);
    if (file == null && at == null && typed == null) {
      throw usage(
          "the build has no stamp: copy into its folder the _stamp.json that `tidemark cut --stamp` wrote, or give --stamp PATH, --at P (0 for a first table that reflects no change) or --at-offsets FILE");
    } else if (file == null) {
      return new StampFile(null, null, at == null ? 0 : at, null, null, typed);
    } else if ((beside != null && !beside.placesAs(file))
        || (at != null && at != file.position())
        || (typed != null && !typed.equals(file.offsets()))) {
      throw new Failure(
          "the stamp that came with the build (position %d%s) is not the one given here: leave out --at, --at-offsets and --stamp, or delete the stale %s"
              .formatted(
                  Objects.requireNonNullElse(beside, file).position(),
                  Objects.requireNonNullElse(beside, file).offsets() == null
                      ? ""
                      : ", with offsets",
                  StampFile.NAME));
    }
    return beside != null && beside.rows() != null ? beside : file;
  }

  private @Nullable Long expectedRows(StampFile stamp) {
    if (expectRows != null && stamp.rows() != null && !expectRows.equals(stamp.rows())) {
      throw new Failure(
          "the stamp counts %d rows, and --expect-rows %d".formatted(stamp.rows(), expectRows));
    }
    return expectRows != null ? expectRows : stamp.rows();
  }

  /**
   * @param timestamps null to leave out all that origins of 0.4.1 do not know
   */
  private PublishRequest request(
      StampFile stamp,
      List<TableFile> files,
      @Nullable Long rows,
      @Nullable Set<String> timestamps) {
    if (expiredBy != null && stamp.expiredBy() != null && !expiredBy.equals(stamp.expiredBy())) {
      throw new Failure(
          "the stamp has expired_by %d, and --expired-by %d"
              .formatted(stamp.expiredBy(), expiredBy));
    }
    return PublishRequest.builder(
            stamp.position(), files.stream().map(TableFile::placePrefix).toList())
        .id(id)
        .offsets(stamp.offsets())
        .logId(stamp.logId())
        .expectRows(rows)
        .force(Set.copyOf(force))
        .dryRun(dryRun)
        .hold(hold)
        .oneWave(oneWave)
        .chain(stamp.chain())
        .epochs(stamp.epochs())
        .cut(stamp.cut())
        .point(stamp.point())
        .partial((changedOnly || merge) ? true : null)
        // A merge drops no tag for having expired, so each removal is meant.
        .expiredBy(
            merge ? Long.valueOf(0) : (stamp.expiredBy() != null ? stamp.expiredBy() : expiredBy))
        .readAt(timestamps == null ? null : stamp.readAt())
        .timestampTags(timestamps)
        .liveCounters(keepLiveCounters ? true : null)
        .build();
  }

  /** Keeps a bare {@code --force} from taking the file after it for its value. */
  static final class BareForce implements CommandLine.IParameterPreprocessor {
    @Override
    @SuppressWarnings("JdkObsolete") // The type is picocli's choice.
    public boolean preprocess(
        Stack<String> args,
        CommandLine.Model.CommandSpec command,
        CommandLine.Model.ArgSpec option,
        Map<String, Object> info) {
      List<String> words = Guess.ALL.stream().map(Guess::word).toList();
      // A folder may be called parts or table, so only these two can follow a space.
      if (!"=".equals(info.get("separator"))
          && (args.isEmpty() || !args.peek().matches("size|seam"))) {
        args.push(String.join(",", words));
      } else if (!args.isEmpty() && args.peek().equalsIgnoreCase("all")) {
        args.set(args.size() - 1, String.join(",", words));
      }
      return false;
    }
  }
}
