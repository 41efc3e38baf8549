package io.tidemark.kafka;

import io.tidemark.transfer.Failure;
import java.time.Duration;
import java.util.HashMap;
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
      var ends = new HashMap<>(consumer.endOffsets(partitions, limit));
      var starts = consumer.beginningOffsets(partitions, limit);
      long deadline = System.nanoTime() + limit.toNanos();
      var latest = new PriorityQueue<ConsumerRecord<byte[], byte[]>>(TopicSample::byTime);
      // Markers, aborted records and compacted ones take offsets too, so it may have to go on back.
      for (long span = 2L * count; latest.size() < count && !ends.isEmpty(); span *= 8) {
        var firsts = new HashMap<TopicPartition, Long>();
        for (var end : ends.entrySet()) {
          long start = starts.getOrDefault(end.getKey(), 0L);
          firsts.put(end.getKey(), Math.max(start, end.getValue() - span));
        }
        consumer.assign(firsts.keySet());
        firsts.forEach(consumer::seek);
        while (ends.entrySet().stream()
            .anyMatch(end -> consumer.position(end.getKey(), limit) < end.getValue())) {
          if (System.nanoTime() - deadline > 0) {
            throw new TimeoutException("a partition of %s is silent".formatted(topic));
          }
          for (var record : consumer.poll(POLL)) {
            if (record.offset()
                < ends.getOrDefault(new TopicPartition(topic, record.partition()), 0L)) {
              latest.add(record);
            }
            if (latest.size() > count) {
              latest.remove();
            }
          }
        }
        ends.putAll(firsts);
        ends.entrySet().removeAll(starts.entrySet());
      }
      return latest.stream().sorted(TopicSample::byTime).toList();
    }
  }

  private static int byTime(ConsumerRecord<?, ?> one, ConsumerRecord<?, ?> other) {
    int order = Long.compare(one.timestamp(), other.timestamp());
    return order != 0 ? order : Long.compare(one.offset(), other.offset());
  }
}
