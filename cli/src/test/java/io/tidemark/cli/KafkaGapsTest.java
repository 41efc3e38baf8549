package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.consumer.ConsumerInterceptor;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;

/** A source never moves past a record that was neither saved nor shown as missing. */
class KafkaGapsTest extends WithKafka {
  /** Rebuilds each batch as interceptors from before Kafka 4.0 do, which loses its next offsets. */
  public static class Tracing implements ConsumerInterceptor<byte[], byte[]> {
    boolean keeps(ConsumerRecord<byte[], byte[]> record) {
      return true;
    }

    ConsumerRecord<byte[], byte[]> change(ConsumerRecord<byte[], byte[]> record) {
      return record;
    }

    @Override
    @SuppressWarnings({"deprecation", "removal"})
    public ConsumerRecords<byte[], byte[]> onConsume(ConsumerRecords<byte[], byte[]> records) {
      var kept = new HashMap<TopicPartition, List<ConsumerRecord<byte[], byte[]>>>();
      for (TopicPartition id : records.partitions()) {
        kept.put(id, records.records(id).stream().filter(this::keeps).map(this::change).toList());
      }
      return new ConsumerRecords<>(kept);
    }

    @Override
    public void onCommit(Map<TopicPartition, OffsetAndMetadata> offsets) {}

    @Override
    public void configure(Map<String, ?> properties) {}

    @Override
    public void close() {}
  }

  /** Builds new records with the short constructor, which leaves the leader's epoch out. */
  public static final class Rewriting extends Tracing {
    @Override
    ConsumerRecord<byte[], byte[]> change(ConsumerRecord<byte[], byte[]> old) {
      byte[] value = new String(old.value(), UTF_8).replace("\"n\"", "\"m\"").getBytes(UTF_8);
      return new ConsumerRecord<>(old.topic(), old.partition(), old.offset(), old.key(), value);
    }
  }

  public static final class Filtering extends Tracing {
    @Override
    boolean keeps(ConsumerRecord<byte[], byte[]> record) {
      return record.offset() != 1;
    }
  }

  private static Outcome ingestThrough(Class<?> interceptor, String topic) throws Exception {
    var config =
        Files.writeString(
            dir.resolve(topic + ".properties"),
            "max.poll.records=2\ninterceptor.classes=" + interceptor.getName());
    return CompletableFuture.supplyAsync(() -> ingestToEnd(topic, "--config", config.toString()))
        .get(LIMIT.toSeconds(), TimeUnit.SECONDS);
  }

  private static void sendIncrements(String topic, int count) throws Exception {
    send(
        topic,
        LongStream.rangeClosed(1, count)
            .mapToObj(by -> increment(topic, "n", by))
            .toArray(String[]::new));
  }

  @Test
  void anInterceptorThatRebuildsBatchesCostsNoRecord() throws Exception {
    sendIncrements("traced", 9);

    assertThat(ingestThrough(Tracing.class, "traced").code()).isZero();

    assertThat(increments(origin.log(), "traced")).hasSize(9).isSorted();
  }

  @Test
  void anInterceptorMayChangeValuesAndTheirEpochsAreStillKnown() throws Exception {
    sendIncrements("changed", 2);

    assertThat(ingestThrough(Rewriting.class, "changed").code()).isZero();

    assertThat(origin.rows()).anyMatch(row -> row.contains("changed") && row.contains("\"m\""));
    assertThat(source("changed-0").path("mark").asString()).isEqualTo("0@0");
  }

  @Test
  void anInterceptorThatDropsARecordStopsTheConnectorBeforeIt() throws Exception {
    sendIncrements("filtered", 3);

    assertThat(ingestThrough(Filtering.class, "filtered").err()).contains("interceptor.classes");

    assertThat(ingestToEnd("filtered").code()).isZero();
    assertThat(increments(origin.log(), "filtered")).containsExactly(1L, 2L, 3L);
  }

  @Test
  void manyRefusedRecordsAreSetAsideTogetherAndInTheirOrder() throws Exception {
    succeed("set-aside", "dismiss", "--all");
    String refused = "[%s, %s]".formatted(increment("r", "n", 666), increment("ann", "city", 1));
    send(
        "refused",
        IntStream.range(0, 12_000)
            .mapToObj(i -> List.of(refused, "junk", increment("r", "n", 1), refused).get(i % 4))
            .toArray(String[]::new));
    succeed(arguments("refused", "--start-at", "earliest").toArray());

    Outcome load =
        CompletableFuture.supplyAsync(() -> ingestToEnd("refused")).get(30, TimeUnit.SECONDS);

    assertThat(load.out()).as(load.err()).contains("Saved 3,000 changes and set aside 9,000");
    assertThat(increments(origin.log(), "r")).hasSize(3_000).containsOnly(1L);
    assertThat(setAside("refused-0").stream().map(each -> each.path("offset").asLong())).isSorted();
    succeed("set-aside", "dismiss", "--all");
  }

  @Test
  void aRecordThatOutgrowsARequestIsSetAsideAndItsPartitionGoesOn() throws Exception {
    String zeros = Base64.getEncoder().encodeToString(new byte[60_000]);
    String record =
        IntStream.range(0, 190)
            .mapToObj(i ->
                "{\"op\": \"put\", \"key\": \"z%d\", \"tags\": {\"t\": {\"base64\": \"%s\"}}}"
                    .formatted(i, zeros))
            .collect(Collectors.joining(",", "[", "]"));
    try (var producer =
        producer("zeros", 1, Map.of("max.request.size", "20000000", "compression.type", "gzip"))) {
      producer.send(new ProducerRecord<>("zeros", record)).get();
      producer.send(new ProducerRecord<>("zeros", increment("zeros", "n", 1))).get();
    }

    Outcome load = ingestToEnd("zeros");

    assertThat(load.out()).as(load.err()).contains("Saved 1 changes and set aside 1");
  }

  private static void configure(String topic, Map<String, String> settings) throws Exception {
    var changes =
        settings.entrySet().stream()
            .map(each ->
                new AlterConfigOp(
                    new ConfigEntry(each.getKey(), each.getValue()), AlterConfigOp.OpType.SET))
            .toList();
    admin
        .incrementalAlterConfigs(
            Map.of(new ConfigResource(ConfigResource.Type.TOPIC, topic), changes))
        .all()
        .get();
  }

  private static long firstOffsetFrom(String topic, long offset) {
    var text = new StringDeserializer();
    try (var consumer =
        new KafkaConsumer<>(Map.of("bootstrap.servers", kafka.bootstrapServers()), text, text)) {
      var id = new TopicPartition(topic, 0);
      consumer.assign(List.of(id));
      consumer.seek(id, offset);
      return consumer.poll(LIMIT).iterator().next().offset();
    }
  }

  @Test
  void recordsThatCompactionDroppedUnsavedStopTheConnectorUntilAnOperatorAgrees() throws Exception {
    try (var producer = producer("compact", 1, Map.of())) {
      producer.send(new ProducerRecord<>("compact", "first", increment("c", "n", 1))).get();
      assertThat(ingestToEnd("compact").code()).isZero();
      for (int by = 2; by <= 5; by++) {
        producer.send(new ProducerRecord<>("compact", "same", increment("c", "n", by))).get();
      }
      configure(
          "compact",
          Map.of(
              "cleanup.policy", "compact", "segment.ms", "100", "min.cleanable.dirty.ratio", "0"));
      await()
          .atMost(LIMIT)
          .until(() -> {
            producer.send(new ProducerRecord<>("compact", "" + System.nanoTime(), "[]")).get();
            return firstOffsetFrom("compact", 1) == 4;
          });
    }
    configure("compact", Map.of("cleanup.policy", "delete"));

    assertThat(ingestToEnd("compact").err()).contains("offsets 1 to 3 of compact-0", "compaction");
    assertThat(increments(origin.log(), "c")).containsExactly(1L);

    assertThat(ingestToEnd("compact", "--skip-expired").code()).isZero();
    assertThat(increments(origin.log(), "c")).containsExactly(1L, 5L);
    assertThat(origin.run("set-aside").out()).contains("compact-0  offsets 1 to 3  expired");
  }

  @Test
  void aLoadThatFindsNoBrokerEnds() throws Exception {
    try (var silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      String broker = "127.0.0.1:" + silent.getLocalPort();
      Outcome load =
          CompletableFuture.supplyAsync(() ->
                  origin.run(
                      "ingest",
                      "kafka",
                      "--bootstrap-server",
                      broker,
                      "--topic",
                      "t",
                      "--until-end",
                      "--timeout",
                      "1s"))
              .get(LIMIT.toSeconds(), TimeUnit.SECONDS);

      assertThat(load.code()).isEqualTo(1);
      assertThat(load.err()).contains("could not start", "--bootstrap-server");
    }
  }

  @Test
  void theGapsOfTransactionsInACompactedTopicAreNoLoss() throws Exception {
    try (var producer = producer("kept-up", 1, Map.of("transactional.id", "kept-up"))) {
      configure("kept-up", Map.of("cleanup.policy", "compact"));
      producer.initTransactions();
      for (int by = 1; by <= 30; by++) {
        producer.beginTransaction();
        String padding = " ".repeat(by * 5_000);
        producer
            .send(new ProducerRecord<>("kept-up", "k", increment("t", "n", by) + padding))
            .get();
        if (by % 3 == 0) {
          producer.commitTransaction();
        } else {
          producer.abortTransaction();
        }
      }
    }

    Outcome load = ingestToEnd("kept-up");

    assertThat(load.out()).as(load.err()).contains("Saved 10 changes and set aside 0");
  }

  @Test
  void neitherALoadNorAPlacingPassesOverAnOpenTransaction() throws Exception {
    var text = new StringSerializer();
    try (var open = producer("behind", 1, Map.of("transactional.id", "open"));
        var plain =
            new KafkaProducer<>(
                Map.of("bootstrap.servers", kafka.bootstrapServers()), text, text)) {
      open.initTransactions();
      open.beginTransaction();
      open.send(new ProducerRecord<>("behind", increment("behind", "n", 1))).get();
      plain.send(new ProducerRecord<>("behind", increment("behind", "n", 2))).get();
      assertThat(ingestToEnd("behind", "--start-at", "latest").out()).contains("behind-0=-1");
      var load = CompletableFuture.supplyAsync(() -> ingestToEnd("behind"));
      await().during(Duration.ofSeconds(4)).until(() -> !load.isDone());
      open.abortTransaction();

      assertThat(load.get().code()).isZero();
    }
    assertThat(increments(origin.log(), "behind")).containsExactly(2L);
  }
}
