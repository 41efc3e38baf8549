package io.tidemark.kafka;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Properties;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.serialization.Deserializer;
import org.apache.kafka.common.utils.Utils;

/**
 * A consumer whose polls are bounded in bytes. Kafka's own limits count records, or compressed
 * bytes, so a backlog could unpack to more than the heap. When a deserializer throws, a poll ends
 * with the records that it has, and the next begins at the one that was refused.
 */
final class BoundedConsumer extends KafkaConsumer<byte[], byte[]> {
  /** A poll ends with the record that takes its keys, or its values, past this. */
  private static final long POLL_BYTES = 4 << 20;

  private final Meter keys;
  private final Meter values;

  private BoundedConsumer(Properties properties, Meter keys, Meter values) {
    super(properties, keys, values);
    this.keys = keys;
    this.values = values;
  }

  static BoundedConsumer open(Properties properties) {
    return ClientSetup.open(properties, own -> new BoundedConsumer(own, new Meter(), new Meter()));
  }

  @Override
  public ConsumerRecords<byte[], byte[]> poll(Duration timeout) {
    keys.bytes = 0;
    values.bytes = 0;
    return super.poll(timeout);
  }

  /** The longest that a broker has lately told it to wait, because of a quota. */
  Duration throttle() {
    return Duration.ofMillis(
        metrics().values().stream()
            .filter(metric -> metric.metricName().name().equals("fetch-throttle-time-max"))
            .mapToLong(metric -> ((Number) metric.metricValue()).longValue())
            .max()
            .orElse(0));
  }

  /** Never refuses a poll's first record. */
  private static final class Meter implements Deserializer<byte[]> {
    long bytes;

    @Override
    public byte[] deserialize(String topic, byte[] data) {
      return data;
    }

    @Override
    public byte[] deserialize(String topic, Headers headers, ByteBuffer data) {
      if (bytes >= POLL_BYTES) {
        throw new IllegalStateException("this poll is full");
      }
      bytes += data.remaining();
      for (Header header : headers) {
        bytes += header.value() == null ? 0 : header.value().length;
      }
      return Utils.toArray(data);
    }
  }
}
