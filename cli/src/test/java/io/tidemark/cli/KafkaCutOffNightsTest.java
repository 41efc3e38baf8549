package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.test.KafkaClusterTestKit;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A connector that still reaches its group, but not the origins or one of the brokers. */
@EnabledIfSystemProperty(named = "long", matches = "true")
class KafkaCutOffNightsTest {
  private static final String TOPIC = "tags";
  private static final String GROUP = "tidemark-tags";

  /** In milliseconds, and longer than any test waits. */
  private static final String LONG_SESSION = "300000";

  private final List<Process> connectors = new ArrayList<>();
  private final List<Gate> toBrokers = new ArrayList<>();
  @TempDir Path dir;
  KafkaClusterTestKit kafka;
  Admin admin;
  OneOrigin origin;
  Gate toOrigin;
  String gatedBroker;

  /** Each broker has a second listener, behind a gate. Broker 0 has the group. */
  @BeforeEach
  void start() throws Exception {
    var settings = new HashMap<Integer, Map<String, String>>();
    for (int broker = 1; broker >= 0; broker--) {
      toBrokers.addFirst(new Gate());
      gatedBroker = URI.create(toBrokers.getFirst().before("http://localhost:0")).getAuthority();
      String controller = broker == 0 ? ",CONTROLLER://localhost:0" : "";
      settings.put(
          broker,
          Map.of(
              "listeners", "EXTERNAL://localhost:0,GATED://localhost:0" + controller,
              "advertised.listeners", "EXTERNAL://localhost:0,GATED://" + gatedBroker,
              "listener.security.protocol.map",
                  "EXTERNAL:PLAINTEXT,GATED:PLAINTEXT,CONTROLLER:PLAINTEXT"));
    }
    var sessions =
        Map.of(
            "group.consumer.session.timeout.ms",
            LONG_SESSION,
            "group.consumer.max.session.timeout.ms",
            LONG_SESSION);
    kafka = Launcher.kafka(2, sessions, settings);
    kafka
        .brokers()
        .forEach((id, broker) -> {
          toBrokers
              .get(id)
              .leadTo("http://localhost:" + broker.boundPort(new ListenerName("GATED")));
          toBrokers.get(id).open();
        });
    admin = Admin.create(Map.of("bootstrap.servers", kafka.bootstrapServers()));
    admin
        .createTopics(
            List.of(
                new NewTopic("__consumer_offsets", Map.of(0, List.of(0))),
                new NewTopic(
                    TOPIC, Map.of(0, List.of(1), 1, List.of(0), 2, List.of(1), 3, List.of(0)))))
        .all()
        .get();
    origin = new OneOrigin(dir, "{\"key\": \"ann\", \"tags\": {}}\n");
    toOrigin = new Gate();
    toOrigin.open();
  }

  @AfterEach
  void stop() throws Exception {
    for (int i = 0; i < connectors.size(); i++) {
      System.out.println(connectors.get(i) + "\n" + Files.readString(dir.resolve(i + ".log")));
      connectors.get(i).destroyForcibly();
    }
    toOrigin.close();
    for (Gate gate : toBrokers) {
      gate.close();
    }
    origin.close();
    admin.close();
    kafka.close();
  }

  @Test
  void oneThatLosesTheOriginsHandsItsPartitionsOverAndReturnsWithThem() throws Exception {
    shareTheTopic();
    toOrigin.shut();
    sendAndAwait(2, 0, 1, 2, 3);
    awaitReaders(1);

    toOrigin.open();
    awaitReaders(2);
    sendAndAwait(3, 0, 1, 2, 3);
  }

  @Test
  void oneThatLosesABrokerHandsItsPartitionsOverButSavesWhatItCanOnceItIsAlone() throws Exception {
    shareTheTopic();
    toBrokers.get(1).shut();
    sendAndAwait(2, 0, 1, 2, 3);
    awaitReaders(1);

    connectors.getLast().destroy();
    connectors.getLast().waitFor();
    sendAndAwait(3, 1, 3);
    toBrokers.get(1).open();
    sendAndAwait(3, 0, 2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "session.timeout.ms=" + LONG_SESSION,
        "group.protocol=consumer\ngroup.remote.assignor=range"
      })
  void staticMembersThatAllLoseABrokerGoOnWithTheOthersPartitions(String settings)
      throws Exception {
    for (String name : List.of("first", "second")) {
      Path config = Files.writeString(dir.resolve(name), settings + "\ngroup.instance.id=" + name);
      connect(origin.url(), gatedBroker, "--config", config.toString());
    }
    awaitReaders(2);
    sendAndAwait(1, 0, 1, 2, 3);

    toBrokers.get(1).shut();
    patiently().until(() -> hasLeft(0) || hasLeft(1));
    sendAndAwait(2, 1, 3);

    toBrokers.get(1).open();
    awaitReaders(2);
    sendAndAwait(2, 0, 2);
  }

  private boolean hasLeft(int connector) throws IOException {
    return Files.readString(dir.resolve(connector + ".log")).contains("-> out of the group");
  }

  /** The first connector goes through the gates. Each gets a partition of each broker. */
  private void shareTheTopic() throws IOException {
    connect(toOrigin.before(origin.url()), gatedBroker);
    connect(origin.url(), kafka.bootstrapServers());
    awaitReaders(2);
    sendAndAwait(1, 0, 1, 2, 3);
  }

  private void connect(String origins, String brokers, String... more) throws IOException {
    var arguments =
        new ArrayList<>(
            List.of(
                "ingest", "kafka", "--origin", origins, "--topic", TOPIC, "--brokers", brokers));
    arguments.addAll(List.of(more));
    connectors.add(Launcher.launch(arguments, dir.resolve(connectors.size() + ".log")));
  }

  private void awaitReaders(int count) {
    patiently()
        .ignoreExceptions()
        .untilAsserted(() ->
            assertThat(admin.describeConsumerGroups(List.of(GROUP)).all().get().values())
                .flatMap(group -> group.members())
                .hasSize(count)
                .allMatch(member -> member.assignment().topicPartitions().size() == 4 / count));
  }

  /** Each partition has a key of its own, which must have got every round once. */
  private void sendAndAwait(long round, int... partitions) {
    var serializer = new StringSerializer();
    try (var producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", kafka.bootstrapServers()), serializer, serializer)) {
      for (int partition : partitions) {
        assertThat(
                producer.send(
                    new ProducerRecord<>(
                        TOPIC, partition, null, WithKafka.increment("p" + partition, "n", round))))
            .succeedsWithin(Duration.ofSeconds(90));
      }
    }
    List<Long> rounds = LongStream.rangeClosed(1, round).boxed().toList();
    for (int partition : partitions) {
      patiently()
          .untilAsserted(() ->
              assertThat(WithKafka.increments(origin.log(), "p" + partition)).isEqualTo(rounds));
    }
  }

  private static ConditionFactory patiently() {
    return await().atMost(Duration.ofSeconds(90));
  }
}
