package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.write.Epochs;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Where the connector starts a source that the origins do not have, and when it refuses to. */
class KafkaFirstStartTest extends WithKafka {
  @Test
  void aSecondSourceForOneTopicIsRefused() throws Exception {
    send("twice", increment("twice", "n", 1));
    assertThat(ingestToEnd("twice").code()).isZero();

    Outcome second = ingestToEnd("twice", "--source", "again", "--group", "another");
    succeed("sources", "retire", "twice-0");
    Outcome renamed = ingestToEnd("twice", "--source", "again", "--group", "another");

    assertThat(increments(origin.log(), "twice")).containsExactly(1L);
    assertThat(second.err()).contains("already feeds the source twice-0");
    assertThat(renamed.err()).contains("was saved as twice-0 through offset 0", "--start-after");
  }

  @Test
  void aRetiredSourceThatAnotherHasOvertakenAsksWhereToGoOn(@TempDir Path own) throws Exception {
    try (var producer = producer("back", 1, Map.of())) {
      producer.send(new ProducerRecord<>("back", increment("back", "n", 1))).get();
      assertThat(ingestToEnd("back").code()).isZero();
      succeed("sources", "retire", "back-0");
      Path first = Files.writeString(own.resolve("first"), "{\"forth-0\": 0}");
      assertThat(ingestInto(origin, "back", "--source", "forth", "--start-after", first).code())
          .isZero();
      producer.send(new ProducerRecord<>("back", increment("back", "n", 2))).get();
      assertThat(ingestToEnd("back", "--source", "forth").code()).isZero();
      succeed("sources", "retire", "forth-0");
      producer.send(new ProducerRecord<>("back", increment("back", "n", 3))).get();
    }

    assertThat(ingestToEnd("back").err()).contains("as forth-0 through offset 1", "--start-after");

    Path second = Files.writeString(own.resolve("second"), "{\"back-0\": 1}");
    assertThat(ingestInto(origin, "back", "--start-after", second).code()).isZero();
    assertThat(ingestToEnd("back").code()).isZero();
    succeed("sources", "retire", "back-0");
    assertThat(ingestToEnd("back").code()).as("nothing has overtaken it now").isZero();
    assertThat(increments(origin.log(), "back")).containsExactly(1L, 2L, 3L);
  }

  private static void sendWithAClockAhead(String topic, Duration ahead) throws Exception {
    try (var producer = producer(topic, 1, Map.of())) {
      long millis = Instant.now().plus(ahead).toEpochMilli();
      producer.send(new ProducerRecord<>(topic, 0, millis, null, increment("k", "n", 3)));
    }
  }

  @Test
  void aFirstStartDoesNotTrustTheTimesOfAProducerWhoseClockIsAhead(@TempDir Path own)
      throws Exception {
    sendWithAClockAhead("ahead", Duration.ofMinutes(50));
    try (var beside = new OneOrigin(own, "{\"key\": \"k\", \"tags\": {\"n\": \"3\"}}")) {
      assertThat(ingestInto(beside, "ahead").err()).contains("clock is ahead", "--start-after");
      assertThat(beside.head()).isZero();
    }
  }

  @Test
  void aLoneOriginsDowntimeDoesNotMakeOldRecordsLookNew(@TempDir Path own) throws Exception {
    new OneOrigin(own).close();
    Thread.sleep(Duration.ofSeconds(6));
    try (var beside = new OneOrigin(own)) {
      assertThat(beside.run("publish", tableThatHolds("downtime"), "--at", 0).code()).isZero();

      assertThat(ingestInto(beside, "downtime").err()).contains("before the table was published");
    }
  }

  /** Once its time has passed, a record from a fast clock looks just like these. */
  @Test
  void aFirstStartAsksIfRecordsThatLookNewChangeARowOfTheTable(@TempDir Path own) throws Exception {
    try (var beside = new OneOrigin(own, "{\"key\": \"k\", \"tags\": {\"n\": 3}}");
        var producer = producer("was-ahead", 2, Map.of())) {
      for (int n = 0; n < 3_000; n++) {
        producer.send(new ProducerRecord<>("was-ahead", n % 2, null, increment("new" + n, "n", 1)));
      }
      producer.send(new ProducerRecord<>("was-ahead", 1, null, "junk"));
      producer.send(new ProducerRecord<>("was-ahead", 1, null, increment("k", "n", 3))).get();

      assertThat(ingestInto(beside, "was-ahead").err())
          .contains("a row of the table", "--start-at");
      assertThat(beside.run("sources").out()).contains("no sources");

      assertThat(ingestInto(beside, "was-ahead", "--start-at", "earliest").code()).isZero();
      assertThat(ingestInto(beside, "was-ahead").code()).isZero();
      assertThat(beside.head()).isEqualTo(3_001);
    }
  }

  @Test
  void aFirstStartSeesThatAnOldRecordCameFromAClockThatWasAhead(@TempDir Path own)
      throws Exception {
    try (var beside = new OneOrigin(own)) {
      Path table =
          Files.writeString(own.resolve("t.jsonl"), "{\"key\": \"k\", \"tags\": {\"n\": 3}}");
      Duration ahead = Duration.ofSeconds(20);
      sendWithAClockAhead("fast", ahead);
      beside.run("publish", table, "--at", 0);
      Thread.sleep(ahead);

      ingestInto(beside, "fast");

      assertThat(beside.head()).isZero();
    }
  }

  /** Version 1 has one of these rows, and version 2 the other. */
  private static OneOrigin withTwoBuilds(Path own, String first, String second) throws Exception {
    String row = "{\"key\": \"%s\", \"tags\": {\"n\": 3}}";
    var beside = new OneOrigin(own, row.formatted(first));
    Path table = Files.writeString(own.resolve("second.jsonl"), row.formatted(second));
    assertThat(beside.run("publish", table, "--at", 0, "--force", "--wait").code()).isZero();
    return beside;
  }

  @Test
  void aFirstStartAsksWhileANewerBuildIsNotLive(@TempDir Path own) throws Exception {
    try (var beside = withTwoBuilds(own, "other", "k")) {
      assertThat(beside.run("rollback", "--wait").code()).isZero();
      send("not-live", increment("k", "n", 3));

      assertThat(ingestInto(beside, "not-live").err()).contains("version 2", "--start-at");
      assertThat(beside.head()).isZero();

      assertThat(beside.run("rollback", "--to", 2, "--wait").code()).isZero();
      send("live-again", increment("new", "n", 3));
      assertThat(ingestInto(beside, "live-again").code()).isZero();
    }
  }

  @Test
  void aFirstStartAsksIfAnOlderBuildHasTheRows(@TempDir Path own) throws Exception {
    try (var beside = withTwoBuilds(own, "k", "other")) {
      send("older", increment("k", "n", 3));

      assertThat(ingestInto(beside, "older").err()).contains("version 1", "--start-at");
      assertThat(beside.head()).isZero();

      send("in-neither", increment("new", "n", 3));
      assertThat(ingestInto(beside, "in-neither").code()).isZero();
      assertThat(beside.head()).isOne();
    }
  }

  @Test
  void aClockThatIsBehindCostsAQuestionAndNoRecord(@TempDir Path own) throws Exception {
    try (var beside = new OneOrigin(own, "{\"key\": \"k\", \"tags\": {\"n\": 4}}")) {
      sendWithAClockAhead("slow", Duration.ofMinutes(-50));
      assertThat(ingestInto(beside, "slow").err()).contains("--start-at");
      assertThat(ingestInto(beside, "slow", "--start-at", "earliest").code()).isZero();
      assertThat(ingestInto(beside, "slow").code()).isZero();
      assertThat(beside.rows()).singleElement().asString().contains("\"7\"");
    }
  }

  @Test
  void aPartitionThatIsAddedWhileNoConnectorRunsMayChangeAnyRow() throws Exception {
    send("grown", increment("grown", "n", 1));
    assertThat(ingestToEnd("grown").code()).isZero();
    admin.createPartitions(Map.of("grown", NewPartitions.increaseTo(2))).all().get();
    var text = new StringSerializer();
    Map<String, Object> settings = Map.of("bootstrap.servers", kafka.bootstrapServers());
    try (var producer = new KafkaProducer<>(settings, text, text)) {
      producer.send(new ProducerRecord<>("grown", 1, null, increment("grown", "n", 2))).get();
    }

    assertThat(ingestToEnd("grown").code()).isZero();
    assertThat(increments(origin.log(), "grown")).containsExactly(1L, 2L);
  }

  @Test
  void aFirstStartAsksAboutExpiredRecords() throws Exception {
    send("late", increment("late", "n", 1), increment("late", "n", 2));
    admin
        .deleteRecords(Map.of(new TopicPartition("late", 0), RecordsToDelete.beforeOffset(1)))
        .all()
        .get();

    assertThat(ingestToEnd("late").err()).contains("Kafka dropped offsets 0 to 0 of late-0");
    assertThat(increments(origin.log(), "late")).isEmpty();
    assertThat(ingestToEnd("late", "--skip-expired").code()).isZero();
    assertThat(increments(origin.log(), "late")).containsExactly(2L);
    assertThat(setAside("late-0")).singleElement().asString().contains("expired");
  }

  /** Two records that the table holds, and then a third. */
  private static Path tableThatHolds(String topic) throws Exception {
    send(topic, increment("k", "n", 1), increment("k", "n", 2), increment("k", "n", 4));
    return Files.writeString(
        dir.resolve(topic + ".jsonl"), "{\"key\": \"k\", \"tags\": {\"n\": \"3\"}}");
  }

  private static Outcome ingestInto(OneOrigin into, String topic, Object... more) {
    var arguments = new ArrayList<Object>(arguments(topic, "--until-end"));
    arguments.set(arguments.indexOf(origin.url()), into.url());
    arguments.addAll(List.of(more));
    return into.run(arguments.toArray());
  }

  @Test
  void aFirstStartBesideATableThatMayHoldTheTopicAsksWhereToStart(@TempDir Path own)
      throws Exception {
    try (var beside = new OneOrigin(own, Files.readString(tableThatHolds("held")))) {
      Outcome asked = ingestInto(beside, "held");
      assertThat(beside.head()).isZero();
      assertThat(asked.code()).isEqualTo(1);
      assertThat(asked.err()).contains("from before the table was published", "--start-after");

      Path wrong = Files.writeString(own.resolve("wrong"), "{\"held-0\": 3}");
      Path right = Files.writeString(own.resolve("right"), "{\"held-0\": 1}");
      assertThat(ingestInto(beside, "held", "--start-after", wrong).err()).contains("last is 2");
      assertThat(ingestInto(beside, "held", "--start-after", right).code()).isZero();
      assertThat(ingestInto(beside, "held").code()).isZero();
      assertThat(ingestInto(beside, "held", "--start-at", "earliest").err())
          .contains("already has its place");
      assertThat(beside.rows()).singleElement().asString().contains("\"7\"");
    }
  }

  @Test
  void aFirstStartGoesOnFromTheOffsetsThatTheTableWasStampedWith(@TempDir Path own)
      throws Exception {
    Path table = tableThatHolds("stamped");
    Path offsets = Files.writeString(own.resolve("offsets"), "{\"stamped-0\": 1}");
    try (var beside = new OneOrigin(own)) {
      Outcome trial = beside.run("publish", table, "--at-offsets", offsets, "--dry-run");
      assertThat(trial.code()).as(trial.err()).isZero();
      assertThat(beside.run("sources").out()).contains("no sources");
      assertThat(beside.run("publish", table, "--at-offsets", offsets).code()).isZero();

      assertThat(ingestInto(beside, "stamped").code()).isZero();
      assertThat(beside.rows()).singleElement().asString().contains("\"7\"");
    }
  }

  @Test
  void aTopicCreatedAnewIsRefusedEvenIfLongerUntilItGetsANewSource() throws Exception {
    try (var producer = producer("anew", 1, Map.of())) {
      producer.send(new ProducerRecord<>("anew", increment("anew", "n", 100)));
    }
    assertThat(ingestToEnd("anew").code()).isZero();
    recreate("anew", 2, 3);

    var refused = ingestToEnd("anew");

    assertThat(refused.code()).isEqualTo(1);
    assertThat(refused.err()).contains("created anew", "--source NEW-NAME");
    assertThat(source("anew-1").isMissingNode()).isTrue();
    assertThat(ingestToEnd("anew", "--source", "second").code()).isZero();
    assertThat(increments(origin.log(), "anew")).containsExactly(100L, 1L, 2L, 3L);
  }

  @Test
  void anAnswerThatWasCutShortIsAskedForAgain(@TempDir Path own) throws Exception {
    try (var beside = new OneOrigin(own, "{\"key\": \"k\", \"tags\": {\"n\": 3}}");
        var producer = producer("cut", 3, Map.of())) {
      for (int partition = 0; partition < 3; partition++) {
        producer.send(new ProducerRecord<>("cut", partition, null, increment("k", "n", 1))).get();
      }
      String place =
          "{\"source\": \"%s\", \"after\": -1, \"through\": -1, \"mark\": \"%s\", \"changes\": []}";
      beside.write(place.formatted("cut-2026", ""));
      assertThat(ingestInto(beside, "cut").err()).contains("a row of the table");

      beside.write(place.formatted("cut-0", Epochs.ADRIFT));
      assertThat(ingestInto(beside, "cut").err()).contains("not been settled", "--start-at");

      assertThat(ingestInto(beside, "cut", "--start-at", "latest").code()).isZero();
      assertThat(ingestInto(beside, "cut").code()).isZero();
      assertThat(beside.head()).isZero();
    }
  }

  @Test
  void aFirstStartSearchesBehindAnOpenTransaction() throws Exception {
    try (var producer = producer("open", 1, Map.of("transactional.id", "open"))) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>("open", increment("ann", "n", 1))).get();

      assertThat(ingestToEnd("open").err()).contains("a row of the table");
    }
  }
}
