package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ordinary ways to run Kafka, in each of which the connector must go on. */
class KafkaSetupsTest extends WithKafka {
  @ParameterizedTest
  @ValueSource(strings = {"classic", "consumer"})
  void aStaticMemberReadsPartitionsThatWereAddedWhileItRanOrWasDown(String topic) throws Exception {
    producer(topic, 1, Map.of()).close();
    Path config =
        Files.writeString(
            dir.resolve(topic + ".properties"), "group.instance.id=one\ngroup.protocol=" + topic);
    List<String> arguments = arguments(topic, "--config", config.toString());
    Process connector = Launcher.launch(arguments, dir.resolve(topic + ".log"));
    try {
      awaitSource(topic + "-0");
      grow(topic, 2);
      awaitSource(topic + "-1");
      connector.destroy();
      connector.waitFor();
      grow(topic, 3);
      connector = Launcher.launch(arguments, dir.resolve(topic + ".log"));
      awaitSource(topic + "-2");
    } finally {
      connector.destroyForcibly();
    }
  }

  private static void grow(String topic, int partitions) throws Exception {
    admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(partitions))).all().get();
  }

  private static void awaitSource(String name) {
    await().atMost(LIMIT).until(() -> source(name).has("offset"));
  }

  @Test
  void aBacklogThatUnpacksToMoreThanTheHeapIsSavedOnceAndInOrder() throws Exception {
    String padding = " ".repeat(250_000);
    try (var producer = producer("packed", 1, Map.of("compression.type", "zstd"))) {
      for (int by = 1; by <= 500; by++) {
        producer.send(new ProducerRecord<>("packed", increment("packed", "n", by) + padding));
      }
    }
    Path log = dir.resolve("packed.log");

    Process load = Launcher.launch(arguments("packed", "--until-end"), log, "-Xmx96m");

    try {
      assertThat(load.waitFor(LIMIT.toSeconds(), TimeUnit.SECONDS)).isTrue();
    } finally {
      load.destroyForcibly();
    }
    assertThat(log).content().contains("Saved 500 changes").doesNotContain("ERROR");
    assertThat(increments(origin.log(), "packed"))
        .isEqualTo(LongStream.rangeClosed(1, 500).boxed().toList());
  }

  @Test
  void aConnectorWaitsForItsBrokersToHaveNames() throws Exception {
    producer("named", 1, Map.of()).close();
    Path hosts = Files.writeString(dir.resolve("hosts"), "127.0.0.1 localhost\n");
    List<String> arguments = arguments("named");
    arguments.replaceAll(word ->
        word.equals(kafka.bootstrapServers()) ? word.replaceFirst(".*:", "kafka-0:") : word);
    Path log = dir.resolve("named.log");
    Process connector =
        Launcher.launch(
            arguments, log, "-Djdk.net.hosts.file=" + hosts, "-Dsun.net.inetaddr.negative.ttl=0");
    try {
      await()
          .atMost(LIMIT)
          .until(() -> !connector.isAlive() || Files.readString(log).contains("waiting"));
      assertThat(log).content().contains("waiting", "kafka-0");
      Files.writeString(hosts, "127.0.0.1 localhost kafka-0\n");
      awaitSource("named-0");
    } finally {
      connector.destroyForcibly();
    }
  }

  @Test
  void aBrokerWithNoPortIsNotWaitedFor() {
    Outcome outcome = origin.run("ingest", "kafka", "--brokers", "localhost", "--topic", "t");

    assertThat(outcome.err()).contains("Invalid url");
  }
}
