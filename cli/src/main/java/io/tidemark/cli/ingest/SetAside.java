package io.tidemark.cli.ingest;

import io.tidemark.formats.BytesJson;
import io.tidemark.formats.JsonStreams;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shows the records that cannot be saved. A record is noted before the source moves past it, so a
 * crash may note one twice but never hides one. Safe on any thread.
 */
final class SetAside implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(SetAside.class);

  /** A producer that sends nothing but junk must not flood the log. */
  private static final int LOGGED_ONE_BY_ONE = 100;

  private final OutputStream file;
  private long count;

  SetAside(@Nullable Path path) throws IOException {
    file =
        path == null
            ? OutputStream.nullOutputStream()
            : Files.newOutputStream(path, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
  }

  /** The message may quote the record, so only the code is logged. */
  synchronized void note(ConsumerRecord<byte[], byte[]> record, String code, String message) {
    if (++count <= LOGGED_ONE_BY_ONE || Long.bitCount(count) == 1) {
      LOG.warn(
          "Set aside offset {} of {}-{}: {} ({} so far)",
          record.offset(),
          record.topic(),
          record.partition(),
          code,
          count);
    }
    var line = new ByteArrayOutputStream();
    try (var out = JsonStreams.generator(line)) {
      out.writeStartObject().writeStringProperty("topic", record.topic());
      out.writeNumberProperty("partition", record.partition());
      out.writeNumberProperty("offset", record.offset());
      out.writeStringProperty("error", code).writeStringProperty("message", message);
      if (record.value() != null) {
        BytesJson.write(out.writeName("value"), record.value());
      }
      out.writeEndObject().writeRaw('\n');
    }
    try {
      line.writeTo(file);
    } catch (IOException e) {
      throw new UncheckedIOException(
          "could not write to the --set-aside file: " + e.getMessage(), e);
    }
  }

  synchronized long count() {
    return count;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
