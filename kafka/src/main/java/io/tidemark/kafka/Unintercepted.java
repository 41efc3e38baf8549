package io.tidemark.kafka;

import io.tidemark.transfer.Failure;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerInterceptor;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Keeps what a poll gave before the user's interceptors saw it. They may change a record's value,
 * but some lose the consumer's next offsets, and none may drop a record.
 */
public final class Unintercepted {
  private static final String KEY = "tidemark.unintercepted";

  private final AtomicReference<ConsumerRecords<byte[], byte[]>> fetched =
      new AtomicReference<>(ConsumerRecords.empty());

  /** The first interceptor, which Kafka's consumer makes by its name. */
  public static final class Tap implements ConsumerInterceptor<byte[], byte[]> {
    private @Nullable Unintercepted owner;

    @Override
    public void configure(Map<String, ?> properties) {
      owner = (Unintercepted) properties.get(KEY);
    }

    @Override
    public ConsumerRecords<byte[], byte[]> onConsume(ConsumerRecords<byte[], byte[]> records) {
      Objects.requireNonNull(owner).fetched.set(records);
      return records;
    }

    @Override
    public void onCommit(Map<TopicPartition, OffsetAndMetadata> offsets) {}

    @Override
    public void close() {}
  }

  /** A consumer's properties, with the tap before any interceptor that they name. */
  Properties tapped(Properties properties) {
    var tapped = new Properties();
    tapped.putAll(properties);
    String others = properties.getProperty(ConsumerConfig.INTERCEPTOR_CLASSES_CONFIG, "");
    tapped.put(
        ConsumerConfig.INTERCEPTOR_CLASSES_CONFIG,
        Tap.class.getName() + (others.isBlank() ? "" : "," + others));
    tapped.put(KEY, this);
    return tapped;
  }

  /** The last poll as Kafka gave it, with the keys and values that the interceptors left. */
  ConsumerRecords<byte[], byte[]> mend(ConsumerRecords<byte[], byte[]> intercepted) {
    ConsumerRecords<byte[], byte[]> original = fetched.getAndSet(ConsumerRecords.empty());
    if (intercepted.equals(original)) {
      return original;
    }
    var records = new HashMap<TopicPartition, List<ConsumerRecord<byte[], byte[]>>>();
    for (TopicPartition id : original.partitions()) {
      var before = original.records(id);
      var after = List.copyOf(intercepted.records(id));
      if (!offsets(after).equals(offsets(before))) {
        throw new Failure(
            "an interceptor dropped or reordered records of %s, and none of that poll's was saved. Take it out of interceptor.classes"
                .formatted(id));
      }
      records.put(
          id,
          IntStream.range(0, after.size())
              .mapToObj(i -> withContent(before.get(i), after.get(i)))
              .toList());
    }
    return new ConsumerRecords<>(records, original.nextOffsets());
  }

  /** A record that an interceptor builds has no epoch, which would pass for a truncation. */
  private static ConsumerRecord<byte[], byte[]> withContent(
      ConsumerRecord<byte[], byte[]> place, ConsumerRecord<byte[], byte[]> content) {
    return new ConsumerRecord<>(
        place.topic(),
        place.partition(),
        place.offset(),
        place.timestamp(),
        place.timestampType(),
        place.serializedKeySize(),
        place.serializedValueSize(),
        content.key(),
        content.value(),
        place.headers(),
        place.leaderEpoch());
  }

  private static List<Long> offsets(List<ConsumerRecord<byte[], byte[]>> records) {
    return records.stream().map(ConsumerRecord::offset).toList();
  }
}
