package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.client.http.Call;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.test.KafkaClusterTestKit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** A partition's leader stops hearing from Kafka's controller, and goes on answering clients. */
@EnabledIfSystemProperty(named = "long", matches = "true")
class DeposedBrokerNightsTest {
  private static final Duration LIMIT = Duration.ofSeconds(60);

  @Test
  void stalenessCoversWhatTheNewLeaderTookUntilTheConnectorHasIt(@TempDir Path dir)
      throws Exception {
    try (var kafka = Launcher.kafka(2, Map.of("controlled.shutdown.enable", "false"));
        var admin = Admin.create(Map.of("bootstrap.servers", kafka.bootstrapServers()));
        var origin = new OneOrigin(dir, "{\"key\": \"ann\", \"tags\": {}}\n")) {
      create(admin, List.of(1, 0));
      send(kafka.bootstrapServers());
      Process connector = connect(kafka.bootstrapServers(), origin, dir);
      try {
        await().atMost(LIMIT).until(() -> origin.head() == 1 && lagMillis(origin) < 1000);
        depose(kafka, 1, 0);

        send(address(kafka, 0));
        long ackedNanos = System.nanoTime();

        for (long ageMillis = 0; ageMillis < LIMIT.toMillis(); Thread.sleep(50)) {
          ageMillis = Duration.ofNanos(System.nanoTime() - ackedNanos).toMillis();
          long statedMillis = lagMillis(origin);
          if (origin.head() == 2) {
            break;
          }
          assertThat(statedMillis).isGreaterThanOrEqualTo(ageMillis);
        }
        assertThat(origin.head()).isEqualTo(2);
        await().atMost(LIMIT).until(() -> lagMillis(origin) < 1000);
      } finally {
        connector.destroyForcibly();
      }
    }
  }

  @Test
  void aFollowerThatDoesNotAnswerClientsStopsNoReading(@TempDir Path dir) throws Exception {
    try (var kafka = Launcher.kafka(2);
        var admin = Admin.create(Map.of("bootstrap.servers", kafka.bootstrapServers()));
        var origin = new OneOrigin(dir, "{\"key\": \"ann\", \"tags\": {}}\n")) {
      create(admin, List.of(0, 1));
      send(kafka.bootstrapServers());
      // It goes on copying its leader, and so stays in sync.
      kafka.brokers().get(1).socketServer().stopProcessingRequests();

      Process connector = connect(kafka.bootstrapServers(), origin, dir);
      try {
        await().atMost(LIMIT).until(() -> origin.head() == 1);
      } finally {
        connector.destroyForcibly();
      }
    }
  }

  @Test
  void brokersThatMoveAfterwardsAreFoundThroughTheGivenAddress(@TempDir Path dir) throws Exception {
    try (var kafka = Launcher.kafka(3, Map.of("controlled.shutdown.enable", "false"));
        var admin = Admin.create(Map.of("bootstrap.servers", kafka.bootstrapServers()));
        var origin = new OneOrigin(dir, "{\"key\": \"ann\", \"tags\": {}}\n");
        var service = new Gate()) {
      create(admin, List.of(1, 0));
      send(kafka.bootstrapServers());
      String given = service.before("tcp://" + address(kafka, 1)).replace("http://", "");
      service.open();
      kafka.brokers().get(2).shutdown();
      await().atMost(LIMIT).until(() -> !kafka.brokers().get(1).metadataCache().hasAliveBroker(2));
      Process connector = connect(given, origin, dir);
      try {
        await().atMost(LIMIT).until(() -> origin.head() == 1);
        depose(kafka, 1, 0);
        send(address(kafka, 0));
        await().atMost(LIMIT).until(() -> origin.head() == 2);
        assertThat(dir.resolve("connector.log")).content().contains("former leader");

        signal(connector, "STOP"); // Or it would hear of the new broker from the old.
        kafka.brokers().get(1).shutdown();
        kafka.brokers().get(2).startup();
        move(address(kafka, 2), 2);
        kafka.brokers().get(0).shutdown();
        service.leadTo("tcp://" + address(kafka, 2));
        signal(connector, "CONT");
        send(address(kafka, 2));

        await().atMost(LIMIT).until(() -> origin.head() == 3);
      } finally {
        connector.destroyForcibly();
      }
    }
  }

  @Test
  void aFrozenBootstrapBrokerDoesNotHoldUpAStart(@TempDir Path dir) throws Exception {
    var frozen = new CompletableFuture<Gate>();
    var over = new CompletableFuture<Void>();
    try (var kafka = Launcher.kafka();
        var admin = Admin.create(Map.of("bootstrap.servers", kafka.bootstrapServers()));
        var origin = new OneOrigin(dir, "{\"key\": \"ann\", \"tags\": {}}\n");
        var one = new Gate();
        var other = new Gate()) {
      create(admin, List.of(0));
      var given = new StringJoiner(",");
      for (Gate gate : List.of(one, other)) {
        given.add(gate.before("tcp://" + address(kafka, 0)).replace("http://", ""));
        gate.open();
        gate.pace(_ -> {
          frozen.complete(gate);
          if (frozen.join().equals(gate)) {
            over.join();
          }
        });
      }
      send(kafka.bootstrapServers());
      Process connector = connect(given.toString(), origin, dir);
      try {
        await().atMost(LIMIT).until(frozen::isDone);
        await().atMost(Duration.ofSeconds(20)).until(() -> origin.head() == 1);
      } finally {
        connector.destroyForcibly();
        over.complete(null);
      }
    }
  }

  private static void depose(KafkaClusterTestKit kafka, int leader, int next) throws Exception {
    var deposed = kafka.brokers().get(leader);
    for (var publisher : deposed.metadataPublishers()) {
      deposed.sharedServer().loader().removeAndClosePublisher(publisher).get();
    }
    deposed.metadataPublishers().clear();
    deposed.lifecycleManager().close();
    var successor = kafka.brokers().get(next);
    await()
        .atMost(LIMIT)
        .until(() ->
            successor.metadataCache().getLeaderAndIsr("tags", 0).orElseThrow().leader() == next);
  }

  private static void move(String brokers, int to) throws Exception {
    var there = Optional.of(new NewPartitionReassignment(List.of(to)));
    try (var admin = Admin.create(Map.of("bootstrap.servers", brokers))) {
      admin
          .alterPartitionReassignments(
              Map.of(
                  new TopicPartition("tags", 0), there,
                  new TopicPartition("__consumer_offsets", 0), there))
          .all()
          .get();
      await()
          .atMost(LIMIT)
          .until(() -> admin.listPartitionReassignments().reassignments().get().isEmpty());
    }
  }

  private static void signal(Process process, String name) throws Exception {
    String command = "kill -%s %d".formatted(name, process.pid());
    assertThat(new ProcessBuilder("bash", "-c", command).start().waitFor()).isZero();
  }

  private static String address(KafkaClusterTestKit kafka, int broker) {
    return "localhost:" + kafka.brokers().get(broker).boundPort(kafka.nodes().brokerListenerName());
  }

  private static void create(Admin admin, List<Integer> replicas) throws Exception {
    admin
        .createTopics(
            List.of(
                new NewTopic("__consumer_offsets", Map.of(0, List.of(0))),
                new NewTopic("tags", Map.of(0, replicas))))
        .all()
        .get();
  }

  private static Process connect(String brokers, OneOrigin origin, Path dir) throws Exception {
    return Launcher.launch(
        List.of(
            "ingest", "kafka", "--origin", origin.url(), "--brokers", brokers, "--topic", "tags"),
        dir.resolve("connector.log"));
  }

  private static void send(String brokers) throws Exception {
    var text = new StringSerializer();
    try (var producer = new KafkaProducer<>(Map.of("bootstrap.servers", brokers), text, text)) {
      producer.send(new ProducerRecord<>("tags", WithKafka.increment("k", "n", 1))).get();
    }
  }

  private static long lagMillis(OneOrigin origin) {
    return origin
        .call(Call.get("/v1/fleet"))
        .path("feeds")
        .path(0)
        .path("lag_ms")
        .asLong(Long.MAX_VALUE);
  }
}
