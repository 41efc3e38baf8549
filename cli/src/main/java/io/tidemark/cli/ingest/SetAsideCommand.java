package io.tidemark.cli.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.cli.Action;
import io.tidemark.cli.ClusterOptions;
import io.tidemark.cli.Text;
import io.tidemark.client.RefusedException;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.core.Limits;
import io.tidemark.formats.BytesJson;
import io.tidemark.formats.ChangeJson;
import io.tidemark.formats.FormatException;
import io.tidemark.formats.Json;
import io.tidemark.formats.JsonStreams;
import io.tidemark.kafka.ClientSetup;
import io.tidemark.kafka.UnusableRecord;
import io.tidemark.kafka.records.Parsed;
import io.tidemark.kafka.records.RecordReader;
import io.tidemark.transfer.Failure;
import io.tidemark.transfer.Replies;
import io.tidemark.transfer.Ticket;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** Lists, replays and dismisses the records that feeds could not use. */
@Command(
    description = {
      "List the records that feeds could not use. `check` warns until each is replayed or dismissed.",
      "--json shows their keys and values too."
    },
    subcommands = {SetAsideCommand.Replay.class, SetAsideCommand.Dismiss.class},
    footer = {"", "Example:", "  tidemark set-aside"})
public final class SetAsideCommand extends Action {
  private static final Call LIST = Call.get("/v1/set-aside");

  @Mixin ClusterOptions cluster;

  @Override
  public Integer call() throws IOException {
    JsonNode answer = cluster.ask(LIST);
    String text =
        answer
            .path("records")
            .valueStream()
            .map(SetAsideCommand::line)
            .collect(Collectors.joining("\n"));
    return result(
        answer,
        text.isEmpty() ? "Nothing is set aside in the table %s.".formatted(cluster.table()) : text);
  }

  private static String line(JsonNode record) {
    long offset = record.path("offset").asLong();
    long last = record.path("last").asLong();
    return Text.printable(
        "%d  %s  %s  %s: %s"
            .formatted(
                record.path("id").asLong(),
                record.path("source").asString(),
                offset == last ? "offset " + offset : "offsets %d to %d".formatted(offset, last),
                record.path("error").asString(),
                record.path("message").asString()));
  }

  /** A command on some of the records. */
  abstract static class OnRecords extends Action {
    @Mixin ClusterOptions cluster;

    @Parameters(paramLabel = "ID", description = "As `tidemark set-aside` lists them.")
    List<Long> ids = List.of();

    @Option(names = "--all", description = "Every record that is set aside now.")
    boolean all;

    final List<JsonNode> list(Origins origins) {
      if (all != ids.isEmpty()) {
        throw usage("give the records' ids, or else --all");
      }
      return Replies.tree(origins.call(LIST)).path("records").valueStream().toList();
    }

    /** Each source's in the order of their offsets. */
    final List<JsonNode> chosen(List<JsonNode> listed) {
      Set<Long> missing = new TreeSet<>(ids);
      var chosen = new ArrayList<JsonNode>();
      for (JsonNode record : listed) {
        if (all || missing.remove(record.path("id").asLong())) {
          chosen.add(record);
        }
      }
      if (!missing.isEmpty()) {
        throw new Failure("nothing is set aside under %s, so nothing was done".formatted(missing));
      }
      // The connector sets refused records aside after malformed ones, so ids are not in order.
      chosen.sort(
          Comparator.comparing((JsonNode record) -> record.path("source").asString())
              .thenComparingLong(record -> record.path("offset").asLong()));
      return chosen;
    }
  }

  @Command(
      name = "replay",
      description = {
        "Save records that were set aside, each once. Those that are still unusable stay.",
        "They are applied now, after any later changes to their rows. One that a build's offsets have passed stays."
      },
      footer = {
        "",
        "Examples:",
        "  tidemark set-aside replay --all --tombstones delete",
        "  tidemark set-aside replay 17 --value corrected.json"
      })
  static final class Replay extends OnRecords {
    @Mixin RecordOptions format;
    @Mixin PluginOptions setup;

    @Option(names = "--value", paramLabel = "FILE", description = "One record's corrected value.")
    @Nullable Path valueFile;

    @Override
    public Integer call() throws IOException {
      if (valueFile != null && ids.size() != 1) {
        throw usage("--value needs exactly one ID");
      }
      byte[] corrected = null;
      if (valueFile != null) {
        try (var in = Files.newInputStream(valueFile)) {
          corrected = in.readNBytes(Limits.WRITE_BYTES + 1);
        }
      }
      try (Origins origins = cluster.connect()) {
        List<JsonNode> records = chosen(list(origins));
        Map<String, RecordReader> readers = readers(records);
        int left = 0;
        try (var ticket = new Ticket(origins, LIST)) {
          for (JsonNode record : records) {
            String problem =
                replay(
                    origins,
                    ticket,
                    Objects.requireNonNull(readers.get(feed(record))),
                    record,
                    corrected);
            if (problem != null) {
              left++;
              progress("%d %s".formatted(record.path("id").asLong(), problem));
            }
          }
        }
        result(
            Json.object("replayed", records.size() - left, "left", left),
            "Replayed %,d of %,d records.".formatted(records.size() - left, records.size()));
        return left == 0 ? 0 : 1;
      }
    }

    private Map<String, RecordReader> readers(List<JsonNode> records) throws IOException {
      Properties properties = ClientSetup.load(setup.config, setup.plugins);
      var readers = new HashMap<String, RecordReader>();
      for (String feed : records.stream().map(Replay::feed).distinct().toList()) {
        readers.put(feed, format.reader(properties, feed));
      }
      if (all && readers.size() > 1 && readers.values().stream().anyMatch(RecordReader::isMapped)) {
        throw new Failure(
            "the records are of several feeds, %s, and a mapping is for one, so nothing was done: give the ids of that feed's records"
                .formatted(new TreeSet<>(readers.keySet())));
      }
      return readers;
    }

    /** Its source without the partition, which a decoder is given as the topic. */
    private static String feed(JsonNode record) {
      return record.path("source").asString().replaceFirst("-[0-9]+$", "");
    }

    /** Returns null once the record is saved, and otherwise what became of it. */
    private @Nullable String replay(
        Origins origins,
        Ticket ticket,
        RecordReader reader,
        JsonNode record,
        byte @Nullable [] corrected) {
      long doubts = origins.doubts();
      try {
        byte[] value = corrected != null ? corrected : bytes(record.get("value"));
        byte[] key = bytes(record.get("key"));
        boolean tombstone =
            record.path("error").asString().equals(UnusableRecord.TOMBSTONE)
                || (key != null && RecordReader.hasKeys(key));
        if (value == null && !tombstone) {
          throw new FormatException("there is no copy to replay");
        }
        Parsed parsed =
            corrected != null ? reader.readJson(key, corrected) : reader.readCopy(key, value);
        if (parsed.matchedNoRule()) {
          throw new FormatException(
              "no rule of the mapping matches it: give its topic's mapping, or dismiss it");
        }
        var body = new ByteArrayOutputStream();
        try (var out = JsonStreams.generator(body)) {
          out.writeStartObject().writeArrayPropertyStart("changes");
          parsed.changes().forEach(change -> ChangeJson.write(out, change));
          out.writeEndArray().writeEndObject();
        }
        long id = record.path("id").asLong();
        ticket.call(Call.post("/v1/set-aside/replay").query("id", id).json(body.toByteArray()));
        return null;
      } catch (IllegalArgumentException | RetriableException e) {
        return "stays set aside: " + e.getMessage();
      } catch (RefusedException e) {
        if (e.code().equals("not_set_aside")) {
          return origins.doubts() == doubts
              ? "was not saved, as its id has just left the list: a range gets a new id when it changes. List the records again"
              : "may or may not be saved, as an answer was lost and its id has left the list. Look for its changes with `tidemark log`";
        } else if (e.status() == 400 || Set.of("already_built", "key_erased").contains(e.code())) {
          return "stays set aside: " + e.getMessage();
        }
        throw e;
      }
    }

    private static byte @Nullable [] bytes(@Nullable JsonNode field) {
      if (field == null) {
        return null;
      }
      byte[] json = field.toString().getBytes(UTF_8);
      return JsonStreams.whole(json, 0, json.length, in -> BytesJson.read(in, "a record"));
    }
  }

  @Command(
      name = "dismiss",
      description = "Drop records that were set aside, without saving them.",
      footer = {"", "Example:", "  tidemark set-aside dismiss 17 18"})
  static final class Dismiss extends OnRecords {
    @Override
    public Integer call() throws IOException {
      try (Origins origins = cluster.connect()) {
        List<JsonNode> before = list(origins);
        List<JsonNode> chosen = chosen(before);
        List<Long> asked = chosen.stream().map(Dismiss::id).toList();
        Ticket.once(
            origins,
            Call.post("/v1/set-aside/dismiss").json(Json.bytes(Json.object("ids", asked))));
        long newest = before.stream().mapToLong(Dismiss::id).max().orElse(0);
        int gone = chosen.size();
        for (JsonNode now : list(origins)) {
          if (id(now) > newest && chosen.stream().anyMatch(was -> continues(now, was))) {
            gone--;
            progress("A range has changed meanwhile, and stays set aside as %d".formatted(id(now)));
          }
        }
        result(Json.object("dismissed", gone), "Dismissed %,d records.".formatted(gone));
        return gone == chosen.size() ? 0 : 1;
      }
    }

    private static long id(JsonNode record) {
      return record.path("id").asLong();
    }

    private static boolean continues(JsonNode now, JsonNode was) {
      return now.path("source").equals(was.path("source"))
          && now.path("error").equals(was.path("error"))
          && now.path("offset").asLong() <= was.path("offset").asLong()
          && now.path("last").asLong() >= was.path("last").asLong();
    }
  }
}
