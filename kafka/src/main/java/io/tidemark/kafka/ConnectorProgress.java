package io.tidemark.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.version.ChunkId;
import io.tidemark.formats.BytesJson;
import io.tidemark.formats.JsonStreams;
import io.tidemark.net.OwnerOnly;
import io.tidemark.node.Timings;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shows what this connector has done, in its log, its metrics and its {@code --set-aside} file. A
 * record is noted before the source moves past it, so a crash may note one twice but never hides
 * one. Safe on any thread.
 */
public final class ConnectorProgress implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectorProgress.class);

  /** A producer that sends nothing but junk must not flood the log. */
  private static final int LOGGED_ONE_BY_ONE = 100;

  final Timings writes = new Timings();
  final LongAdder retries = new LongAdder();
  private final OutputStream file;
  private final Set<String> loggedFields = new HashSet<>();

  /** The hashes of the lines that the origins lack yet, by offset. Kafka may reuse an offset. */
  private final Map<TopicPartition, NavigableMap<Long, ChunkId>> unsaved = new HashMap<>();

  private long noted;
  private long records;
  private long changes;
  private long setAside;
  private int reading;
  private int waiting;

  public ConnectorProgress(@Nullable Path path) throws IOException {
    if (path != null && Files.isRegularFile(OwnerOnly.createIfMissing(path))) {
      OwnerOnly.restrict(path);
    }
    file =
        path == null
            ? OutputStream.nullOutputStream()
            : Files.newOutputStream(path, StandardOpenOption.APPEND);
  }

  /** The message may quote the record, so only the code is logged. */
  synchronized void note(TopicPartition id, UnusableRecord unusable) {
    var line = new ByteArrayOutputStream();
    try (var out = JsonStreams.generator(line)) {
      out.writeStartObject().writeStringProperty("topic", id.topic());
      unusable.writeFields(out.writeNumberProperty("partition", id.partition()));
      out.writeEndObject().writeRaw('\n');
    }
    ChunkId hash = ChunkId.of(line.toByteArray());
    if (hash.equals(unsavedOf(id).put(unusable.offset(), hash))) {
      return;
    }
    if (++noted <= LOGGED_ONE_BY_ONE || Long.bitCount(noted) == 1) {
      LOG.warn(
          "Set aside offset {} of {}: {} ({} so far)",
          unusable.offset(),
          id,
          unusable.error(),
          noted);
    }
    try {
      line.writeTo(file);
    } catch (IOException e) {
      throw new UncheckedIOException(
          "could not write to the --set-aside file: " + e.getMessage(), e);
    }
  }

  private NavigableMap<Long, ChunkId> unsavedOf(TopicPartition id) {
    return unsaved.computeIfAbsent(id, _ -> new TreeMap<>());
  }

  /** Counts a write that the origins have confirmed. */
  synchronized void saved(TopicPartition id, long through, Advance advance, long tookNanos) {
    unsavedOf(id).headMap(through, true).clear();
    writes.add(tookNanos);
    records += advance.records();
    changes += advance.changes();
    setAside += advance.setAside();
    for (String field : advance.passedOver().keySet()) {
      if (loggedFields.size() < LOGGED_ONE_BY_ONE && loggedFields.add(field)) {
        LOG.info(
            "Passing over the field {}; `tidemark sources` counts it",
            BytesJson.quote(field.getBytes(UTF_8)));
      }
    }
  }

  synchronized void holds(int partitions, int read) {
    reading = read;
    waiting = partitions - read;
  }

  synchronized Map<String, Integer> partitions() {
    return Map.of("reading", reading, "waiting", waiting);
  }

  synchronized long records() {
    return records;
  }

  public synchronized long changes() {
    return changes;
  }

  public synchronized long setAside() {
    return setAside;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
