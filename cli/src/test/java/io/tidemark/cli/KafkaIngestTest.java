package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.simkit.Ports;
import io.tidemark.simkit.Seed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidTimestampException;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The connector, against a real broker on loopback. */
class KafkaIngestTest extends WithKafka {
  @Test
  void oneTopicFeedsTwoTablesThroughAGroupForEach() throws Exception {
    succeed("table", "create", "spend", "--no-builds");
    send("both", increment("both", "n", 1), increment("both", "n", 2));
    succeed(arguments("both", "--table", "spend", "--start-at", "earliest").toArray());
    for (String table : List.of("default", "spend", "spend")) {
      succeed(arguments("both", "--table", table, "--until-end").toArray());
      assertThat(succeed("get", "both", "--table", table).out()).contains("\"n\":\"3\"");
    }
    assertThat(admin.listGroups().all().get())
        .extracting(group -> group.groupId())
        .contains("tidemark-both", "tidemark-both:spend");
  }

  @Test
  void aStandbysConnectorHasAGroupOfItsOwn() throws Exception {
    send("twice", increment("twice", "n", 1));
    succeed(arguments("twice", "--start-at", "earliest").toArray());
    try (var standby = new OneOrigin(dir.resolve("standby"))) {
      assertThat(standby.run("follow", "--from", origin.url(), "--until-end").code()).isZero();
      Process follower =
          launch(List.of("follow", "--origin", standby.url(), "--from", origin.url()), 100);
      try {
        List<String> words = new ArrayList<>(arguments("twice", "--until-end"));
        words.replaceAll(word -> word.replace(origin.url(), standby.url()));
        Outcome outcome = Outcome.of(Map.of(), words.toArray(String[]::new));
        assertThat(outcome.code()).as(outcome.err()).isZero();
      } finally {
        follower.destroyForcibly().waitFor();
      }
    }
    assertThat(admin.listGroups().all().get())
        .extracting(group -> group.groupId())
        .doesNotContain("tidemark-twice")
        .anyMatch(name -> name.startsWith("tidemark-twice@"));
  }

  @Test
  void everyRecordIsSavedOnceAndInOrderThroughKillsRebalancesAndARival() throws Exception {
    var random = new Random(Seed.fresh());
    Path config =
        Files.writeString(
            dir.resolve("quick.properties"),
            "session.timeout.ms=1500\nheartbeat.interval.ms=200\n");
    var connectors = new ArrayList<Process>();
    var sent = new long[16];
    try (var producer = producer("tags", sent.length, Map.of())) {
      // The rival is in a group of its own, so it reads every partition too, like a zombie.
      for (String group : List.of("one", "one", "rival", "one")) {
        connectors.add(
            launch(
                arguments("tags", "--config", config.toString(), "--group", group),
                connectors.size()));
        Path log = dir.resolve("connector-" + (connectors.size() - 1));
        long goal = Long.MAX_VALUE;
        for (long deadline = System.nanoTime() + LIMIT.toNanos(); origin.head() < goal; ) {
          assertThat(System.nanoTime()).as("%s", Files.readString(log)).isLessThan(deadline);
          if (goal == Long.MAX_VALUE && Files.readString(log).contains("Now reading")) {
            goal = origin.head() + 200 + random.nextInt(1000);
          }
          for (int i = 0; i < 20; i++) {
            int partition = random.nextInt(1 + random.nextInt(sent.length));
            producer.send(
                new ProducerRecord<>(
                    "tags", partition, null, increment("p" + partition, "n", ++sent[partition])));
          }
          producer.flush();
        }
        if (connectors.size() > 1) {
          connectors.get(connectors.size() - 2).destroyForcibly().waitFor();
        }
      }
      connectors.getLast().destroyForcibly().waitFor();
    } finally {
      connectors.forEach(Process::destroyForcibly);
    }
    assertThat(ingestToEnd("tags").code()).isZero();

    List<JsonNode> log = origin.log();
    for (int partition = 0; partition < sent.length; partition++) {
      assertThat(increments(log, "p" + partition))
          .isEqualTo(LongStream.rangeClosed(1, sent[partition]).boxed().toList());
      assertThat(source("tags-" + partition).get("offset").asLong()).isEqualTo(sent[partition] - 1);
    }
  }

  @Test
  void itsMetricsCountWhatItSaved() throws Exception {
    send("counted", increment("counted", "n", 1), "junk", increment("counted", "n", 2));
    succeed(arguments("counted", "--start-at", "earliest").toArray());
    String http = "127.0.0.1:" + Ports.three();
    Process connector = launch(arguments("counted", "--http", http), 101);
    try (var port = new Origins(List.of("http://" + http), null)) {
      await()
          .atMost(LIMIT)
          .ignoreExceptions()
          .untilAsserted(() ->
              assertThat(new String(port.call(Call.get("/metrics")), UTF_8))
                  .contains(
                      "tidemark_connector_records_total 2",
                      "tidemark_connector_set_aside_total 1",
                      "tidemark_connector_partitions{state=\"reading\"} 1",
                      "tidemark_connector_write_seconds_count"));
    } finally {
      connector.destroyForcibly().waitFor();
    }
    assertThat(ingestToEnd("counted", "--http", "0.0.0.0:0").err()).contains("--insecure");
  }

  private static Process launch(List<String> arguments, int number) throws IOException {
    return Launcher.launch(arguments, dir.resolve("connector-" + number));
  }

  @Test
  void aRecordErasesItsKeyEvenInTheCopyOfOneThatWasSetAside() throws Exception {
    try (var producer = producer("leavers", 1, Map.of())) {
      for (String value :
          List.of(
              increment("leaver", "n", 1),
              "{\"key\": \"leaver\", \"home\": \"Bergen",
              "{\"op\": \"erase\", \"key\": \"leaver\"}")) {
        producer.send(new ProducerRecord<>("leavers", value));
      }
    }
    ingestToEnd("leavers");
    assertThat(origin.rows()).noneMatch(row -> row.contains("leaver"));
    await()
        .atMost(LIMIT)
        .untilAsserted(() ->
            assertThat(origin.run("set-aside", "--json").out())
                .contains("may name an erased key")
                .doesNotContain("Bergen"));
    for (JsonNode record : origin.run("set-aside", "--json").json().path("records")) {
      if (record.path("source").asString().equals("leavers-0")) {
        assertThat(origin.run("set-aside", "dismiss", record.path("id")).code()).isZero();
      }
    }
  }

  @Test
  void aDryRunLooksBehindAnAbortedTransaction() throws Exception {
    try (var producer = producer("hidden", 1, Map.of("transactional.id", "hider"))) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>("hidden", "not json"));
      producer.commitTransaction();
      producer.beginTransaction();
      for (int i = 0; i < 500; i++) {
        producer.send(new ProducerRecord<>("hidden", increment("h", "n", 1)));
      }
      producer.flush();
      producer.abortTransaction();
      // It can begin only once the markers are written.
      producer.beginTransaction();
      producer.send(new ProducerRecord<>("hidden", increment("h", "n", 1))).get();
      producer.abortTransaction();
    }
    var outcome = origin.run(arguments("hidden", "--dry-run").toArray());
    assertThat(outcome.out()).as(outcome.err()).contains("0 of 1 record");
    assertThat(outcome.code()).isOne();
  }

  @Test
  void badRecordsAreSetAsideAndAbortedOnesNeverSeen() throws Exception {
    try (var producer = producer("mixed", 2, Map.of("transactional.id", "t"))) {
      Consumer<String> send = value -> producer.send(new ProducerRecord<>("mixed", 0, null, value));
      producer.initTransactions();
      producer.beginTransaction();
      send.accept(increment("m", "n", 666));
      producer.flush();
      producer.abortTransaction();
      producer.beginTransaction();
      send.accept(increment("m", "n", 1));
      send.accept("not json");
      send.accept(null);
      send.accept("[" + increment("m", "n", 777) + "," + increment("ann", "city", 1) + "]");
      send.accept("[" + increment("m", "n", 2) + "," + increment("m", "n", 3) + "]");
      producer.commitTransaction();
    }
    var lastStable = Map.of(new TopicPartition("mixed", 0), OffsetSpec.latest());
    await()
        .until(() ->
            admin
                    .listOffsets(lastStable, new ListOffsetsOptions(IsolationLevel.READ_COMMITTED))
                    .all()
                    .get()
                    .values()
                    .iterator()
                    .next()
                    .offset()
                == 8);
    Path aside = dir.resolve("aside.jsonl");

    succeed(arguments("mixed", "--start-at", "earliest").toArray());
    var outcome = ingestToEnd("mixed", "--set-aside", aside.toString());

    assertThat(outcome.out()).as(outcome.err()).contains("Saved 3 changes and set aside 3 records");
    assertThat(increments(origin.log(), "m")).containsExactly(1L, 2L, 3L);
    assertThat(Files.readString(aside))
        .hasLineCount(3)
        .contains("\"offset\":3", "not json", "not_a_number");
    assertThat(source("mixed-0").get("set_aside").asLong()).isEqualTo(3);
  }

  @Test
  void anIdlePartitionKeepsShowingThatItIsAlive() throws Exception {
    admin.createTopics(List.of(new NewTopic("idle", 1, (short) 1))).all().get();
    Process connector = launch(arguments("idle"), 9);
    try {
      await().atMost(LIMIT).until(() -> source("idle-0").has("last_contact"));
      JsonNode first = source("idle-0").get("last_contact");
      await().atMost(LIMIT).until(() -> !source("idle-0").get("last_contact").equals(first));
      assertThat(source("idle-0").get("offset").asLong()).isEqualTo(-1);
    } finally {
      connector.destroyForcibly();
    }
  }

  @Test
  void recordsThatKafkaDroppedUnsavedStopTheConnectorUntilAnOperatorAgrees() throws Exception {
    try (var producer = producer("short", 1, Map.of())) {
      producer.send(new ProducerRecord<>("short", increment("s", "n", 0))).get();
      assertThat(ingestToEnd("short").code()).isZero();
      IntStream.rangeClosed(1, 3)
          .forEach(by -> producer.send(new ProducerRecord<>("short", increment("s", "n", by))));
    }
    admin
        .deleteRecords(Map.of(new TopicPartition("short", 0), RecordsToDelete.beforeOffset(3)))
        .all()
        .get();

    assertThat(ingestToEnd("short").err()).contains("Kafka dropped offsets 1 to 2 of short-0");
    assertThat(ingestToEnd("short", "--skip-expired").code()).isZero();
    assertThat(increments(origin.log(), "s")).containsExactly(0L, 3L);
    assertThat(source("short-0").get("set_aside").asLong()).isEqualTo(2);
    assertThat(ingestToEnd("missing").err()).contains("no topic named missing");
  }

  @Test
  void aProducersOwnFieldsAreCountedAndPassedOverButAnotherOperationsAreNot() throws Exception {
    send(
        "extra",
        """
        {"ts": 17, "op": "increment", "key": "extra", "name": "n", "by": 1, "trace": {"op": [1]}}\
        """,
        """
        [{"op": "increment", "key": "extra", "name": "n", "by": 2, "ts": null, "offset": "x"}]\
        """,
        """
        {"op": "increment", "key": "extra", "name": "n", "by": 3, "tags": {}}\
        """);

    assertThat(ingestToEnd("extra").code()).isZero();

    assertThat(increments(origin.log(), "extra")).containsExactly(1L, 2L);
    assertThat(source("extra-0").get("passed_over"))
        .hasToString("{\"offset\":1,\"trace\":1,\"ts\":2}");
    assertThat(setAside("extra-0")).singleElement().asString().contains("increment takes no field");
  }

  @Test
  void aTombstoneMeansWhatTheFlagSays() throws Exception {
    for (String meaning : List.of("delete", "ignore")) {
      try (var producer = producer(meaning, 1, Map.of())) {
        producer.send(new ProducerRecord<>(meaning, increment("to-" + meaning, "n", 1)));
        producer.send(new ProducerRecord<>(meaning, "to-" + meaning, null));
      }
      Outcome outcome = ingestToEnd(meaning, "--tombstones", meaning);
      assertThat(outcome.out()).as(outcome.err()).contains("set aside 0");
    }

    assertThat(String.join("\n", origin.rows())).contains("to-ignore").doesNotContain("to-delete");
  }

  @Test
  void whatIsUnusableFailsCheckUntilItIsReplayedOrDismissed() throws Exception {
    succeed("set-aside", "dismiss", "--all");
    try (var producer = producer("junk", 1, Map.of())) {
      producer.send(new ProducerRecord<>("junk", increment("opted-out", "n", 1)));
      producer.send(new ProducerRecord<>("junk", "opted-out", null));
      producer.send(new ProducerRecord<>("junk", "{\"op\": \"incr\"}"));
      producer.send(new ProducerRecord<>("junk", "{\"\\ud800\": \"\\ud800"));
    }
    assertThat(ingestToEnd("junk").code()).isZero();

    Outcome check = origin.run("check");
    assertThat(check.code()).isEqualTo(1);
    assertThat(check.out()).contains("3 records are set aside", "junk-0");
    assertThat(succeed("set-aside").out()).contains("junk-0  offset 1  tombstone");

    Outcome partly = origin.run("set-aside", "replay", "--all", "--tombstones", "delete");
    assertThat(partly.code()).isEqualTo(1);
    assertThat(partly.out()).contains("Replayed 1 of 3");
    assertThat(String.join("\n", origin.rows())).doesNotContain("opted-out");

    List<JsonNode> left = setAside("junk-0");
    assertThat(left.getFirst().get("value").asString()).isEqualTo("{\"op\": \"incr\"}");
    Path corrected = Files.writeString(dir.resolve("corrected"), increment("mended", "n", 5));
    Object[] replay = {"set-aside", "replay", left.getFirst().get("id"), "--value", corrected};
    succeed(replay);
    assertThat(origin.run(replay).err()).contains("nothing is set aside");
    assertThat(increments(origin.log(), "mended")).containsExactly(5L);

    succeed("sources", "retire", "junk-0");
    assertThat(origin.run("check").out()).contains("1 record is set aside");
    succeed("set-aside", "dismiss", left.getLast().get("id"));
    assertThat(origin.run("check").out()).doesNotContain("set aside");
  }

  @Test
  void theSetAsideFileIsClosedToOtherUsers() throws Exception {
    send("private", "secret");
    Path existing = Files.createFile(dir.resolve("existing"));
    Files.setPosixFilePermissions(existing, PosixFilePermissions.fromString("rw-r--r--"));
    for (Path file : List.of(existing, dir.resolve("fresh"))) {
      assertThat(ingestToEnd("private", "--set-aside", file.toString()).code()).isZero();
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
          .isEqualTo("rw-------");
    }
  }

  @Test
  void aPartitionAddedUnderARunningConnectorIsRead() throws Exception {
    send("grown", increment("grown", "n", 1));
    Process connector = launch(arguments("grown"), 7);
    try {
      await().atMost(LIMIT).until(() -> source("grown-0").path("offset").asLong(-1) == 0);
      admin.createPartitions(Map.of("grown", NewPartitions.increaseTo(2))).all().get();
      var serializer = new StringSerializer();
      try (var producer =
          new KafkaProducer<>(
              Map.of("bootstrap.servers", kafka.bootstrapServers()), serializer, serializer)) {
        // Its time is that of its event, which came before the table was published.
        long eventMillis = System.currentTimeMillis() - Duration.ofHours(1).toMillis();
        producer.send(
            new ProducerRecord<>("grown", 1, eventMillis, null, increment("grown", "n", 2)));
      }
      await()
          .atMost(Duration.ofSeconds(20))
          .until(() -> source("grown-1").path("offset").asLong(-1) == 0);
    } finally {
      connector.destroyForcibly();
    }
    assertThat(increments(origin.log(), "grown")).containsExactly(1L, 2L);
  }

  @Test
  void aRunningConnectorStopsWhenItsTopicIsCreatedAnew() throws Exception {
    try (var producer = producer("swapped", 1, Map.of())) {
      producer.send(new ProducerRecord<>("swapped", increment("swapped", "n", 100)));
    }
    Process connector = launch(arguments("swapped"), 8);
    try {
      await().atMost(LIMIT).until(() -> source("swapped-0").path("offset").asLong(-1) == 0);
      // Frozen, it never sees the topic missing or short.
      signal("-STOP", connector);
      recreate("swapped", 1, 3);
      signal("-CONT", connector);
      await().atMost(LIMIT).until(() -> !connector.isAlive());
    } finally {
      connector.destroyForcibly();
    }
    assertThat(dir.resolve("connector-8")).content().contains("created anew");
    assertThat(increments(origin.log(), "swapped")).containsExactly(100L);
  }

  private static void signal(String signal, Process process) throws Exception {
    assertThat(
            new ProcessBuilder("bash", "-c", "kill " + signal + " " + process.pid())
                .start()
                .waitFor())
        .isZero();
  }

  @Test
  void aTtlCountsFromTheRecordsTimestampUnlessThatIsFarAhead() throws Exception {
    long now = System.currentTimeMillis() / 1000;
    long day = Duration.ofDays(1).toSeconds();
    try (var producer = producer("timed", 1, Map.of())) {
      var anyTime =
          new AlterConfigOp(
              new ConfigEntry("message.timestamp.after.max.ms", "" + Long.MAX_VALUE),
              AlterConfigOp.OpType.SET);
      // Or the broker's next check of retention deletes the record that is 31 days old.
      var forEver =
          new AlterConfigOp(new ConfigEntry("retention.ms", "-1"), AlterConfigOp.OpType.SET);
      admin
          .incrementalAlterConfigs(
              Map.of(
                  new ConfigResource(ConfigResource.Type.TOPIC, "timed"),
                  List.of(anyTime, forEver)))
          .all()
          .get();
      Map.of("recent", now - day, "lapsed", now - 31 * day, "ahead", now + day)
          .forEach((tag, time) -> {
            String change =
                "{\"op\":\"set_tags\",\"key\":\"timed\",\"tags\":{\"%s\":\"\"},\"ttl\":\"30d\"}"
                    .formatted(tag);
            await()
                .atMost(LIMIT)
                .ignoreExceptionsMatching(e -> e.getCause() instanceof InvalidTimestampException)
                .until(() ->
                    producer
                        .send(new ProducerRecord<>("timed", 0, 1000 * time, null, change))
                        .get()
                        .hasOffset());
          });
    }
    succeed("table", "create", "timed", "--no-builds");

    succeed(arguments("timed", "--table", "timed", "--start-at", "earliest").toArray());
    var outcome = succeed(arguments("timed", "--table", "timed", "--until-end").toArray());

    assertThat(outcome.out()).contains("Saved 2 changes and set aside 1 record");
    JsonNode row =
        succeed(
                "export",
                "--at",
                succeed("cut", "--table", "timed", "--json").json().get("position"),
                "--table",
                "timed")
            .json();
    assertThat(row.get("expires")).hasToString("{\"recent\":%d}", now + 29 * day);
    succeed("table", "drop", "timed", "--yes");
  }
}
