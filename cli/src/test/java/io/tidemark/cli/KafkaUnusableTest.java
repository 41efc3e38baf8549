package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Which records stop a partition, and which must not. */
class KafkaUnusableTest extends WithKafka {
  private record Topic(String name, KafkaProducer<String, String> out) implements AutoCloseable {
    static Topic placed(String name, int partitions) throws Exception {
      var topic = new Topic(name, producer(name, partitions, Map.of()));
      succeed(arguments(name, "--start-at", "earliest").toArray());
      return topic;
    }

    void send(int partition, int times, @Nullable String value) {
      for (int n = 0; n < times; n++) {
        var _ = out.send(new ProducerRecord<>(name, partition, name, value));
      }
      out.flush();
    }

    @Override
    public void close() {
      out.close();
    }
  }

  @Test
  void recordsThatTheOriginsRefuseStopALoadAfterTheUsableOnesBeforeThem() throws Exception {
    try (var topic = Topic.placed("refused", 2)) {
      topic.send(0, 3, increment("refused", "n", 1));
      topic.send(0, 100, increment("ann", "city", 1));
    }
    assertThat(ingestToEnd("refused").err()).contains("almost none", "offset 3 of partition 0");
    assertThat(source("refused-0").get("offset").asLong()).isEqualTo(2);
  }

  @Test
  void junkThatIsSpreadOverThePartitionsStopsALoad() throws Exception {
    try (var topic = Topic.placed("spread", 3)) {
      for (int partition = 0; partition < 3; partition++) {
        topic.send(partition, 6, "junk");
      }
    }
    assertThat(ingestToEnd("spread").err()).contains("almost none");
  }

  @Test
  void tombstonesExcuseLaterJunkAfterARestartWithTheSameFlags() throws Exception {
    try (var topic = Topic.placed("gone", 1)) {
      topic.send(0, 50, null);
      assertThat(ingestToEnd("gone", "--tombstones", "delete").code()).isZero();
      topic.send(0, 20, "junk");
      assertThat(ingestToEnd("gone", "--tombstones", "delete").out()).contains("set aside 20");
      topic.send(0, 20, null);
      assertThat(ingestToEnd("gone").err()).contains("almost none");
    }
  }

  @Test
  void aPartitionOfJunkPausesAloneUntilUsableRecordsFollow() throws Exception {
    Path log = dir.resolve("paused.log");
    try (var topic = Topic.placed("paused", 2)) {
      topic.send(0, 30, "junk");
      Process connector = Launcher.launch(arguments("paused"), log);
      try {
        await().atMost(LIMIT).until(() -> Files.readString(log).contains("-> paused"));
        topic.send(1, 1, increment("paused", "n", 1));
        await().atMost(LIMIT).until(() -> source("paused-1").get("offset").asLong() == 0);
        assertThat(source("paused-0").get("offset").asLong()).isEqualTo(-1);
        topic.send(0, 4, increment("paused", "n", 1));
        await().atMost(LIMIT).until(() -> source("paused-0").get("offset").asLong() == 33);
      } finally {
        connector.destroyForcibly();
      }
    }
  }

  @Test
  void aBacklogThatGrowsPastOneWriteIsSavedInSeveral() throws Exception {
    String rule =
        "{\"each\": \"ids\", \"op\": \"increment\", \"key\": \"${k}\", \"name\": \"n\", \"by\": \"${by}\"}";
    String record = "{\"k\": \"%s\", \"by\": %s, \"ids\": " + Collections.nCopies(5_000, 0) + "}";
    try (var topic = Topic.placed("wide", 1)) {
      topic.send(0, 21, record.formatted("wide", 1));
      topic.send(0, 8, record.formatted("k".repeat(200), 0.5));
    }
    Path mapping = Files.writeString(dir.resolve("wide.json"), rule);
    Outcome load = ingestToEnd("wide", "--mapping", mapping.toString());
    assertThat(load.out()).as(load.err()).contains("Saved 105,000 changes and set aside 8");
  }
}
