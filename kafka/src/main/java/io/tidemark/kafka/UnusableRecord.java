package io.tidemark.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.source.Unusable;
import io.tidemark.formats.BytesJson;
import io.tidemark.kafka.records.RecordReader;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/**
 * A record that cannot be saved, or a range of offsets that cannot be read.
 *
 * @param message may quote the record
 */
public record UnusableRecord(
    long offset,
    long last,
    String error,
    String message,
    byte @Nullable [] key,
    byte @Nullable [] value) {
  /** The one error whose record is whole without a value. */
  public static final String TOMBSTONE = "tombstone";

  /** Twice the largest record that Kafka takes by default. */
  private static final int KEPT_BYTES = 2 << 20;

  /** Half of a surrogate pair, which a record's JSON can spell, becomes a question mark. */
  static String sendable(String text) {
    return new String(text.getBytes(UTF_8), UTF_8);
  }

  static UnusableRecord of(
      ConsumerRecord<byte[], byte[]> record, RecordReader reader, String error, String message) {
    long at = record.offset();
    byte[] key = record.key();
    byte[] value = record.value();
    try {
      return new UnusableRecord(
              at,
              at,
              error,
              sendable(message),
              key == null ? null : reader.copyOfKey(key),
              value == null ? null : reader.copy(value))
          .withKeys(record, reader);
    } catch (IllegalArgumentException e) {
      return new UnusableRecord(at, at, error, sendable(message), key, value)
          .opaque(Unusable.UNDECODABLE, reader);
    }
  }

  private UnusableRecord withKeys(ConsumerRecord<byte[], byte[]> record, RecordReader reader) {
    try {
      return new UnusableRecord(
          offset,
          last,
          error,
          message,
          key == null || value != null ? key : reader.withKeys(key, record.key(), null),
          value == null ? null : reader.withKeys(value, record.key(), record.value()));
    } catch (IllegalArgumentException e) {
      return opaque(Unusable.NO_KEY, reader);
    }
  }

  /** Under an error which says that it may be about any row, so that any erasure takes its copy. */
  private UnusableRecord opaque(String code, RecordReader reader) {
    if (value != null) {
      byte[] copy = reader.isMapped() ? reader.withUnknownKeys(value) : value;
      return new UnusableRecord(offset, last, code, message, key, copy);
    }
    return key == null
        ? this
        : new UnusableRecord(offset, last, code, message, reader.withUnknownKeys(key), null);
  }

  static UnusableRecord expired(long first, long last) {
    return new UnusableRecord(first, last, Unusable.EXPIRED, Unusable.DROPPED, null, null);
  }

  static UnusableRecord compacted(long first, long last) {
    return new UnusableRecord(first, last, Unusable.EXPIRED, Unusable.COMPACTED, null, null);
  }

  long records() {
    return last - offset + 1;
  }

  /** About what it adds to a write. */
  long bytes() {
    return 64L + error.length() + message.length() + copyBytes();
  }

  private long copyBytes() {
    return (key == null ? 0L : key.length) + (value == null ? 0 : value.length);
  }

  /** Without its key and value if it is too large to send. */
  UnusableRecord forOrigins() {
    return copyBytes() <= KEPT_BYTES
        ? this
        : new UnusableRecord(
            offset,
            last,
            "not_kept",
            "the record is unusable (%s), and too large to keep".formatted(error),
            null,
            null);
  }

  /** Writes it into an open object. */
  void writeFields(JsonGenerator out) {
    out.writeNumberProperty("offset", offset).writeNumberProperty("last", last);
    out.writeStringProperty("error", error).writeStringProperty("message", message);
    if (key != null) {
      BytesJson.write(out.writeName("key"), key);
    }
    if (value != null) {
      BytesJson.write(out.writeName("value"), value);
    }
  }
}
