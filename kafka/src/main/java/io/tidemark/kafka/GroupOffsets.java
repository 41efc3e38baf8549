package io.tidemark.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the consumer group what the origins have confirmed. Reading never starts from there unless
 * an operator says so, but these offsets outlive the origins: they show that a cluster with no
 * sources is not the topic's first. Each also carries its partition's credit to the next connector.
 * For the consumer's thread.
 */
final class GroupOffsets {
  private static final Logger LOG = LoggerFactory.getLogger(GroupOffsets.class);
  private static final Duration LAST_LIMIT = Duration.ofSeconds(2);

  private final Consumer<byte[], byte[]> consumer;
  private final Usability usability;
  private final Set<TopicPartition> resumed = new HashSet<>();
  private final Map<TopicPartition, OffsetAndMetadata> saved = new HashMap<>();
  private final Every due = new Every(Duration.ofMillis(100));
  private Map<TopicPartition, OffsetAndMetadata> reported = Map.of();
  private boolean inFlight;

  GroupOffsets(Consumer<byte[], byte[]> consumer, Usability usability) {
    this.usability = usability;
    this.consumer = consumer;
  }

  /** Takes over the credit of the partitions that are new here. Comes before their first note. */
  void resume(Set<TopicPartition> ids) {
    var fresh = new HashSet<>(ids);
    fresh.removeAll(resumed);
    if (!resumed.addAll(fresh)) {
      return;
    }
    try {
      consumer
          .committed(fresh, LAST_LIMIT)
          .forEach((id, last) -> {
            if (last != null) {
              usability.resume(id, last.offset(), last.metadata());
            }
          });
    } catch (TimeoutException e) {
      LOG.warn("Earlier records of {} excuse no unusable ones: {}", fresh, e.getMessage());
    }
  }

  void note(TopicPartition id, long offset) {
    saved.put(id, new OffsetAndMetadata(offset + 1, usability.note(id)));
  }

  void drop(Set<TopicPartition> ids) {
    saved.keySet().removeAll(ids);
  }

  /** Never waits. One commit is in flight at a time, so that an outage piles none up. */
  void report() {
    if (!inFlight && !saved.isEmpty() && !saved.equals(reported) && due.now()) {
      var offsets = Map.copyOf(saved);
      inFlight = true;
      consumer.commitAsync(
          offsets,
          (_, failure) -> {
            inFlight = false;
            reported = failure == null ? offsets : Map.of();
          });
    }
  }

  void finish() {
    try {
      consumer.commitSync(saved, LAST_LIMIT);
    } catch (KafkaException e) {
      LOG.warn("The group's offsets may be behind the sources: {}", e.getMessage());
    }
  }
}
