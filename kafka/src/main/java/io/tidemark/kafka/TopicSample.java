package io.tidemark.kafka;

import io.tidemark.transfer.Failure;
import java.time.Duration;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Properties;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/** A topic's latest records, read without joining a group. */
public final class TopicSample {
  private static final Duration POLL = Duration.ofMillis(100);

  private TopicSample() {}

  /** At most {@code count}, from the ends of all partitions. */
  public static List<ConsumerRecord<byte[], byte[]>> of(
      Properties properties, String topic, int count, Duration limit) {
    var own = new Properties();
    own.putAll(properties);
    own.remove(ConsumerConfig.GROUP_ID_CONFIG);
    own.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "earliest");
    try (var consumer = BoundedConsumer.open(own)) {
      var partitions =
          consumer.partitionsFor(topic, limit).stream()
              .map(each -> new TopicPartition(topic, each.partition()))
              .toList();
      if (partitions.isEmpty()) {
        throw new Failure("Kafka has no topic " + topic);
      }
      consumer.assign(partitions);
      var ends = consumer.endOffsets(partitions, limit);
      // A transaction's end takes an offset too.
      ends.forEach((id, end) -> consumer.seek(id, Math.max(0, end - 2L * count)));
      var latest = new PriorityQueue<ConsumerRecord<byte[], byte[]>>(TopicSample::byTime);
      long deadline = System.nanoTime() + limit.toNanos();
      while (ends.entrySet().stream()
          .anyMatch(end -> consumer.position(end.getKey(), limit) < end.getValue())) {
        if (System.nanoTime() - deadline > 0) {
          throw new TimeoutException("a partition of %s is silent".formatted(topic));
        }
        for (var record : consumer.poll(POLL)) {
          latest.add(record);
          if (latest.size() > count) {
            latest.remove();
          }
        }
      }
      return latest.stream().sorted(TopicSample::byTime).toList();
    }
  }

  private static int byTime(ConsumerRecord<?, ?> one, ConsumerRecord<?, ?> other) {
    int order = Long.compare(one.timestamp(), other.timestamp());
    return order != 0 ? order : Long.compare(one.offset(), other.offset());
  }
}
