package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.client.http.Call;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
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
      Process connector = connect(kafka, origin, dir);
      try {
        await().atMost(LIMIT).until(() -> origin.head() == 1 && lagMillis(origin) < 1000);
        var deposed = kafka.brokers().get(1);
        for (var publisher : deposed.metadataPublishers()) {
          deposed.sharedServer().loader().removeAndClosePublisher(publisher).get();
        }
        deposed.metadataPublishers().clear();
        deposed.lifecycleManager().close();
        var successor = kafka.brokers().get(0);
        await()
            .atMost(LIMIT)
            .until(() ->
                successor.metadataCache().getLeaderAndIsr("tags", 0).orElseThrow().leader() == 0);

        send("localhost:" + successor.boundPort(kafka.nodes().brokerListenerName()));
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

      Process connector = connect(kafka, origin, dir);
      try {
        await().atMost(LIMIT).until(() -> origin.head() == 1);
      } finally {
        connector.destroyForcibly();
      }
    }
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

  private static Process connect(KafkaClusterTestKit kafka, OneOrigin origin, Path dir)
      throws Exception {
    return Launcher.launch(
        List.of(
            "ingest",
            "kafka",
            "--origin",
            origin.url(),
            "--brokers",
            kafka.bootstrapServers(),
            "--topic",
            "tags"),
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
