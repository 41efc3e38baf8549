package io.tidemark.cli.ingest;

import io.tidemark.cli.Replies;
import io.tidemark.client.RefusedException;
import io.tidemark.client.http.Call;
import io.tidemark.client.write.Courier;
import io.tidemark.core.Change;
import io.tidemark.formats.ChangeJson;
import io.tidemark.formats.JsonStreams;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Saves one partition's records as a source. For one thread at a time. */
final class Partition {
  private static final int WRITE_BYTES = 512 << 10;

  /** Well inside the time for which Kafka lets a consumer go without polling. */
  private static final Duration RETRY_LIMIT = Duration.ofSeconds(10);

  private final String source;
  private final String topicId;
  private final Courier courier;
  private final SetAside setAside;
  private final AtomicLong savedChanges;
  private long offset;
  private long uncounted;

  /**
   * @param offset where the source stands
   */
  Partition(
      String source,
      String topicId,
      long offset,
      Courier courier,
      SetAside setAside,
      AtomicLong savedChanges) {
    this.source = source;
    this.topicId = topicId;
    this.offset = offset;
    this.courier = courier;
    this.setAside = setAside;
    this.savedChanges = savedChanges;
  }

  long offset() {
    return offset;
  }

  /** Counts the offsets up to this one as set aside, with the next write. */
  void skipThrough(long lost) {
    uncounted = lost - offset;
  }

  /**
   * Moves the source to {@code through}, which may lie past the last record: compaction and
   * transactions leave offsets unused. If this throws, where the source stands is unknown.
   */
  void save(List<ConsumerRecord<byte[], byte[]>> records, long through) {
    var parsed = new ArrayList<Parsed>();
    long bytes = 0;
    for (var record : records) {
      int size = Math.max(0, record.serializedValueSize());
      if (bytes > 0 && bytes + size > WRITE_BYTES) {
        write(parsed, record.offset() - 1);
        parsed.clear();
        bytes = 0;
      }
      bytes += size;
      try {
        parsed.add(Parsed.of(record));
      } catch (IllegalArgumentException e) {
        setAside.note(record, "bad_change", String.valueOf(e.getMessage()));
        uncounted++;
      }
    }
    write(parsed, through);
  }

  /** Sends the write again without each record that the live table cannot take. */
  private void write(List<Parsed> parsed, long through) {
    while (true) {
      try {
        Call call = Call.post("/v1/changes").json(body(parsed, through));
        courier.deliver(call, System.nanoTime() + RETRY_LIMIT.toNanos(), () -> {});
        savedChanges.addAndGet(parsed.stream().mapToLong(each -> each.changes().size()).sum());
        offset = through;
        uncounted = 0;
        return;
      } catch (RefusedException refusal) {
        int change =
            refusal.status() == 400 ? Replies.tree(refusal.body()).path("change").asInt(-1) : -1;
        if (change < 0) {
          throw refusal;
        }
        Parsed atFault = parsed.remove(recordOf(change, parsed));
        setAside.note(atFault.record(), refusal.code(), "the origin refused one of its changes");
        uncounted++;
      }
    }
  }

  private static int recordOf(int change, List<Parsed> parsed) {
    int index = 0;
    for (int before = 0; (before += parsed.get(index).changes().size()) <= change; ) {
      index++;
    }
    return index;
  }

  private byte[] body(List<Parsed> parsed, long through) {
    var bytes = new ByteArrayOutputStream();
    try (var out = JsonStreams.generator(bytes)) {
      out.writeStartObject().writeStringProperty("source", source);
      out.writeStringProperty("identity", topicId);
      out.writeNumberProperty("after", offset).writeNumberProperty("through", through);
      out.writeNumberProperty("set_aside", uncounted).writeArrayPropertyStart("changes");
      for (Parsed each : parsed) {
        for (Change change : each.changes()) {
          ChangeJson.writeFields(out.writeStartObject(), change);
          out.writeNumberProperty("offset", each.record().offset()).writeEndObject();
        }
      }
      out.writeEndArray().writeEndObject();
    }
    return bytes.toByteArray();
  }
}
