package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.client.http.Call;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.test.KafkaClusterTestKit;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The connector through the loss of brokers, of records and of the origins. */
@EnabledIfSystemProperty(named = "long", matches = "true")
class KafkaNightsTest {
  private static final String TABLE = "{\"key\": \"ann\", \"tags\": {}}\n";
  private static final Duration LIMIT = Duration.ofSeconds(40);

  /** Longer than the silence after which a connector vouches for no election. */
  private static final Duration UNWATCHED = Duration.ofSeconds(8);

  static KafkaClusterTestKit kafka;
  static Admin admin;

  private final List<Process> connectors = new ArrayList<>();
  private final Set<Integer> down = new HashSet<>();
  @TempDir Path dir;
  OneOrigin origin;
  String topic;

  /** Of the timestamps that the producer gives. */
  Duration age = Duration.ZERO;

  @BeforeAll
  static void startKafka() throws Exception {
    kafka = Launcher.kafka(3);
    admin = Admin.create(Map.of("bootstrap.servers", kafka.bootstrapServers()));
    // Broker 0 never stops, so the groups always have their coordinator.
    admin
        .createTopics(
            List.of(
                new NewTopic("__consumer_offsets", Map.of(0, List.of(0))),
                new NewTopic("__transaction_state", Map.of(0, List.of(0)))))
        .all()
        .get();
  }

  @AfterAll
  static void stopKafka() throws Exception {
    admin.close();
    kafka.close();
  }

  @BeforeEach
  void startOrigin() throws IOException {
    origin = new OneOrigin(dir, TABLE);
  }

  @AfterEach
  void clearUp() throws IOException {
    connectors.forEach(Process::destroyForcibly);
    origin.close();
    List.copyOf(down).forEach(this::start);
    if (Files.exists(log())) {
      System.out.println(Files.readString(log()));
    }
  }

  @Test
  void aRunningConnectorSavesTheRecordsThatReuseTruncatedOffsets() throws Exception {
    create("truncated", Map.of(0, List.of(1, 2)));
    connect(origin.url());
    saveAHundredAndLoseFifty();
    produce(0, 101, 180);

    awaitIncrements(180);
    assertThat(origin.run("check").out()).contains("set aside");
    assertThat(origin.run("set-aside").out()).contains("offsets 50 to 99  truncated");
    assertAStampPastTheLossIsRefusedUnlessItsJobReadLater();
  }

  private void assertAStampPastTheLossIsRefusedUnlessItsJobReadLater() throws IOException {
    // Records 51 to 100 are lost, and record 101 has offset 50.
    assertThat(publish(70, sum(1, 50) + sum(101, 121)).err()).contains("--force=reused");
    Outcome before = publish(39, sum(1, 40), "--dry-run");
    assertThat(before.code()).as(before.err()).isZero();
    assertThat(publishReadNow(70, sum(1, 50) + sum(101, 121)).err()).contains("names two records");
    assertThat(publish(109, sum(1, 50) + sum(101, 160)).err()).contains("read_at");
    Outcome after = publishReadNow(109, sum(1, 50) + sum(101, 160));
    assertThat(after.code()).as(after.err()).isZero();
    patiently()
        .untilAsserted(() ->
            assertThat(origin.rows().toString())
                .contains("\"" + (sum(1, 50) + sum(101, 180)) + "\""));
  }

  private static long sum(long from, long through) {
    return LongStream.rangeClosed(from, through).sum();
  }

  private Outcome publish(long offset, long count, String... more) throws IOException {
    Path table =
        Files.writeString(
            dir.resolve("build.jsonl"),
            TABLE + "{\"key\": \"k\", \"tags\": {\"n\": \"%d\"}}\n".formatted(count));
    Path offsets =
        Files.writeString(dir.resolve("offsets"), "{\"%s-0\": %d}".formatted(topic, offset));
    var arguments = new ArrayList<Object>(List.of("publish", table, "--at-offsets", offsets));
    arguments.addAll(List.of(more));
    return origin.run(arguments.toArray());
  }

  @Test
  void aConnectorThatWasDownSavesThemTooEvenIfThePartitionIsAsLongAsBefore() throws Exception {
    create("regrown", Map.of(0, List.of(1, 2)));
    Process connector = connect(origin.url());
    saveAHundred();
    connector.destroy();
    connector.waitFor();
    loseFifty();
    produce(0, 101, 150);

    Outcome load = ingest("--until-end");

    assertThat(load.code()).as(load.err()).isZero();
    assertThat(increments()).isEqualTo(upTo(150));
  }

  @Test
  void ifTheFirstOfThemHaveExpiredItAsks() throws Exception {
    create("unread", Map.of(0, List.of(1, 2)));
    produceAHundredOfWhichOneBrokerHasFifty();
    assertThat(ingest("--until-end").code()).isZero();
    loseFifty();
    produce(0, 101, 130);
    expireBefore(70);

    assertThat(ingest("--until-end").err()).contains("Kafka has lost records", "--start-after");
    assertThat(increments()).isEqualTo(upTo(100));

    Path offsets = Files.writeString(dir.resolve("offsets"), "{\"unread-0\": 69}");
    assertThat(ingest("--start-after", offsets.toString()).code()).isZero();
    assertThat(ingest("--until-end").code()).isZero();
    assertThat(increments()).hasSize(110).endsWith(130L);
  }

  @Test
  void aLossBelowAPublishedStampStopsTheConnectorUntilAnOperatorAnswers() throws Exception {
    create("stamped", Map.of(0, List.of(1, 2)));
    produceAHundredOfWhichOneBrokerHasFifty();
    assertThat(ingest("--until-end").code()).isZero();
    loseFifty();
    produce(0, 101, 180);
    assertThat(publish(70, sum(1, 50) + sum(101, 121), "--force", "--wait").code()).isZero();

    assertThat(ingest("--until-end").err()).contains("a published build", "--start-after");
    assertThat(ingest("--until-end").code()).isEqualTo(1);
    assertThat(increments()).isEqualTo(upTo(100));

    Path offsets = Files.writeString(dir.resolve("offsets"), "{\"stamped-0\": 70}");
    assertThat(ingest("--start-after", offsets.toString()).code()).isZero();
    assertThat(ingest("--until-end").code()).isZero();
    assertThat(increments().subList(100, 159)).isEqualTo(upTo(180).subList(121, 180));
    assertThat(increments()).hasSize(159);
  }

  @Test
  void aStampAmongLostRecordsThatNoConnectorSawIsKnownByItsEpoch() throws Exception {
    create("unseen", Map.of(0, List.of(1, 2)));
    produceAHundredOfWhichOneBrokerHasFifty();
    int lost = epochAt(70);
    loseFifty();
    produce(0, 101, 180);
    assertThat(ingest("--until-end").code()).isZero();

    assertThat(publishRead(70, lost, sum(1, 71)).err()).contains("has lost the record");
    Outcome right = publishRead(70, epochAt(70), sum(1, 50) + sum(101, 121));
    assertThat(right.code()).as(right.err()).isZero();
    assertThat(origin.rows().toString()).contains("\"" + (sum(1, 50) + sum(101, 180)) + "\"");
  }

  /** An operator orders it, on a topic whose settings allow none. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyStampPastAnUncleanElectionIsAskedAboutIt(boolean readBefore) throws Exception {
    create("asked-" + readBefore, Map.of(0, List.of(1, 2)));
    produce(0, 1, 50);
    if (readBefore) {
      assertThat(ingest("--until-end").code()).isZero();
    }
    stop(2);
    produce(0, 51, 100);
    loseFifty();
    produce(0, 101, 180);
    assertThat(ingest("--until-end").code()).isZero();

    assertThat(publish(49, sum(1, 50), "--dry-run").code()).isZero();
    assertThat(publish(70, sum(1, 71)).err()).contains("from offset 50 on", "--force=reused");
    assertThat(publish(70, sum(1, 50) + sum(101, 121), "--force=reused", "--wait").code()).isZero();
    assertThat(publish(71, sum(1, 72), "--force=seam").err()).contains("from offset 50 on");
    Outcome next = publishReadNow(71, sum(1, 50) + sum(101, 122));
    assertThat(next.code()).as(next.err()).isZero();
    assertThat(publish(72, sum(1, 73), "--force=seam").err()).contains("from offset 50 on");
    assertThat(origin.rows().toString()).contains("\"" + (sum(1, 50) + sum(101, 180)) + "\"");
  }

  @Test
  void aRollingRestartRefusesNothingAndStopsNoLaterConnector() throws Exception {
    create("rolled", Map.of(0, List.of(1, 2)), Map.of("unclean.leader.election.enable", "true"));
    Process connector = connect(origin.url());
    produce(0, 1, 10);
    awaitIncrements(10);
    restart(1, () -> produce(0, 11, 20));
    restart(2, () -> produce(0, 21, 30));
    awaitIncrements(30);
    // No record follows this election, so only the origins' note says that it was watched.
    restart(1, () -> {});
    patiently().until(() -> source(0).at("/elections/leader_epoch").asInt() >= 3);
    connector.destroy();
    connector.waitFor();
    expireBefore(30);
    produce(0, 31, 32);

    Outcome load = ingest("--until-end");
    assertThat(load.code()).as(load.err()).isZero();
    Outcome right = publish(31, sum(1, 32));
    assertThat(right.code()).as(right.err()).isZero();
    assertThat(source(0).at("/elections/doubts")).isEmpty();
  }

  @Test
  void aRestartOfTheOnlyReplicaRefusesNothing() throws Exception {
    create("sole", Map.of(0, List.of(1)));
    connect(origin.url());
    produce(0, 1, 10);
    awaitIncrements(10);
    stop(1);
    Thread.sleep(UNWATCHED);
    start(1);

    assertALaterStampPasses();
  }

  @Test
  void anElectionWhileTheOriginsAreAwayRefusesNothing() throws Exception {
    create("away", Map.of(0, List.of(1, 2)));
    try (var gate = new Gate()) {
      gate.open();
      connect(gate.before(origin.url()));
      produce(0, 1, 10);
      awaitIncrements(10);
      gate.shut();
      Thread.sleep(UNWATCHED);
      stop(1);
      gate.open();

      assertALaterStampPasses();
    }
  }

  private void assertALaterStampPasses() throws IOException {
    produce(0, 11, 12);
    awaitIncrements(12);
    Outcome right = publish(11, sum(1, 12));
    assertThat(right.code()).as(right.err()).isZero();
  }

  /** It comes back as an operator's script lets it, who waits until it is in sync and serves. */
  private void restart(int broker, Runnable meanwhile) {
    stop(broker);
    meanwhile.run();
    start(broker);
    patiently()
        .ignoreExceptions()
        .during(Duration.ofSeconds(2))
        .until(() -> partition(0).isr().size() == 2);
  }

  private void expireBefore(long offset) throws Exception {
    admin
        .deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(offset)))
        .all()
        .get();
  }

  @Test
  void aLogThatBeginsJustAfterTheSavedOffsetIsAQuestionAfterAMissedElection() throws Exception {
    create("exactly", Map.of(0, List.of(1, 2)));
    produceAHundredOfWhichOneBrokerHasFifty();
    assertThat(ingest("--until-end").code()).isZero();
    loseFifty();
    produce(0, 101, 160);
    expireBefore(100);

    assertThat(ingest("--until-end").err())
        .contains("no connector saw", "--start-after", "merely expired");
    assertThat(increments()).isEqualTo(upTo(100));

    assertThat(ingest("--start-at", "earliest").code()).isZero();
    assertThat(ingest("--until-end").code()).isZero();
    assertThat(increments()).hasSize(110).endsWith(160L);
  }

  @ParameterizedTest(name = "its records are {0} days old")
  @ValueSource(ints = {0, 5})
  void aSourceThatAStampStartsPastAnElectionIsAQuestion(int days) throws Exception {
    age = Duration.ofDays(days);
    create("unvouched-" + days, Map.of(0, List.of(1, 2)));
    produceAHundredOfWhichOneBrokerHasFifty();
    assertThat(publishReadNow(70, sum(1, 71)).code()).isZero();
    loseFifty();
    produce(0, 101, 180);

    assertThat(ingest("--until-end").err()).contains(topic + "-0 at offset 50", "--start-after");
    assertThat(increments()).isEmpty();

    Path offsets = Files.writeString(dir.resolve("offsets"), "{\"%s-0\": 49}".formatted(topic));
    assertThat(ingest("--start-after", offsets.toString()).code()).isZero();
    assertThat(ingest("--until-end").code()).isZero();
    assertThat(increments()).isEqualTo(upTo(180).subList(100, 180));
  }

  @Test
  void oneAnswerCoversEveryPartitionAndOldTimestampsVouchForNoLaterStamp() throws Exception {
    age = Duration.ofDays(5);
    create("confirmed", Map.of(0, List.of(1, 2), 1, List.of(1, 2), 2, List.of(0, 2)));
    produce(0, 1, 10);
    produce(2, 11, 12);
    stop(1);
    produce(0, 13, 14);
    produce(1, 15, 16);
    // Nothing is left of the election there, but for the epoch.
    admin
        .deleteRecords(Map.of(new TopicPartition(topic, 1), RecordsToDelete.beforeOffset(2)))
        .all()
        .get();
    assertThat(publishThree(11, 1, 1, sum(1, 16), 0).code()).isZero();
    produce(0, 17, 17);

    for (int start = 0; start < 2; start++) {
      assertThat(ingest("--until-end").err())
          .contains("confirmed-0 at offset 10, confirmed-1 at offset 2.", "--start-at stamp");
    }
    assertThat(ingest("--start-at", "stamp").code()).isZero();
    assertThat(ingest("--until-end").code()).isZero();
    assertThat(increments()).containsExactly(17L);
    assertThat(ingest("--start-at", "stamp").err()).contains("already has its place");
    assertThat(publishThree(12, 1, 1, sum(1, 17), 0).err()).contains("Give leader_epochs");
    Outcome next = publishThree(12, 1, 1, sum(1, 17), System.currentTimeMillis() / 1000 + 1);
    assertThat(next.code()).as(next.err()).isZero();
  }

  private Outcome publishThree(long first, long second, long third, long count, long readAt)
      throws IOException {
    String stamp =
        "{\"offsets\": {\"%1$s-0\": %2$d, \"%1$s-1\": %3$d, \"%1$s-2\": %4$d}%5$s}"
            .formatted(topic, first, second, third, readAt == 0 ? "" : ", \"read_at\": " + readAt);
    Path table =
        Files.writeString(
            dir.resolve("build.jsonl"),
            TABLE + "{\"key\": \"k\", \"tags\": {\"n\": \"%d\"}}\n".formatted(count));
    Path file = Files.writeString(dir.resolve("stamp"), stamp);
    return origin.run("publish", table, "--stamp", file, "--force=size", "--wait");
  }

  @Test
  void anElectionPastSuchAStampIsNoQuestion() throws Exception {
    create("passed", Map.of(0, List.of(1, 2)));
    produce(0, 1, 10);
    assertThat(publish(9, sum(1, 10), "--force=size", "--wait").code()).isZero();
    stop(1);
    produce(0, 11, 12);

    assertThat(ingest("--until-end").code()).isZero();
    assertThat(increments()).containsExactly(11L, 12L);
  }

  @Test
  void norIsOneThatABrokerDatesBeforeItsJobRead() throws Exception {
    create("vouched", Map.of(0, List.of(1, 2)), Map.of("message.timestamp.type", "LogAppendTime"));
    produce(0, 1, 10);
    stop(1);
    produce(0, 11, 12);
    assertThat(publishReadNow(11, sum(1, 12)).code()).isZero();
    produce(0, 13, 13);

    Outcome load = ingest("--until-end");
    assertThat(load.code()).as(load.err()).isZero();
    assertThat(increments()).containsExactly(13L);
  }

  private Outcome publishReadNow(long offset, long count) throws IOException {
    String stamp =
        "{\"offsets\": {\"%s-0\": %d}, \"read_at\": %d}"
            .formatted(topic, offset, System.currentTimeMillis() / 1000 + 1);
    Path file = Files.writeString(dir.resolve("stamp"), stamp);
    return publish(offset, count, "--stamp", file.toString(), "--force=size", "--wait");
  }

  @Test
  void aSourceThatAStampStartsIsCheckedAgainstKafkaByItsEpoch() throws Exception {
    create("begun", Map.of(0, List.of(1, 2)));
    produceAHundredOfWhichOneBrokerHasFifty();
    assertThat(publishRead(70, epochAt(70), sum(1, 71)).code()).isZero();
    loseFifty();
    produce(0, 101, 180);

    assertThat(ingest("--until-end").err()).contains("a published build", "--start-after");
    assertThat(increments()).isEmpty();
  }

  @Test
  void aCleanElectionAfterSuchAStampStopsNothing() throws Exception {
    create("clean", Map.of(0, List.of(1, 2)));
    produce(0, 1, 10);
    assertThat(publishRead(9, epochAt(9), sum(1, 10)).code()).isZero();
    stop(1);
    produce(0, 11, 12);

    assertThat(ingest("--until-end").code()).isZero();
    assertThat(increments()).containsExactly(11L, 12L);
  }

  @Test
  void aStampAtATransactionsMarkerHasTheEpochOfThatMarker() throws Exception {
    create("markers", Map.of(0, List.of(1, 2)));
    try (var producer = transactional()) {
      inTransaction(producer, 0, 1, 5, "");
      producer.commitTransaction();
      inTransaction(producer, 0, 90, 90, "");
      stop(1);
      producer.abortTransaction();
      start(1);
      patiently().until(() -> partition(0).isr().size() == 2);
      stop(2);
      inTransaction(producer, 0, 6, 10, "");
      producer.commitTransaction();
    }
    assertThat(ingest("--until-end").code()).isZero();

    // The first epoch ends with a marker and an aborted record, and the second has only a marker.
    assertThat(source(0).path("mark").asString()).matches("0@0,[0-9]+@7,[0-9]+@8");
    assertThat(publishRead(5, epochAt(8), sum(1, 5)).err()).contains("has lost the record");
    Outcome right = publishRead(5, epochAt(4), sum(1, 5));
    assertThat(right.code()).as(right.err()).isZero();
    assertThat(origin.rows().toString()).contains("\"" + sum(1, 10) + "\"");
  }

  private KafkaProducer<String, String> transactional() {
    var text = new StringSerializer();
    var producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", kafka.bootstrapServers(), "transactional.id", topic),
            text,
            text);
    producer.initTransactions();
    return producer;
  }

  /** Leaves the transaction open. */
  private void inTransaction(
      KafkaProducer<String, String> producer, int partition, int from, int through, String pad) {
    producer.beginTransaction();
    for (int by = from; by <= through; by++) {
      producer.send(
          new ProducerRecord<>(topic, partition, null, WithKafka.increment("k", "n", by) + pad));
    }
    producer.flush();
  }

  private int epochAt(long offset) {
    var text = new StringDeserializer();
    var id = new TopicPartition(topic, 0);
    try (var consumer =
        new KafkaConsumer<>(Map.of("bootstrap.servers", kafka.bootstrapServers()), text, text)) {
      consumer.assign(List.of(id));
      consumer.seek(id, offset);
      return consumer.poll(LIMIT).records(id).getFirst().leaderEpoch().orElseThrow();
    }
  }

  private Outcome publishRead(long offset, int epoch, long count) throws IOException {
    String stamp =
        "{\"offsets\": {\"%1$s-0\": %2$d}, \"leader_epochs\": {\"%1$s-0\": %3$d}}"
            .formatted(topic, offset, epoch);
    Path file = Files.writeString(dir.resolve("stamp"), stamp);
    return publish(offset, count, "--stamp", file.toString(), "--force=size", "--wait");
  }

  @Test
  void anOlderLeadersLogThatEndsJustAtTheSavedOffsetIsNoticed() throws Exception {
    create("returned", Map.of(0, List.of(1, 2)));
    produceAHundredOfWhichOneBrokerHasFifty();
    loseFifty();
    produce(0, 101, 150);
    assertThat(ingest("--until-end").code()).isZero();
    electUncleanly(2, 1);
    produce(0, 151, 160);

    assertThat(ingest("--until-end").code()).isZero();

    assertThat(increments()).containsExactlyInAnyOrderElementsOf(upTo(160));
    assertThat(origin.run("set-aside").out()).contains("offsets 50 to 99  truncated");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 70})
  void savedRecordsThatAreLostAndComeBackStopTheConnectorUntilAnOperatorAnswers(int between)
      throws Exception {
    create("rescued" + between, Map.of(0, List.of(1, 2)));
    loseFiftyAndBringThemBack(between);
    int last = 100 + between;
    produce(0, last + 1, last + 30);

    Outcome asked = ingest("--until-end");

    assertThat(increments()).isEqualTo(upTo(last));
    assertThat(asked.err()).contains("brought back", "from offset 50", "--start-after");
    assertThat(ingest("--until-end").code()).isEqualTo(1);
    Path offsets = Files.writeString(dir.resolve("offsets"), "{\"%s-0\": 99}".formatted(topic));
    assertThat(ingest("--start-after", offsets.toString()).code()).isZero();
    assertThat(ingest("--until-end").code()).isZero();
    assertThat(increments()).isEqualTo(upTo(last + 30));
  }

  @Test
  void recordsThatComeBackAfterAnOperatorsAnswerAreNotSavedAgain() throws Exception {
    create("thrice", Map.of(0, List.of(1, 2)));
    loseFiftyAndBringThemBack(70);
    assertThat(ingest("--until-end").code()).isEqualTo(1);
    Path offsets = Files.writeString(dir.resolve("offsets"), "{\"thrice-0\": 99}");
    assertThat(ingest("--start-after", offsets.toString()).code()).isZero();
    electUncleanly(1, 2);

    ingest("--until-end");

    assertThat(increments()).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recordsThatWereLostBeforeAnAnswerAreAskedAboutWhenTheyComeBack(boolean readsOn)
      throws Exception {
    create("answered" + readsOn, Map.of(0, List.of(1, 2)));
    produceAHundredOfWhichOneBrokerHasFifty();
    placeAsTheFormerReleaseDid(99);
    loseFifty();
    assertThat(ingest("--until-end").code()).isEqualTo(1);
    answer(49);
    if (readsOn) {
      produce(0, 101, 110);
      assertThat(ingest("--until-end").code()).isZero();
    }
    List<Long> saved = increments();
    electUncleanly(2, 1);

    Outcome asked = ingest("--until-end");

    assertThat(increments()).isEqualTo(saved);
    assertThat(asked.err()).contains("brought back", "from offset 50", "up to offset 99");
  }

  @Test
  void anAnswerLetsLostRecordsBeReadOnceAlsoAfterACleanElection() throws Exception {
    create("reread", Map.of(0, List.of(1, 2)));
    loseFiftyAndBringThemBack(0);
    assertThat(ingest("--until-end").code()).isEqualTo(1);
    answer(89);
    start(2);
    patiently().until(() -> partition(0).isr().size() == 2);
    stop(1);
    produce(0, 101, 110);

    Outcome load = ingest("--until-end");

    assertThat(load.code()).as(load.err()).isZero();
    assertThat(increments().subList(100, increments().size()))
        .isEqualTo(upTo(110).subList(90, 110));
  }

  @Test
  void recordsThatAnAnswerHadReadAreNotReadAgainAfterAnotherLoss() throws Exception {
    create("relost", Map.of(0, List.of(1, 2)));
    produceAHundredOfWhichOneBrokerHasFifty();
    stop(1);
    start(1);
    produce(0, 101, 101);
    answer(9);
    assertThat(ingest("--until-end").code()).isZero();
    loseFifty();
    assertThat(ingest("--until-end").code()).isZero();
    electUncleanly(2, 1);

    assertThat(ingest("--until-end").err()).contains("brought back", "from offset 50");
    assertThat(increments()).isEqualTo(upTo(101).subList(10, 101));
  }

  @Test
  void aLossJustAfterAnAnswerDropsNoRecordThatReusesItsOffsets() throws Exception {
    create("placed", Map.of(0, List.of(1, 2)));
    produceAHundredOfWhichOneBrokerHasFifty();
    answer(99);
    loseFifty();
    produce(0, 101, 180);

    assertThat(ingest("--until-end").code()).isZero();

    assertThat(increments()).isEqualTo(upTo(180).subList(100, 180));
  }

  @Test
  void recordsWhoseLossTheFormerReleaseSawAreNotSavedAgain() throws Exception {
    create("former", Map.of(0, List.of(1, 2)));
    produceAHundredOfWhichOneBrokerHasFifty();
    assertThat(ingest("--until-end").code()).isZero();
    loseFifty();
    origin.write(
        """
        {"source": "former-0", "after": 99, "through": 49, "rewind": true, "generation": 0, "mark": "0@0", "changes": []}\
        """);
    electUncleanly(2, 1);

    Outcome asked = ingest("--until-end");

    assertThat(increments()).doesNotHaveDuplicates();
    assertThat(asked.err()).contains("brought back records");
    answer(99);
    produce(0, 101, 110);
    assertThat(ingest("--until-end").code()).isZero();
    assertThat(increments()).isEqualTo(upTo(110));
  }

  private void answer(long last) throws IOException {
    Path offsets =
        Files.writeString(dir.resolve("offsets"), "{\"%s-0\": %d}".formatted(topic, last));
    Outcome placed = ingest("--start-after", offsets.toString());
    assertThat(placed.code()).as(placed.err()).isZero();
  }

  /** The fifty are saved before the loss, and so are the records that take their offsets. */
  private void loseFiftyAndBringThemBack(int between) throws Exception {
    produceAHundredOfWhichOneBrokerHasFifty();
    assertThat(ingest("--until-end").code()).isZero();
    loseFifty();
    produce(0, 101, 100 + between);
    Process connector = connect(origin.url());
    patiently().until(() -> source(0).path("offset").asLong() == 49 + between);
    connector.destroy();
    connector.waitFor();
    electUncleanly(2, 1);
  }

  @Test
  void aConnectorThatIsStartedInAnOutageWaits() throws Exception {
    create("early", Map.of(0, List.of(0)));
    produce(0, 1, 10);
    try (var gate = new Gate()) {
      Process connector = connect(gate.before(origin.url()));
      patiently().until(() -> !connector.isAlive() || Files.readString(log()).contains("waiting"));
      gate.open();
      awaitIncrements(10);
    }
  }

  @Test
  void aSourceWithNoMarkGoesOnExactlyOnceAndLearnsOne() throws Exception {
    create("upgraded", Map.of(0, List.of(1, 2)));
    produceAHundredOfWhichOneBrokerHasFifty();
    placeAsTheFormerReleaseDid(99);
    assertThat(ingest("--until-end").code()).isZero();
    assertThat(increments()).isEmpty();
    Process connector = connect(origin.url());
    patiently().until(() -> !source(0).path("mark").asString("").isEmpty());
    connector.destroy();
    connector.waitFor();
    loseFifty();
    produce(0, 101, 180);

    assertThat(ingest("--until-end").code()).isZero();

    assertThat(increments()).isEqualTo(upTo(180).subList(100, 180));
  }

  @Test
  void aLossThatCannotBePlacedStopsEveryLaterStartUntilAnOperatorAnswers() throws Exception {
    create("adrift", Map.of(0, List.of(1, 2)));
    produceAHundredOfWhichOneBrokerHasFifty();
    placeAsTheFormerReleaseDid(99);
    loseFifty();
    assertThat(ingest("--until-end").code()).isEqualTo(1);
    produce(0, 101, 180);

    Outcome restarted = ingest("--until-end");

    assertThat(increments()).isEmpty();
    assertThat(restarted.err()).contains("stands at offset 99", "--start-after");
    Path offsets = Files.writeString(dir.resolve("offsets"), "{\"adrift-0\": 49}");
    assertThat(ingest("--start-after", offsets.toString()).code()).isZero();
    assertThat(ingest("--until-end").code()).isZero();
    assertThat(increments()).isEqualTo(upTo(180).subList(100, 180));
  }

  @Test
  void aPartitionWithNoBrokerHoldsUpNoOther() throws Exception {
    create("offline", Map.of(0, List.of(0), 1, List.of(1)));
    Process first = connect(origin.url());
    produce(1, 1, 1);
    awaitIncrements(1);
    stop(1);
    patiently().until(() -> source(1).path("silent_ms").asLong() > 4000);
    produce(0, 2, 2);
    await().atMost(Duration.ofSeconds(5)).until(() -> increments().size() == 2);

    first.destroy();
    first.waitFor();
    connect(origin.url());
    produce(0, 3, 3);
    awaitIncrements(3);
    assertThat(source(1).path("silent_ms").asLong()).isGreaterThan(4000);
    assertThat(feedLagMillis()).isGreaterThan(4000);

    start(1);
    produce(1, 4, 4);
    awaitIncrements(4);
    patiently().until(() -> feedLagMillis() < 250);
  }

  private long feedLagMillis() {
    return origin
        .call(Call.get("/v1/fleet"))
        .get("feeds")
        .get(0)
        .get("lag_ms")
        .asLong(Long.MAX_VALUE);
  }

  @Test
  void aConnectorStopsWhenTheOriginsAreCreatedAnewAndKeepsTheGroupsOffsets() throws Exception {
    // The second partition stands at offset 0, from which a new source may also start.
    create("reborn", Map.of(0, List.of(0), 1, List.of(0)));
    try (var second = new OneOrigin(dir.resolve("second"))) {
      try (var gate = new Gate()) {
        gate.open();
        Process connector = connect(gate.before(origin.url()));
        produce(0, 1, 10);
        awaitIncrements(10);
        produce(1, 11, 11);
        awaitIncrements(11);
        patiently().until(() -> groupOffsets().equals(List.of(10L, 1L)));
        origin.close();
        origin = second;
        produce(1, 12, 12);
        gate.leadTo(second.url());
        patiently().until(() -> !connector.isAlive() || origin.head() > 0);
      }
      assertThat(increments()).isEmpty();
      assertThat(log()).content().contains("created anew", "--start-at");
      assertThat(groupOffsets()).containsExactly(10L, 1L);
      assertThat(ingest("--until-end").err()).contains("the group tidemark-reborn has saved");

      assertThat(ingest("--start-at", "group").code()).isZero();
      assertThat(ingest("--until-end").code()).isZero();
      assertThat(increments()).containsExactly(12L);
    }
  }

  @Test
  void aRunningConnectorGoesOnInAClusterRestoredFromABackup() throws Exception {
    create("restored", Map.of(0, List.of(0)));
    try (var second = new OneOrigin(dir.resolve("second"));
        var gate = new Gate()) {
      gate.open();
      connect(gate.before(origin.url()));
      produce(0, 1, 10);
      awaitIncrements(10);
      assertThat(origin.run("backup", "--to", dir.resolve("backup")).code()).isZero();
      produce(0, 11, 20);
      awaitIncrements(20);
      origin.close();
      origin = second;
      assertThat(origin.run("restore", "--from", dir.resolve("backup")).code()).isZero();
      produce(0, 21, 30);
      gate.leadTo(second.url());

      patiently().untilAsserted(() -> assertThat(increments()).isEqualTo(upTo(30).subList(10, 30)));
      assertThat(origin.rows().toString()).contains("\"" + sum(1, 30) + "\"");
    }
  }

  @Test
  void aFloodOfJunkIsBoundedAndHoldsUpNoGoodRecord() throws Exception {
    create("flood", Map.of(0, List.of(0)));
    var serializer = new StringSerializer();
    try (var producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", kafka.bootstrapServers()), serializer, serializer)) {
      for (int i = 0; i < 30_000; i++) {
        producer.send(new ProducerRecord<>(topic, "k" + i, i % 2 == 0 ? null : "junk"));
      }
    }
    produce(0, 1, 1);

    assertThat(ingest("--until-end", "--skip-unusable").out())
        .contains("Saved 1 changes and set aside 30,000");

    assertThat(origin.run("check").out()).contains("30000 records are set aside");
    assertThat(origin.run("set-aside").out())
        .hasLineCount(10_001)
        .contains("offsets 10000 to 29999  not_kept");
    assertThat(origin.run("set-aside", "dismiss", "--all").code()).isZero();
    assertThat(origin.run("check").out()).doesNotContain("set aside");
  }

  @Test
  void aThrottledConnectorKeepsItsPartitions() throws Exception {
    create("throttled", Map.of(0, List.of(0)));
    // With another broker to ask, the client would not mind.
    stop(1);
    stop(2);
    limitFetches(5000.0);
    try {
      connect(origin.url());
      for (int round = 0; round < 4; round++) {
        produce(0, 250 * round + 1, 250 * round + 250);
        awaitIncrements(250 * round + 250);
      }
    } finally {
      limitFetches(null);
    }
    assertThat(log()).content().contains("is throttled").containsOnlyOnce("Now reading");
  }

  @Test
  void aThrottledConnectorWorksOffTransactionsInManyPartitions() throws Exception {
    int partitions = 24;
    create(
        "metered",
        IntStream.range(0, partitions).boxed().collect(Collectors.toMap(n -> n, _ -> List.of(0))));
    int last = 0;
    try (var producer = transactional()) {
      for (int round = 0; round < 4; round++) {
        for (int partition = 0; partition < partitions; partition++) {
          last++;
          inTransaction(producer, partition, last, last, " ".repeat(25_000));
          producer.commitTransaction();
        }
      }
    }
    List<Long> all = upTo(last);
    limitFetches(100_000.0);
    try {
      connect(origin.url());
      await()
          .atMost(Duration.ofMinutes(3))
          .untilAsserted(() -> assertThat(increments()).containsExactlyInAnyOrderElementsOf(all));
    } finally {
      limitFetches(null);
    }
    assertThat(log()).content().doesNotContain("retrying");
  }

  private static void limitFetches(Double bytesPerSecond) throws Exception {
    var anyClient =
        new ClientQuotaEntity(Collections.singletonMap(ClientQuotaEntity.CLIENT_ID, null));
    var limit = new ClientQuotaAlteration.Op("consumer_byte_rate", bytesPerSecond);
    admin
        .alterClientQuotas(List.of(new ClientQuotaAlteration(anyClient, List.of(limit))))
        .all()
        .get();
  }

  private List<Long> groupOffsets() throws Exception {
    var offsets =
        admin.listConsumerGroupOffsets("tidemark-" + topic).partitionsToOffsetAndMetadata().get();
    return offsets.keySet().stream()
        .sorted((a, b) -> a.partition() - b.partition())
        .map(id -> offsets.get(id).offset())
        .toList();
  }

  private void placeAsTheFormerReleaseDid(long offset) throws Exception {
    origin.write(
        """
        {"source": "%s-0", "identity": "%s", "after": -1, "through": %d, "set_aside": 0, "changes": []}\
        """
            .formatted(
                topic,
                admin.describeTopics(List.of(topic)).allTopicNames().get().get(topic).topicId(),
                offset));
  }

  private void produceAHundredOfWhichOneBrokerHasFifty() {
    produce(0, 1, 50);
    stop(2);
    produce(0, 51, 100);
  }

  private void saveAHundred() {
    produceAHundredOfWhichOneBrokerHasFifty();
    awaitIncrements(100);
  }

  private void saveAHundredAndLoseFifty() {
    saveAHundred();
    loseFifty();
  }

  /** An unclean election of the broker that missed the last fifty. */
  private void loseFifty() {
    electUncleanly(1, 2);
  }

  private void electUncleanly(int from, int to) {
    stop(from);
    start(to);
    patiently()
        .ignoreExceptions()
        .until(() -> {
          if (partition(0).leader() == null) {
            admin
                .electLeaders(ElectionType.UNCLEAN, Set.of(new TopicPartition(topic, 0)))
                .all()
                .get();
          }
          return partition(0).leader().id() == to;
        });
  }

  private void create(String name, Map<Integer, List<Integer>> replicas) throws Exception {
    create(name, replicas, Map.of());
  }

  private void create(
      String name, Map<Integer, List<Integer>> replicas, Map<String, String> configs)
      throws Exception {
    topic = name;
    admin.createTopics(List.of(new NewTopic(name, replicas).configs(configs))).all().get();
    patiently().ignoreExceptions().until(() -> partition(0).isr().size() == replicas.get(0).size());
  }

  private TopicPartitionInfo partition(int number) throws Exception {
    return admin
        .describeTopics(List.of(topic))
        .allTopicNames()
        .get()
        .get(topic)
        .partitions()
        .get(number);
  }

  private void stop(int broker) {
    down.add(broker);
    kafka.brokers().get(broker).shutdown();
    kafka.brokers().get(broker).awaitShutdown();
  }

  private void start(int broker) {
    down.remove(broker);
    kafka.brokers().get(broker).startup();
  }

  /** Each record adds its own number to one counter. */
  private void produce(int partition, int from, int through) {
    var serializer = new StringSerializer();
    try (var producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", kafka.bootstrapServers()), serializer, serializer)) {
      for (int by = from; by <= through; by++) {
        String value =
            "{\"op\": \"increment\", \"key\": \"k\", \"name\": \"n\", \"by\": " + by + "}";
        long time = System.currentTimeMillis() - age.toMillis();
        producer.send(new ProducerRecord<>(topic, partition, time, null, value));
      }
    }
  }

  private List<String> arguments(String origins, String... more) {
    var arguments =
        new ArrayList<>(List.of("ingest", "kafka", "--origin", origins, "--topic", topic));
    arguments.addAll(List.of("--brokers", kafka.bootstrapServers()));
    arguments.addAll(List.of(more));
    return arguments;
  }

  private Outcome ingest(String... more) {
    return origin.run(arguments(origin.url(), more).toArray());
  }

  private Process connect(String origins) throws IOException {
    connectors.add(Launcher.launch(arguments(origins), log()));
    return connectors.getLast();
  }

  private Path log() {
    return dir.resolve("connector.log");
  }

  private JsonNode source(int partition) {
    JsonNode sources = origin.call(Call.get("/v1/sources")).get("sources");
    return sources.path(partition);
  }

  private List<Long> increments() {
    return origin.log().stream().map(change -> change.get("by").asLong()).toList();
  }

  private static List<Long> upTo(long last) {
    return LongStream.rangeClosed(1, last).boxed().toList();
  }

  private void awaitIncrements(long last) {
    patiently().untilAsserted(() -> assertThat(increments()).isEqualTo(upTo(last)));
  }

  private static ConditionFactory patiently() {
    return await().atMost(LIMIT);
  }
}
