package io.tidemark.rig.history;

import io.tidemark.core.TableName;
import io.tidemark.rig.history.Event.Started;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Writes the trace of one process. Any thread may add to it. */
public final class Recorder implements AutoCloseable {
  static final String SUFFIX = ".trace";
  private static final long FLUSH_MICROS = 500_000;

  private final EventCodec codec = new EventCodec();
  private final DataOutputStream out;
  private long flushedMicros = Event.now();
  private boolean closed;

  /** Starts a new file in the folder, so a node that restarts has one for each of its lives. */
  public Recorder(Path folder, String role, String name) throws IOException {
    Path file = Files.createTempFile(Files.createDirectories(folder), name + ".", SUFFIX);
    out = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file)));
    out.writeByte(EventCodec.FORMAT);
    codec.write(new Started(Event.now(), role, name), out);
    out.flush();
  }

  /** Where a table's traces go, in a run whose default table has this folder. */
  public static Path folderOf(TableName table, Path traces) {
    return table.isDefault() ? traces : traces.resolve(table.value());
  }

  /** Appends an event. After closing it does nothing, as samplers may outlive a run by a moment. */
  public synchronized void add(Event event) {
    if (closed) {
      return;
    }
    try {
      codec.write(event, out);
      if (Event.now() - flushedMicros > FLUSH_MICROS) {
        flushedMicros = Event.now();
        out.flush();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    out.close();
  }
}
