package io.tidemark.publish.work;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tidemark.api.publish.PartitionedBlock;
import io.tidemark.api.publish.Partitions;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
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
 * The slices of {@link PartitionedBlock}s in one file, to be read back by partition. No spill
 * outlives its process. Several threads may append, and read what has been appended. Its index goes
 * into the file too, a page at a time, so only the disk limits its size.
 */
public final class Spill implements Closeable {

  /** About 500 segments. */
  private static final int PAGE_BYTES = 4000;

  private static final int FLUSH_BYTES = 4 << 20;
  private static final int SEGMENT_BYTES = 1 << 20;

  private final Disk scratch;
  private final Path path;
  private final FileChannel file;
  private final ReentrantLock lock = new ReentrantLock();

  /** For each partition, the position and the length of each segment since its last page. */
  private final Encoder[] recent = new Encoder[Partitions.COUNT];

  /** For each partition, the position and the length of each page of older ones. */
  private final Encoder[] pages = new Encoder[Partitions.COUNT];

  /** For each partition, how much of {@link #pages} belongs to earlier attempts at an upload. */
  private final int[] earlier = new int[Partitions.COUNT];

  private long earlierRawBytes;
  private volatile long rawBytes;
  private volatile long end;
  private long flushedEnd;

  /** Spills into a new file in this folder. */
  public Spill(Path folder) throws IOException {
    path = Files.createTempFile(Files.createDirectories(folder), "spill-", "");
    scratch = new FileDisk(folder);

    file = FileChannel.open(path, READ, WRITE);
    Arrays.setAll(recent, _ -> new Encoder());
    Arrays.setAll(pages, _ -> new Encoder());
  }

  public void append(byte[] slice) throws IOException {
    List<PartitionedBlock.Segment> parts = PartitionedBlock.segments(slice);
    lock.lock();
    try {
      long start = write(slice);
      long raw = rawBytes;
      for (PartitionedBlock.Segment part : parts) {
        recent[part.partition()].varint(start + part.offset()).varint(part.length());
        raw += part.rawBytes();
        if (recent[part.partition()].length() >= PAGE_BYTES) {
          endPage(part.partition());
        }
      }
      rawBytes = raw;
    } finally {
      lock.unlock();
    }
  }

  private long write(byte[] more) throws IOException {
    long start = end;
    for (var bytes = ByteBuffer.wrap(more); bytes.hasRemaining(); ) {
      file.write(bytes, start + bytes.position());
    }
    end = start + more.length;
    return start;
  }

  private void endPage(int partition) throws IOException {
    byte[] page = recent[partition].toBytes();
    if (page.length > 0) {
      pages[partition].varint(write(page)).varint(page.length);
      recent[partition].length(0);
    }
  }

  /** Appends records to one partition, the last of them when it is closed. One thread. */
  public final class Appender implements AutoCloseable {
    private final int partition;
    private final Encoder records = new Encoder();

    private Appender(int partition) {
      this.partition = partition;
    }

    public Encoder nextRecord() {
      if (records.length() >= SEGMENT_BYTES) {
        close();
      }
      return records;
    }

    @Override
    public void close() {
      try {
        if (records.length() > 0) {
          append(PartitionedBlock.slice(partition, records));
          records.length(0);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  public Appender appender(int partition) {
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
  public void startAgain() throws IOException {
    for (int partition = 0; partition < Partitions.COUNT; partition++) {
      endPage(partition);
      earlier[partition] = pages[partition].length();
    }
    earlierRawBytes = rawBytes;
  }

  public long rawBytes() {
    return rawBytes - earlierRawBytes;
  }

  public long earlierRawBytes() {
    return earlierRawBytes;
  }

  /** Gives a partition's records, a segment at a time, in the order they were appended. */
  public void read(int partition, Consumer<byte[]> reader) {
    byte[] paged;
    byte[] rest;
    lock.lock();
    try {
      paged = pages[partition].toBytes();
      rest = recent[partition].toBytes();
    } finally {
      lock.unlock();
    }
    int from = earlier[partition];
    forEachAt(new Decoder(paged, from, paged.length - from), page -> unpack(page, reader));
    unpack(new Decoder(rest), reader);
  }

  /** As {@link #read}, for what came before {@link #startAgain}. */
  public void readEarlier(int partition, Consumer<byte[]> reader) {
    byte[] paged;
    lock.lock();
    try {
      paged = pages[partition].toBytes();
    } finally {
      lock.unlock();
    }
    forEachAt(new Decoder(paged, 0, earlier[partition]), page -> unpack(page, reader));
  }

  private void unpack(Decoder places, Consumer<byte[]> reader) {
    forEachAt(places, segment -> reader.accept(PartitionedBlock.unpack(segment)));
  }

  private void forEachAt(Decoder places, Consumer<Decoder> reader) {
    var buffer = new Encoder();
    try {
      while (places.hasMore()) {
        long start = places.varint();
        int length = (int) places.varint();
        for (var bytes = ByteBuffer.wrap(buffer.reserve(length), 0, length);
            bytes.hasRemaining(); ) {
          Decoder.require(file.read(bytes, start + bytes.position()) > 0, "a spill is cut off");
        }
        reader.accept(new Decoder(buffer.array(), 0, length));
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
