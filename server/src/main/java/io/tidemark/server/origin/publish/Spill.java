package io.tidemark.server.origin.publish;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import io.tidemark.core.Decoder;
import io.tidemark.core.Limits;
import io.tidemark.net.FileTrees;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;

/**
 * Blocks kept on disk, a file for each partition. Nothing is synced, as no spill outlives its
 * process. Several threads may append; reading starts when they have finished.
 */
final class Spill implements Closeable {
  /** Changes of a full block and then of the largest batch may all be for one key. */
  static final int SEGMENT_BYTES = Block.FULL_BYTES + 2 * Limits.BATCH_BYTES;

  private final Path folder;
  private final ReentrantLock lock = new ReentrantLock();
  private final int[] segments = new int[Partitions.COUNT];
  private long rawBytes;
  private boolean closed;

  /** Spills into a new folder inside this one. */
  Spill(Path scratch) throws IOException {
    folder = Files.createTempDirectory(Files.createDirectories(scratch), "spill-");
  }

  /** Deletes the spills that an earlier process left. */
  static void clear(Path scratch) throws IOException {
    FileTrees.delete(scratch);
  }

  void append(byte[] block) throws IOException {
    List<Block.Segment> parts = Block.segments(block);
    lock.lock();
    try {
      if (closed) {
        throw new IOException("the spill is closed");
      }
      for (Block.Segment part : parts) {
        var framed = ByteBuffer.allocate(Integer.BYTES + part.packed().length);
        framed.putInt(part.packed().length).put(part.packed());
        Files.write(file(part.partition()), framed.array(), CREATE, APPEND);
        segments[part.partition()]++;
        rawBytes += part.rawBytes();
      }
    } finally {
      lock.unlock();
    }
  }

  long rawBytes() {
    return rawBytes;
  }

  /** Gives a partition's records, a segment at a time, in the order they were appended. */
  void read(int partition, Consumer<byte[]> reader) {
    if (segments[partition] == 0) {
      return;
    }
    try (var in =
        new DataInputStream(
            new BufferedInputStream(Files.newInputStream(file(partition)), 1 << 16))) {
      for (int i = 0; i < segments[partition]; i++) {
        int length = in.readInt();
        Decoder.require(length >= 0 && length <= 2 * SEGMENT_BYTES, "a spill is damaged");
        var segment = new byte[length];
        in.readFully(segment);
        reader.accept(Block.unpack(segment));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Path file(int partition) {
    return folder.resolve(Integer.toString(partition));
  }

  @Override
  public void close() throws IOException {
    lock.lock();
    try {
      closed = true;
      clear(folder);
    } finally {
      lock.unlock();
    }
  }
}
