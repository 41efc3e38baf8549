package io.tidemark.cli.ingest;

import io.tidemark.cli.Text;
import io.tidemark.core.Change;
import io.tidemark.formats.ChangeJson;
import io.tidemark.formats.Json;
import io.tidemark.formats.JsonStreams;
import io.tidemark.kafka.records.RecordReader;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** What some records would become. */
record DryRun(List<Result> records) {
  /**
   * @param fields as a mapping sees them; null if the record has none that can be read
   * @param problem why it would be set aside
   */
  record Result(
      int partition,
      long offset,
      @Nullable JsonNode fields,
      List<JsonNode> changes,
      @Nullable String problem) {
    private static Result of(ConsumerRecord<byte[], byte[]> record, RecordReader reader) {
      List<JsonNode> changes = List.of();
      String problem = null;
      try {
        changes =
            reader
                .read(record.key(), record.value())
                .countedFrom(record.timestamp(), System.currentTimeMillis())
                .changes()
                .stream()
                .map(Result::json)
                .toList();
      } catch (IllegalArgumentException e) {
        problem = e.getMessage();
      }
      return new Result(
          record.partition(), record.offset(), fields(record.value(), reader), changes, problem);
    }

    private static @Nullable JsonNode fields(byte @Nullable [] value, RecordReader reader) {
      try {
        return value == null ? null : Json.mapper().readTree(reader.toJson(value));
      } catch (IllegalArgumentException | JacksonException e) {
        return null; // The problem says why.
      }
    }

    private static JsonNode json(Change change) {
      var bytes = new ByteArrayOutputStream();
      try (var out = JsonStreams.generator(bytes)) {
        ChangeJson.write(out, change);
      }
      return Json.mapper().readTree(bytes.toByteArray());
    }

    private Stream<String> lines() {
      var lines = new ArrayList<String>();
      lines.add(
          "partition %d, offset %d: %s"
              .formatted(partition, offset, Objects.toString(fields, "no fields")));
      changes.forEach(change -> lines.add("  " + change));
      if (changes.isEmpty()) {
        lines.add(problem == null ? "  no change" : "  unusable: " + problem);
      }
      return lines.stream().map(Text::printable);
    }
  }

  static DryRun of(List<ConsumerRecord<byte[], byte[]>> sample, RecordReader reader) {
    return new DryRun(sample.stream().map(record -> Result.of(record, reader)).toList());
  }

  long unusable() {
    return records.stream().filter(record -> record.problem != null).count();
  }

  String text() {
    String total =
        "%,d of %,d records can be used. Nothing was saved."
            .formatted(records.size() - unusable(), records.size());
    return Stream.concat(records.stream().flatMap(Result::lines), Stream.of(total))
        .collect(Collectors.joining("\n"));
  }
}
