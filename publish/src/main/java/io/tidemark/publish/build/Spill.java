package io.tidemark.publish.build;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tidemark.api.publish.Block;
import io.tidemark.api.publish.Partitions;
import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
import io.tidemark.core.io.Disk;
import io.tidemark.net.FileDisk;
import io.tidemark.net.Writeback;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;

/**
 * The slices of {@link Block}s in one file, to be read back by partition. No spill outlives its
 * process. Several threads may append, and read what has been appended.
 */
public final class Spill implements Closeable {

  /** Enough for 256 GB of full blocks, whose index then takes about 150 MB of the heap. */
  private static final int MAX_SEGMENTS = 1 << 24;

  private static final int FLUSH_BYTES = 4 << 20;
  private static final int SEGMENT_BYTES = 1 << 20;

  private final Disk scratch;
  private final Path path;
  private final FileChannel file;
  private final ReentrantLock lock = new ReentrantLock();

  /** For each partition, the position and the length of each of its segments. */
  private final Encoder[] index = new Encoder[Partitions.COUNT];

  /** For each partition, how much of its index belongs to earlier attempts at an upload. */
  private final int[] earlier = new int[Partitions.COUNT];

  private long earlierRawBytes;
  private int segments;
  private long rawBytes;
  private volatile long end;
  private long flushedEnd;

  /** Spills into a new file in this folder. */
  public Spill(Path folder) throws IOException {
    path = Files.createTempFile(Files.createDirectories(folder), "spill-", "");
    scratch = new FileDisk(folder);

    file = FileChannel.open(path, READ, WRITE);
    Arrays.setAll(index, _ -> new Encoder());
  }

  public void append(byte[] slice) throws IOException {
    List<Block.Segment> parts = Block.segments(slice);
    lock.lock();
    try {
      if (segments + parts.size() > MAX_SEGMENTS) {
        throw new IOException("this is more than an origin can spill");
      }
      long start = end;
      for (var bytes = ByteBuffer.wrap(slice); bytes.hasRemaining(); ) {
        file.write(bytes, start + bytes.position());
      }
      for (Block.Segment part : parts) {
        index[part.partition()].varint(start + part.offset()).varint(part.length());
        rawBytes += part.rawBytes();
      }
      segments += parts.size();
      end = start + slice.length;
    } finally {
      lock.unlock();
    }
  }

  /** Appends records to one partition, the last of them when it is closed. One thread. */
  final class Appender implements AutoCloseable {
    private final int partition;
    private final Encoder records = new Encoder();

    private Appender(int partition) {
      this.partition = partition;
    }

    Encoder nextRecord() {
      if (records.length() >= SEGMENT_BYTES) {
        close();
      }
      return records;
    }

    @Override
    public void close() {
      try {
        if (records.length() > 0) {
          append(Block.slice(partition, records));
          records.length(0);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  Appender appender(int partition) {
    return new Appender(partition);
  }

  /**
   * Writes out what has gathered, if that is much. Left alone, the kernel would write gigabytes at
   * once, and the Raft log's syncs would wait behind them. For one thread, often.
   */
  public void flush() {
    if (end - flushedEnd >= FLUSH_BYTES) {
      long from = flushedEnd;
      flushedEnd = end;
      Writeback.inSteps(path, from, () -> end);
      try {
        file.force(false);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** Starts another attempt: all that is here so far is from now on read only as earlier. */
  public void startAgain() {
    Arrays.setAll(earlier, partition -> index[partition].length());
    earlierRawBytes = rawBytes;
  }

  long rawBytes() {
    return rawBytes - earlierRawBytes;
  }

  public long earlierRawBytes() {
    return earlierRawBytes;
  }

  /** Gives a partition's records, a segment at a time, in the order they were appended. */
  void read(int partition, Consumer<byte[]> reader) {
    byte[] places = places(partition);
    read(new Decoder(places, earlier[partition], places.length - earlier[partition]), reader);
  }

  /** As {@link #read}, for what came before {@link #startAgain}. */
  void readEarlier(int partition, Consumer<byte[]> reader) {
    read(new Decoder(places(partition), 0, earlier[partition]), reader);
  }

  private byte[] places(int partition) {
    lock.lock();
    try {
      return index[partition].toBytes();
    } finally {
      lock.unlock();
    }
  }

  private void read(Decoder places, Consumer<byte[]> reader) {
    var buffer = new Encoder();
    try {
      while (places.hasMore()) {
        long start = places.varint();
        int length = (int) places.varint();
        for (var bytes = ByteBuffer.wrap(buffer.reserve(length), 0, length);
            bytes.hasRemaining(); ) {
          Decoder.require(file.read(bytes, start + bytes.position()) > 0, "a spill is cut off");
        }
        reader.accept(Block.unpack(new Decoder(buffer.array(), 0, length)));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
    scratch.deleteInSteps(path.getFileName().toString());
  }
}
