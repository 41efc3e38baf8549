package io.tidemark.peers;

import static io.tidemark.peers.KafkaBrokers.PARTITION;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.Change;
import io.tidemark.core.codec.Decoder;
import io.tidemark.rig.roles.Waits;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;

/**
 * A consumer on a thread of this JVM. Frozen, it does not poll. Its disk is the table and the
 * offset that it keeps in memory between lives.
 */
final class KafkaReader implements Node {
  private static final Duration POLL = Duration.ofMillis(100);

  private final Setup setup;
  private final Place place;
  private final KafkaBrokers brokers;
  private final Sightings seen;
  private CompletableFuture<Void> life = CompletableFuture.completedFuture(null);
  private volatile boolean running;
  private volatile boolean frozen;
  private @Nullable Table table;
  private Mark applied = Mark.START;
  private int loads;

  KafkaReader(Setup setup, Place place, KafkaBrokers brokers, Sightings seen) {
    this.setup = setup;
    this.place = place;
    this.brokers = brokers;
    this.seen = seen;
  }

  @Override
  public Place place() {
    return place;
  }

  @Override
  public void run() {
    frozen = false;
    if (!running) {
      running = true;
      life = CompletableFuture.runAsync(this::consume, Tasks::start);
    }
  }

  /** Outside any group, so that no coordinator has to fail over. */
  private void consume() {
    Map<String, String> settings =
        Map.of(
            "client.rack",
            setup.fromFollowers ? setup.relays().get(place.zone()).name() : "",
            "auto.offset.reset",
            "none",
            "fetch.min.bytes",
            "1",
            "fetch.max.wait.ms",
            Integer.toString(setup.timeoutMillis() / 5));
    var bytes = new ByteArrayDeserializer();
    try (var consumer = new KafkaConsumer<>(brokers.clientSettings(settings), bytes, bytes)) {
      consumer.assign(List.of(PARTITION));
      consumer.seek(PARTITION, applied.write());
      while (running) {
        if (frozen) {
          Waits.sleep(POLL);
        } else if (table == null) {
          load();
          consumer.seek(PARTITION, applied.write());
        } else {
          poll(consumer, table);
        }
      }
    }
  }

  private void load() {
    try {
      Source.Cut snapshot = Snapshots.fetch(setup);
      table = snapshot.table();
      applied = snapshot.mark();
      loads++;
    } catch (IOException _) {
      // The driver serves none until it has made the topic.
      Waits.sleep(POLL);
    }
  }

  private void poll(KafkaConsumer<byte[], byte[]> consumer, Table into) {
    try {
      var records = consumer.poll(POLL);
      for (var record : records) {
        Decoder.whole(record.value(), in -> in.list(Change::decode)).forEach(into::apply);
        applied = Mark.parse(new String(record.key(), UTF_8));
      }
      seen.reached(applied);
    } catch (OffsetOutOfRangeException _) {
      table = null;
    }
  }

  @Override
  public void freeze() {
    frozen = true;
  }

  @Override
  public void stop() {
    kill();
    life.join();
  }

  @Override
  public void kill() {
    running = false;
  }

  @Override
  public void wipe() {
    table = null;
  }

  @Override
  public void finish() throws IOException {
    Tasks.await(place.name() + " to show the last write", () -> seen.ended() || life.isDone());
    stop();
    seen.end(Objects.requireNonNull(table).hash(), loads);
  }
}
