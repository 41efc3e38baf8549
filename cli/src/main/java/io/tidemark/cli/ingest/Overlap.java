package io.tidemark.cli.ingest;

import io.tidemark.cli.Replies;
import io.tidemark.client.RefusedException;
import io.tidemark.client.http.Call;
import io.tidemark.core.Change;
import io.tidemark.formats.Json;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * Looks for a topic's records in the table. Their times cannot show that they are newer than it, as
 * producers set those. But a table holds nothing of records whose rows it does not have.
 *
 * @param properties the connector's, so that the records are read as it would read them
 */
record Overlap(TopicFeed feed, Properties properties) {
  private static final Duration POLL = Duration.ofMillis(50);
  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final int KEYS_AT_ONCE = 1_000;

  /**
   * Why the table may hold some of the records that these partitions have now.
   *
   * @param unsearchable whether a table that is not live counts too, and so may have any row
   */
  Optional<String> in(List<TopicPartition> partitions, boolean unsearchable) {
    var own = new Properties();
    own.putAll(properties);
    own.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "earliest");
    var bytes = new ByteArrayDeserializer();
    try (var consumer = new KafkaConsumer<>(own, bytes, bytes)) {
      consumer.assign(partitions);
      consumer.seekToBeginning(partitions);
      var ends = consumer.endOffsets(partitions, PATIENCE);
      long leastLeft = Long.MAX_VALUE;
      long movedNanos = System.nanoTime();
      while (true) {
        long left = 0;
        for (var end : ends.entrySet()) {
          left += Math.max(0, end.getValue() - consumer.position(end.getKey(), PATIENCE));
        }
        if (left == 0) {
          return Optional.empty();
        } else if (left < leastLeft) {
          leastLeft = left;
          movedNanos = System.nanoTime();
        } else if (System.nanoTime() - movedNanos > PATIENCE.toNanos()) {
          throw new TimeoutException("a first start must read every partition, and one is silent");
        }
        var keys = new ArrayList<byte[]>();
        consumer.poll(POLL).forEach(record -> keys.addAll(keysOf(record)));
        if (unsearchable && !keys.isEmpty()) {
          return Optional.of("a newer build than the live one cannot be searched for them");
        } else if (anyInTable(keys)) {
          return Optional.of("its records change a row of the table");
        }
      }
    } catch (RefusedException e) {
      return Optional.of("the table could not be searched for them (" + e.getMessage() + ")");
    }
  }

  private List<byte[]> keysOf(ConsumerRecord<byte[], byte[]> record) {
    try {
      return Parsed.of(record.key(), record.value(), feed.tombstones()).changes().stream()
          .map(Change::key)
          .toList();
    } catch (IllegalArgumentException e) {
      return List.of(); // It will be set aside.
    }
  }

  private boolean anyInTable(List<byte[]> keys) {
    for (int from = 0; from < keys.size(); from += KEYS_AT_ONCE) {
      var some =
          keys.subList(from, Math.min(keys.size(), from + KEYS_AT_ONCE)).stream()
              .map(key -> Map.of("base64", Base64.getEncoder().encodeToString(key)))
              .toList();
      Call read = Call.post("/v1/read").json(Json.bytes(Map.of("keys", some)));
      if (Replies.tree(feed.origins().call(read))
          .path("rows")
          .valueStream()
          .anyMatch(row -> !row.isNull())) {
        return true;
      }
    }
    return false;
  }
}
