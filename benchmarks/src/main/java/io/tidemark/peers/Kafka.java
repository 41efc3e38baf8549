package io.tidemark.peers;

import static io.tidemark.peers.KafkaBrokers.PARTITION;

import io.tidemark.core.Change;
import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/**
 * A write is one record, and each reader is a consumer that applies it to a table of its own. The
 * followers stand in for relays.
 */
final class Kafka implements Peer {
  private final Setup setup;
  private final KafkaBrokers brokers;
  private final List<Sightings> sightings = new ArrayList<>();
  private final List<Table> tables = new ArrayList<>();
  private final AtomicInteger answered = new AtomicInteger();
  private final AtomicInteger failed = new AtomicInteger();
  private @Nullable KafkaProducer<byte[], byte[]> producer;

  /** With {@code fromFollowers}, a third of the consumers fetch from each follower. */
  Kafka(Setup setup, boolean fromFollowers) throws IOException {
    this.setup = setup;
    brokers = new KafkaBrokers(setup);
    Table initial = Table.initial(setup.workload());
    for (int reader = 0; reader < setup.readers(); reader++) {
      String rack = fromFollowers ? relays().get(reader % Setup.RELAYS).toString() : "";
      Table table = initial.copy();
      var seen = new Sightings();
      tables.add(table);
      sightings.add(seen);
      Thread.ofPlatform().daemon().start(() -> consume(rack, table, seen));
    }
  }

  /** Outside any group, so that no coordinator has to fail over. */
  private void consume(String rack, Table table, Sightings seen) {
    Map<String, String> settings =
        Map.of(
            "client.rack",
            rack,
            "auto.offset.reset",
            "earliest",
            "fetch.min.bytes",
            "1",
            "fetch.max.wait.ms",
            Integer.toString(setup.timeoutMillis() / 5));
    var bytes = new ByteArrayDeserializer();
    try (var consumer = new KafkaConsumer<>(brokers.clientSettings(settings), bytes, bytes)) {
      consumer.assign(List.of(PARTITION));
      for (int applied = 0; ; seen.reached(applied)) {
        for (var record : consumer.poll(Duration.ofSeconds(1))) {
          Decoder.whole(record.value(), in -> in.list(Change::decode)).forEach(table::apply);
          applied++;
        }
      }
    }
  }

  @Override
  public void connect() {
    // A request holds one batch of a partition, so small batches would drain a backlog slowly.
    Map<String, String> settings =
        Map.of(
            "acks", "all",
            "enable.idempotence", "true",
            "linger.ms", "0",
            "batch.size", "1000000");
    var bytes = new ByteArraySerializer();
    producer = new KafkaProducer<>(brokers.clientSettings(settings), bytes, bytes);
  }

  @Override
  public void send(List<Change> changes) {
    byte[] value = new Encoder().list(changes, Change::encode).toBytes();
    Objects.requireNonNull(producer)
        .send(
            new ProducerRecord<>(PARTITION.topic(), 0, null, value),
            (_, failure) -> {
              answered.incrementAndGet();
              failed.addAndGet(failure == null ? 0 : 1);
            });
  }

  @Override
  public int acknowledged() {
    return answered.get();
  }

  @Override
  public int leader() {
    return Objects.requireNonNull(producer)
        .partitionsFor(PARTITION.topic())
        .getFirst()
        .leader()
        .port();
  }

  @Override
  public List<Integer> relays() {
    return brokers.followers();
  }

  /** Consumers return to their own broker unasked. */
  @Override
  public void rejoin(List<Integer> ports) {
    brokers.awaitUsualRoles();
  }

  @Override
  public List<Sightings> sightings() {
    return sightings;
  }

  @Override
  public long rightReaders(Map<String, Map<String, String>> expected) {
    var right = new Table();
    expected.forEach((key, row) -> right.apply(Change.put(key, row)));
    return tables.parallelStream().filter(right::sameRows).count();
  }

  @Override
  public String figures() {
    return "failed_sends=" + failed;
  }
}
