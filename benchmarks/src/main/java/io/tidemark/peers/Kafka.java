package io.tidemark.peers;

import static io.tidemark.peers.KafkaBrokers.PARTITION;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.Change;
import io.tidemark.core.codec.Encoder;
import io.tidemark.rig.history.Recorder;
import io.tidemark.rig.roles.Waits;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * A write is one record, and each reader is a consumer that applies it to a table of its own. The
 * followers stand in for relays.
 */
final class Kafka implements Peer {
  private final Setup setup;
  private final KafkaBrokers brokers;

  Kafka(Setup setup) {
    this.setup = setup;
    brokers = new KafkaBrokers(setup);
  }

  @Override
  public List<Node> nodes() {
    var nodes = new ArrayList<>(brokers.here());
    var traces = Sightings.here(setup).iterator();
    for (Place place : setup.here(setup.fleet())) {
      nodes.add(new KafkaReader(setup, place, brokers, traces.next()));
    }
    return nodes;
  }

  @Override
  public Feed feed(Recorder trace) throws IOException {
    brokers.createTopic();
    var source = new Source(setup, new Writer(), trace);
    var snapshots = new Snapshots(setup, source.cut());
    Tasks.start(() -> trimLog(source, snapshots));
    return source;
  }

  /** Takes two snapshots in each span of retention, and drops the log before the last but one. */
  private void trimLog(Source source, Snapshots snapshots) {
    for (int older = 0; ; ) {
      Waits.sleep(setup.retention.dividedBy(2));
      Source.Cut cut = source.cut();
      snapshots.replace(cut);
      brokers.dropBefore(older);
      older = cut.mark().write();
    }
  }

  private final class Writer implements Source.Sink {
    private final KafkaProducer<byte[], byte[]> producer;

    Writer() {
      // A request holds one batch of a partition, so small batches would drain a backlog slowly.
      Map<String, String> settings =
          Map.of(
              "acks", "all",
              "enable.idempotence", "true",
              "linger.ms", "0",
              "batch.size", "1000000",
              "compression.type", setup.compression);
      var bytes = new ByteArraySerializer();
      producer = new KafkaProducer<>(brokers.clientSettings(settings), bytes, bytes);
    }

    @Override
    public CompletableFuture<?> send(Source.Write write) {
      byte[] key = write.mark().text().getBytes(UTF_8);
      byte[] value = new Encoder().list(write.changes(), Change::encode).toBytes();
      var saved = new CompletableFuture<Boolean>();
      var _ =
          producer.send(
              new ProducerRecord<>(PARTITION.topic(), 0, key, value),
              (_, failure) -> {
                if (failure == null) {
                  saved.complete(true);
                } else {
                  System.err.println("write " + write.mark().write() + " failed: " + failure);
                  saved.completeExceptionally(failure);
                }
              });
      return saved;
    }

    /** Consumers return to their own broker unasked. */
    @Override
    public void healed() {
      Tasks.start(brokers::restoreRoles);
    }
  }
}
