package io.tidemark.transfer.upload;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.function.Consumer;

/** What a {@link Merge} has for some keys, in a file with no name. Any thread may add to it. */
final class MergeBucket implements Closeable {
  private static final int BUFFER_BYTES = 32 << 10;

  enum Kind {
    /** One of the job's rows, encoded. */
    ROW,
    /** The key of a row that the job deletes. */
    DELETION,
    /** A line of the cut's export. */
    EXPORTED
  }

  @SuppressWarnings("ArrayRecordComponent")
  record Entry(Kind kind, int file, long place, byte[] bytes) {}

  private final FileChannel channel;
  private final DataOutputStream out;
  private long entries;
  private long bytes;

  MergeBucket(Path path) throws IOException {
    channel = FileChannel.open(path, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
    out =
        new DataOutputStream(
            new BufferedOutputStream(Channels.newOutputStream(channel), BUFFER_BYTES));
  }

  synchronized void add(Kind kind, int file, long place, byte[] array, int offset, int length) {
    try {
      out.writeByte(kind == Kind.ROW ? 0 : kind == Kind.DELETION ? 1 : 2);
      out.writeInt(file);
      out.writeLong(place);
      out.writeInt(length);
      out.write(array, offset, length);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    entries++;
    bytes += length;
  }

  /** About what its entries so far would take of the heap. */
  synchronized long heapBytes() {
    return bytes + 200 * entries;
  }

  /** Visits the entries in the order in which they came, once the last has. */
  synchronized void forEach(Consumer<Entry> visitor) throws IOException {
    out.flush();
    var in =
        new DataInputStream(
            new BufferedInputStream(Channels.newInputStream(channel.position(0)), BUFFER_BYTES));
    Kind[] kinds = Kind.values();
    for (long i = 0; i < entries; i++) {
      visitor.accept(
          new Entry(
              kinds[in.readByte()], in.readInt(), in.readLong(), in.readNBytes(in.readInt())));
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
