package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An Avro timestamp and a Parquet one that meet in the tag {@code moment}. */
class KafkaTimestampsTest extends WithKafka {
  private static final String PARQUET = "../formats/src/test/resources/parquet/mixed-plain.parquet";
  private static final String AVRO =
      """
      {"type": "record", "name": "Seen", "fields": [
        {"name": "at", "type": {"type": "long", "logicalType": "timestamp-millis"}}]}
      """;

  /** Five milliseconds after 1970 began. */
  private static final String RECORD = "\12";

  private static Outcome ingest(String topic, String tag, String field) throws IOException {
    Path schema = Files.writeString(dir.resolve("seen.avsc"), AVRO);
    Path mapping =
        Files.writeString(
            dir.resolve("mapping.json"),
            "{\"op\": \"set_tags\", \"key\": \"%s\", \"tags\": {\"%s\": \"${%s}\"}}"
                .formatted(topic, tag, field));
    return ingestToEnd(topic, "--schema", schema.toString(), "--mapping", mapping.toString());
  }

  private static Outcome publishParquet(String... stamp) {
    var arguments =
        new ArrayList<Object>(
            List.of("publish", PARQUET, "--tags-column", "struct", "--force", "--wait"));
    arguments.addAll(List.of(stamp));
    return origin.run(arguments.toArray());
  }

  private static String offsets(String json) throws IOException {
    return Files.writeString(dir.resolve("offsets"), json).toString();
  }

  private static void begin(String topic) throws Exception {
    send(topic, RECORD);
    succeed(arguments(topic, "--start-at", "earliest").toArray());
  }

  @Test
  void whicheverSpellingComesSecondIsRefused() throws Exception {
    begin("early");
    assertThat(ingest("early", "moment", "at").code()).isZero();
    assertThat(succeed("get", "early", "--json").out()).contains("\"moment\":\"5\"");
    assertThat(publishParquet("--at", "0").err()).contains("\"moment\"", "early-0", ":iso");
    assertThat(publishParquet("--at-offsets", offsets("{\"early-0\": -1}")).err()).contains(":iso");
    Outcome past = publishParquet("--at-offsets", offsets("{\"early-0\": 0}"));
    assertThat(past.code()).as(past.err()).isZero();

    begin("late");
    Outcome stopped = ingest("late", "moment", "at");
    assertThat(stopped.code()).isOne();
    assertThat(stopped.err()).contains("\"moment\"", ":iso");
    assertThat(source("late-0").get("offset").asLong()).isEqualTo(-1);
    assertThat(ingest("late", "moment", "at:iso").code()).isZero();
    assertThat(succeed("get", "late", "--json").out())
        .contains("\"moment\":\"1970-01-01T00:00:00.005Z\"");

    begin("other");
    assertThat(ingest("other", "seen", "at").code()).isZero();
    String all = "{\"early-0\": 0, \"late-0\": -1, \"other-0\": -1}";
    Outcome beside = publishParquet("--at-offsets", offsets(all));
    assertThat(beside.code()).as(beside.err()).isZero();

    Path cast =
        Files.writeString(
            dir.resolve("cast.jsonl"), "{\"key\": \"u\", \"tags\": {\"moment\": \"7\"}}");
    succeed("publish", cast, "--at-offsets", offsets(all), "--force", "--wait");
    begin("after");
    assertThat(ingest("after", "moment", "at").code()).isZero();

    succeed("rollback", "--wait");
    begin("back");
    assertThat(ingest("back", "moment", "at").err()).contains(":iso");

    // No column is recorded, as after an upgrade, a restore or a takeover.
    Path cut = dir.resolve("cut");
    succeed("cut", "--stamp", cut);
    Files.writeString(
        cut.resolve("rows.jsonl"),
        "{\"key\": \"u\", \"tags\": {\"born\": \"2027-01-05T12:00:00Z\", \"left\": \"7\"}}");
    succeed("publish", cut, "--force", "--wait");
    begin("restored");
    assertThat(ingest("restored", "born", "at").err()).contains("\"born\"", ":iso");
    assertThat(source("restored-0").get("offset").asLong()).isEqualTo(-1);
    assertThat(ingest("restored", "left", "at").code()).isZero();
  }
}
