package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.client.http.Call;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.test.KafkaClusterTestKit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A real broker on loopback and an origin, shared by the tests of one class. */
abstract class WithKafka {
  static final Duration LIMIT = Duration.ofSeconds(60);

  @TempDir static Path dir;
  static KafkaClusterTestKit kafka;
  static Admin admin;
  static OneOrigin origin;

  @BeforeAll
  static void start() throws Exception {
    kafka = Launcher.kafka(1, Map.of("log.cleaner.backoff.ms", "200"));
    admin = Admin.create(Map.of("bootstrap.servers", kafka.bootstrapServers()));
    origin = new OneOrigin(dir, "{\"key\": \"ann\", \"tags\": {\"city\": \"Oslo\"}}\n");
  }

  @AfterAll
  static void stop() throws Exception {
    origin.close();
    admin.close();
    kafka.close();
  }

  static KafkaProducer<String, String> producer(
      String topic, int partitions, Map<String, String> more) throws Exception {
    admin.createTopics(List.of(new NewTopic(topic, partitions, (short) 1))).all().get();
    // A first record that meets no leader while the next does is out of sequence for good.
    var ends =
        IntStream.range(0, partitions)
            .boxed()
            .collect(
                Collectors.toMap(
                    each -> new TopicPartition(topic, each), _ -> OffsetSpec.latest()));
    await()
        .atMost(LIMIT)
        .ignoreExceptions()
        .until(() -> admin.listOffsets(ends).all().get().size() == partitions);
    var properties = new Properties();
    properties.putAll(more);
    properties.put("bootstrap.servers", kafka.bootstrapServers());
    return new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer());
  }

  static String increment(String key, String name, long by) {
    return "{\"op\": \"increment\", \"key\": \"%s\", \"name\": \"%s\", \"by\": %d}"
        .formatted(key, name, by);
  }

  static List<String> arguments(String topic, String... more) {
    var arguments =
        new ArrayList<>(
            List.of(
                "ingest",
                "kafka",
                "--origin",
                origin.url(),
                "--bootstrap-server",
                kafka.bootstrapServers(),
                "--topic",
                topic));
    arguments.addAll(List.of(more));
    return arguments;
  }

  static Outcome ingestToEnd(String topic, String... more) {
    List<String> arguments = arguments(topic, more);
    arguments.add("--until-end");
    return origin.run(arguments.toArray());
  }

  static JsonNode source(String name) {
    JsonNode sources = origin.call(Call.get("/v1/sources")).get("sources");
    return sources
        .valueStream()
        .filter(each -> each.get("name").asString().equals(name))
        .findAny()
        .orElse(sources.path(name));
  }

  /** What was added to a key, change by change. */
  static List<Long> increments(List<JsonNode> log, String key) {
    return log.stream()
        .filter(change -> change.get("key").asString().equals(key))
        .map(change -> change.get("by").asLong())
        .toList();
  }

  static void send(String topic, String... values) throws Exception {
    try (var producer = producer(topic, 1, Map.of())) {
      for (String value : values) {
        producer.send(new ProducerRecord<>(topic, value));
      }
    }
  }

  static List<JsonNode> setAside(String source) {
    return origin
        .call(Call.get("/v1/set-aside"))
        .get("records")
        .valueStream()
        .filter(record -> record.get("source").asString().equals(source))
        .toList();
  }

  static Outcome succeed(Object... arguments) {
    Outcome outcome = origin.run(arguments);
    assertThat(outcome.code()).as(outcome.err()).isZero();
    return outcome;
  }

  static void recreate(String topic, int partitions, int records) throws Exception {
    admin.deleteTopics(List.of(topic)).all().get();
    try (var producer =
        await().ignoreExceptions().until(() -> producer(topic, partitions, Map.of()), _ -> true)) {
      for (int by = 1; by <= records; by++) {
        producer.send(new ProducerRecord<>(topic, 0, null, increment(topic, "n", by))).get();
      }
    }
  }
}
