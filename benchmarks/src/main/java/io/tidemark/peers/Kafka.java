package io.tidemark.peers;

import io.tidemark.core.Change;
import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
import io.tidemark.rig.cluster.Commands;
import io.tidemark.rig.cluster.Jvms;
import io.tidemark.rig.workload.Changes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Three brokers and one partition, which gives every reader the same order. The controller is a
 * fourth process that is never struck, so a failover waits for no election of its own.
 */
final class Kafka implements Peer {
  private static final TopicPartition PARTITION = new TopicPartition("changes", 0);
  private static final List<Integer> BROKERS = List.of(1, 2, 3);

  private final Peers.Setup setup;
  private final List<Sightings> sightings = new ArrayList<>();
  private final List<MapTable> tables = new ArrayList<>();
  private final AtomicInteger failed = new AtomicInteger();
  private final KafkaProducer<byte[], byte[]> producer;

  Kafka(Peers.Setup setup) throws IOException, InterruptedException, ExecutionException {
    this.setup = setup;
    for (int id = 0; id <= BROKERS.size(); id++) {
      startServer(id);
    }
    try (var admin = Admin.create(Map.of("bootstrap.servers", bootstrap()))) {
      setup.servers().await("the brokers", () -> brokers(admin) == BROKERS.size());
      admin.createTopics(List.of(new NewTopic(PARTITION.topic(), Map.of(0, BROKERS)))).all().get();
    }
    producer =
        new KafkaProducer<>(
            clientSettings(Map.of("acks", "all", "enable.idempotence", "true", "linger.ms", "0")),
            new ByteArraySerializer(),
            new ByteArraySerializer());
    var initial = MapTable.initial(setup.workload());
    for (int reader = 0; reader < setup.readers(); reader++) {
      var table = new MapTable(initial);
      var seen = new Sightings(setup.changes());
      tables.add(table);
      sightings.add(seen);
      Thread.ofPlatform().daemon().start(() -> consume(table, seen));
    }
  }

  private static int brokers(Admin admin) {
    return admin.describeCluster().nodes().toCompletionStage().toCompletableFuture().join().size();
  }

  private String address(int id) {
    return Servers.HOST + ":" + (setup.port() + id);
  }

  private String bootstrap() {
    return String.join(",", BROKERS.stream().map(this::address).toList());
  }

  /** The controller is number 0. */
  private void startServer(int id) throws IOException {
    Path folder = setup.servers().folder(setup.port() + id);
    long timeout = setup.timeoutMillis();
    List<String> settings =
        List.of(
            "node.id=" + id,
            "process.roles=" + (id == 0 ? "controller" : "broker"),
            "listeners=" + (id == 0 ? "CONTROLLER" : "PLAINTEXT") + "://" + address(id),
            "controller.listener.names=CONTROLLER",
            "controller.quorum.voters=0@" + address(0),
            "log.dirs=" + folder.resolve("data"),
            "min.insync.replicas=2",
            "broker.session.timeout.ms=" + timeout,
            "broker.heartbeat.interval.ms=" + timeout / 5,
            "replica.fetch.wait.max.ms=" + timeout / 5,
            "replica.fetch.backoff.ms=20");
    String file = Files.write(folder.resolve("server.properties"), settings).toString();
    Commands.run(
        Jvms.java(
            List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"),
            "kafka.tools.StorageTool",
            List.of("format", "--cluster-id", "dGlkZW1hcmstcGVlcnMtMQ", "--config", file)),
        "");
    // The collector's flags are those of Kafka's own start script.
    List<String> flags =
        List.of(
            "-Xms1g",
            "-Xmx1g",
            "-XX:+UseG1GC",
            "-XX:MaxGCPauseMillis=20",
            "-XX:InitiatingHeapOccupancyPercent=35");
    setup.servers().start(setup.port() + id, Jvms.java(flags, "kafka.Kafka", List.of(file)));
  }

  private Map<String, Object> clientSettings(Map<String, String> more) {
    var settings = new HashMap<String, Object>(more);
    settings.put("bootstrap.servers", bootstrap());
    settings.put("request.timeout.ms", Long.toString(setup.timeoutMillis()));
    settings.put("enable.metrics.push", "false");
    for (String backoff : List.of("retry", "reconnect")) {
      settings.put(backoff + ".backoff.ms", "20");
      settings.put(backoff + ".backoff.max.ms", "50");
    }
    return settings;
  }

  /** Outside any group, so that no coordinator has to fail over. */
  private void consume(MapTable table, Sightings seen) {
    Map<String, String> settings =
        Map.of(
            "auto.offset.reset", "earliest",
            "fetch.min.bytes", "1",
            "fetch.max.wait.ms", Long.toString(setup.timeoutMillis() / 5));
    var bytes = new ByteArrayDeserializer();
    try (var consumer = new KafkaConsumer<>(clientSettings(settings), bytes, bytes)) {
      consumer.assign(List.of(PARTITION));
      for (int applied = 0; applied < setup.changes(); ) {
        for (var record : consumer.poll(Duration.ofSeconds(1))) {
          table.apply(Decoder.whole(record.value(), Change::decode));
          applied++;
        }
        seen.reached(applied);
      }
    }
  }

  @Override
  public void send(int after, int through) {
    for (int number = after; number < through; number++) {
      var out = new Encoder();
      Changes.of(setup.workload(), number).encode(out);
      producer.send(
          new ProducerRecord<>(PARTITION.topic(), 0, null, out.toBytes()),
          (_, failure) -> failed.addAndGet(failure == null ? 0 : 1));
    }
  }

  @Override
  public void strike(Fault fault) throws IOException {
    if (fault != Fault.NONE) {
      int leader = producer.partitionsFor(PARTITION.topic()).getFirst().leader().port();
      setup.servers().signal(leader, fault == Fault.KILL_LEADER ? "KILL" : "STOP");
    }
  }

  @Override
  public List<Sightings> sightings() {
    return sightings;
  }

  @Override
  public Map<String, Map<String, String>> rows(int reader) {
    return tables.get(reader).rows();
  }

  @Override
  public String figures() {
    return "failed_sends=" + failed;
  }
}
