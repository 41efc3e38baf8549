package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.formats.Json;
import io.tidemark.simkit.Seed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Builds stamped with the uneven offsets of a real topic, while its connectors are killed. */
@EnabledIfSystemProperty(named = "long", matches = "true")
class WarehouseNightsTest {
  private static final int PARTITIONS = 16;
  private static final int KEYS = 5000;
  private static final int NIGHTS = 3;
  private static final int RECORDS_A_NIGHT = 20_000;

  /** A record adds to a counter that all partitions share, and sets its own partition's tag. */
  private record Sent(String key, long by) {}

  @TempDir Path dir;

  private final List<List<Sent>> sent =
      Stream.<List<Sent>>generate(ArrayList::new).limit(PARTITIONS).toList();
  private final AtomicInteger kills = new AtomicInteger();
  private volatile boolean flowing;
  private volatile boolean killing = true;

  @Test
  void everySubscriberEndsEachNightWithTheModelsTable() throws Exception {
    var random = new Random(Seed.fresh());
    try (var kafka = Launcher.kafka();
        var admin = Admin.create(Map.of("bootstrap.servers", kafka.bootstrapServers()));
        var producer =
            new KafkaProducer<>(
                Map.of("bootstrap.servers", kafka.bootstrapServers()),
                new StringSerializer(),
                new StringSerializer());
        var cluster = new LiveCluster(dir, 3);
        var threads = Executors.newCachedThreadPool()) {
      admin.createTopics(List.of(new NewTopic("tags", PARTITIONS, (short) 1))).all().get();
      cluster.run("publish", cluster.file(model(0, new long[PARTITIONS])), "--at", "0", "--wait");
      cluster.run(
          "ingest",
          "kafka",
          "--topic",
          "tags",
          "--brokers",
          kafka.bootstrapServers(),
          "--start-at",
          "earliest");
      Path config =
          Files.writeString(
              dir.resolve("quick"), "session.timeout.ms=2000\nheartbeat.interval.ms=200\n");
      var ingest =
          List.of(
              "ingest",
              "kafka",
              "--origin",
              cluster.origins(),
              "--brokers",
              kafka.bootstrapServers(),
              "--topic",
              "tags",
              "--config",
              config.toString());
      try {
        for (int slot = 0; slot < 2; slot++) {
          var own = new Random(random.nextLong());
          threads.submit(() -> runAndKill(ingest, own));
        }
        for (int night = 1; night <= NIGHTS; night++) {
          flowing = true;
          var own = new Random(random.nextLong());
          night(night, cluster, threads.submit(() -> produce(producer, own)), random);
        }
      } finally {
        flowing = false;
        killing = false;
      }
    }
  }

  private void night(int night, LiveCluster cluster, Future<?> flow, Random random)
      throws Exception {
    long start = head(cluster);
    int killsBefore = kills.get();
    await()
        .atMost(LiveCluster.LIMIT)
        .until(() ->
            head(cluster) >= start + 2 * RECORDS_A_NIGHT
                && kills.get() > killsBefore
                && saved(cluster).size() == PARTITIONS
                // Or there would be nothing of it for the wrong stamp to leave out.
                && saved(cluster).get("tags-" + night) >= 100);
    var counts = new long[PARTITIONS];
    var offsets = new HashMap<String, Long>();
    var lags = new ArrayList<Long>();
    Map<String, Long> saved = saved(cluster);
    for (int partition = 0; partition < PARTITIONS; partition++) {
      long stands = saved.get("tags-" + partition) + 1;
      // One partition is level, the warehouse has nothing of another, and the rest lie between.
      long lag =
          partition == night ? 0 : partition == 15 - night ? stands : random.nextLong(stands + 1);
      counts[partition] = stands - lag;
      offsets.put("tags-" + partition, counts[partition] - 1);
      lags.add(lag);
    }
    String build = cluster.file(model(night, counts));
    var wrong = new HashMap<>(offsets);
    wrong.put("tags-" + night, counts[night] / 2);
    assertThat(cluster.attempt("publish", build, "--at-offsets", stamp(wrong), "--dry-run").err())
        .contains("the seam audit failed", "tags-" + night);
    long before = head(cluster);
    String result =
        cluster.run(
            "publish", build, "--at-offsets", stamp(offsets), "--force=size", "--wait", "--json");
    assertThat(Json.mapper().readTree(result).path("seam").asString()).isEqualTo("confirmed");
    long during = head(cluster) - before;
    flowing = false;
    flow.get();

    long records = 0;
    for (int partition = 0; partition < PARTITIONS; partition++) {
      counts[partition] = sent.get(partition).size();
      records += counts[partition];
    }
    cluster.assertAllServe(night + 1, 2 * records, model(night, counts));
    System.out.printf(
        "night %d: %d records, %d kills, %d changes during the publish, lags %s, %s%n",
        night, records, kills.get(), during, lags, result.strip());
  }

  private String stamp(Map<String, Long> offsets) throws IOException {
    return Files.writeString(dir.resolve("offsets.json"), Json.mapper().writeValueAsString(offsets))
        .toString();
  }

  private static long head(LiveCluster cluster) {
    return cluster.get("/v1/status").path("head").asLong();
  }

  private static Map<String, Long> saved(LiveCluster cluster) {
    var offsets = new HashMap<String, Long>();
    for (JsonNode source : cluster.get("/v1/sources").get("sources")) {
      offsets.put(source.get("name").asString(), source.get("offset").asLong());
    }
    return offsets;
  }

  /** The night's table with this many records of each partition, worked out from what was sent. */
  private synchronized Map<String, Map<String, String>> model(int night, long[] counts) {
    var rows = new HashMap<String, Map<String, String>>();
    for (int key = 0; key < KEYS; key++) {
      rows.put("u" + key, new HashMap<>(Map.of("night", "" + night)));
    }
    for (int partition = 0; partition < PARTITIONS; partition++) {
      for (int offset = 0; offset < counts[partition]; offset++) {
        Sent record = sent.get(partition).get(offset);
        Map<String, String> tags = rows.get(record.key());
        tags.put("n", "" + (Long.parseLong(tags.getOrDefault("n", "0")) + record.by()));
        tags.put("p" + partition, "o" + offset);
      }
    }
    return rows;
  }

  private Void produce(KafkaProducer<String, String> producer, Random random)
      throws InterruptedException {
    while (flowing) {
      for (int i = 0; i < 20; i++) {
        send(
            producer,
            random.nextInt(1 + random.nextInt(PARTITIONS)),
            new Sent(
                "u" + random.nextInt(1 + random.nextInt(1 + random.nextInt(KEYS))),
                random.nextLong(1, 1000)));
      }
      Thread.sleep(10);
    }
    producer.flush();
    return null;
  }

  private synchronized void send(
      KafkaProducer<String, String> producer, int partition, Sent record) {
    String value =
        """
        [{"op": "increment", "key": "%1$s", "name": "n", "by": %2$d},
         {"op": "set_tags", "key": "%1$s", "tags": {"p%3$d": "o%4$d"}}]\
        """
            .formatted(record.key(), record.by(), partition, sent.get(partition).size());
    sent.get(partition).add(record);
    producer.send(new ProducerRecord<>("tags", partition, null, value));
  }

  /** Kills each connector at a random moment in the four seconds after it has begun to read. */
  private Void runAndKill(List<String> ingest, Random random) throws Exception {
    while (killing) {
      Path log = Files.createTempFile(dir, "connector", ".log");
      Process connector = Launcher.launch(ingest, log);
      try {
        while (killing && connector.isAlive() && !Files.readString(log).contains("Now reading")) {
          Thread.sleep(50);
        }
        Thread.sleep(random.nextInt(4000));
        if (connector.isAlive()) {
          kills.incrementAndGet();
        } else {
          System.out.println("a connector ended by itself: " + Files.readString(log));
        }
      } finally {
        connector.destroyForcibly().waitFor();
      }
    }
    return null;
  }
}
