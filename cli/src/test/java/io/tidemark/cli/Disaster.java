package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.client.RefusedException;
import io.tidemark.client.UnavailableException;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.core.Role;
import io.tidemark.formats.Json;
import io.tidemark.transfer.Replies;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.test.KafkaClusterTestKit;
import tools.jackson.databind.JsonNode;

/**
 * A cluster that loses all its origins while counters flow in from Kafka and from a named writer.
 * Neither the connector nor the writer is stopped or told.
 */
final class Disaster implements AutoCloseable {
  private static final String TOPIC = "counters";
  private static final int PARTITIONS = 4;
  private static final int CHANGES_A_RECORD = 10;

  final LiveCluster cluster;
  private final KafkaClusterTestKit kafka;
  private final KafkaProducer<String, String> producer;
  private final Process connector;
  private final Origins origins;
  private final long[] counts;
  private final AtomicLong clerkGoal = new AtomicLong();
  private final Thread clerk;
  private long sent;

  Disaster(Path dir, int subscribers, int rows) throws Exception {
    counts = new long[rows];
    cluster = new LiveCluster(dir, subscribers);
    origins = new Origins(List.of(cluster.origins()), null);
    cluster.run("publish", cluster.file(model()), "--at", "0", "--wait");
    kafka = Launcher.kafka();
    var properties = new Properties();
    properties.put("bootstrap.servers", kafka.bootstrapServers());
    try (var admin = Admin.create(properties)) {
      admin.createTopics(List.of(new NewTopic(TOPIC, PARTITIONS, (short) 1))).all().get();
    }
    producer = new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer());
    var ingest = new ArrayList<>(List.of("ingest", "kafka", "--topic", TOPIC));
    ingest.addAll(
        List.of("--origin", cluster.origins(), "--bootstrap-server", kafka.bootstrapServers()));
    cluster.run(
        "ingest",
        "kafka",
        "--topic",
        TOPIC,
        "--brokers",
        kafka.bootstrapServers(),
        "--start-at",
        "earliest");
    connector = Launcher.launch(ingest, dir.resolve("connector.log"));
    clerk = Thread.ofPlatform().daemon().start(this::writeAsClerk);
  }

  /** The named writer's write of that number. */
  static Call clerkWrite(long seq) {
    var change = Map.of("op", "increment", "key", "clerk", "name", "sum", "by", seq);
    return Call.post("/v1/changes")
        .json(Json.bytes(Map.of("writer", "clerk", "seq", seq, "changes", List.of(change))));
  }

  /** Sends each number in turn, and goes on from wherever the origins say that it stands. */
  private void writeAsClerk() {
    for (long seq = 1; !Thread.currentThread().isInterrupted(); ) {
      try {
        if (seq > clerkGoal.get()) {
          Thread.sleep(10);
        } else {
          origins.call(clerkWrite(seq));
          seq++;
        }
      } catch (RefusedException refusal) {
        seq = Replies.tree(refusal.body()).required("next_seq").asLong();
      } catch (UnavailableException e) {
        // It sends the same write again.
      } catch (InterruptedException e) {
        return;
      }
    }
  }

  /** Sends this many changes to Kafka, and a few more by the named writer. */
  void produce(long changes) {
    clerkGoal.addAndGet(3);
    for (long end = sent + changes; sent < end; ) {
      var record = new ArrayList<String>();
      int partition = (int) (sent / CHANGES_A_RECORD % PARTITIONS);
      while (record.size() < CHANGES_A_RECORD) {
        int row = (int) (sent * 7919 % counts.length);
        long by = 1 + sent++ % 9;
        counts[row] += by;
        record.add(
            "{\"op\":\"increment\",\"key\":\"user-%d\",\"name\":\"seen\",\"by\":%d}"
                .formatted(row, by));
      }
      producer.send(new ProducerRecord<>(TOPIC, partition, null, record.toString()));
    }
    producer.flush();
  }

  /** Runs a command that must succeed, with changes being saved before, during and after it. */
  JsonNode underLoad(String... args) {
    long before = head();
    produce(1000);
    await().atMost(LiveCluster.LIMIT).until(() -> head() > before);
    var command = CompletableFuture.supplyAsync(() -> cluster.run(args));
    while (!command.isDone()) {
      long head = head();
      produce(1000);
      await()
          .atMost(LiveCluster.LIMIT)
          .pollInterval(Duration.ofMillis(5))
          .until(() -> head() > head);
    }
    produce(1000);
    return Json.mapper().readTree(command.join());
  }

  long head() {
    return cluster.get("/v1/fleet").path("head").asLong();
  }

  /** How many changes have been sent since the start, by both ways. */
  long total() {
    return sent + clerkGoal.get();
  }

  long clerkSeq() {
    return clerkGoal.get();
  }

  String subscriber(int index) {
    return cluster.nodes(Role.SUBSCRIBER).get(index).http();
  }

  /** Waits until every subscriber is heard from as one of a former log. */
  void awaitOrphans() {
    int all = cluster.nodes(Role.SUBSCRIBER).size();
    await()
        .atMost(LiveCluster.LIMIT)
        .until(() -> cluster.get("/v1/adopt").path("subscribers").asInt() == all);
  }

  /** Compares every subscriber with the model, in a log that was seeded with so many changes. */
  void assertExact(long version, long seeded) {
    await()
        .atMost(LiveCluster.LIMIT.multipliedBy(3))
        .failFast("the connector has exited", () -> !connector.isAlive())
        .until(() -> head() >= total() - seeded);
    await()
        .atMost(LiveCluster.LIMIT)
        .until(() -> cluster.get("/v1/adopt").path("subscribers").asInt() == 0);
    cluster.assertAllServe(version, total() - seeded, model());
    assertThat(head()).isEqualTo(total() - seeded);
    assertThat(connector.isAlive()).isTrue();
  }

  Map<String, Map<String, String>> model() {
    var rows = new HashMap<String, Map<String, String>>();
    for (int row = 0; row < counts.length; row++) {
      rows.put("user-" + row, Map.of("seen", Long.toString(counts[row]), "city", "c" + row % 97));
    }
    long last = clerkGoal.get();
    rows.put("clerk", Map.of("sum", Long.toString(last * (last + 1) / 2)));
    return rows;
  }

  @Override
  public void close() throws IOException {
    clerk.interrupt();
    connector.destroyForcibly();
    origins.close();
    producer.close();
    cluster.close();
    try {
      kafka.close();
    } catch (Exception e) {
      throw new IOException(e);
    }
  }
}
