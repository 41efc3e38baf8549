package io.tidemark.formats;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * As {@link Lines#ofTable}, for a plain file that several threads read at once. One thread at a
 * time finds where the next block ends, which takes one small read. A block's own thread reads it
 * and counts its lines, and then learns their numbers from the block before.
 */
public final class FileLines implements Closeable {
  private static final int TAIL_BYTES = 16 << 10;

  /** A block that has yet to be read. It must be, once, as the later ones wait for that. */
  public interface Range {
    /** The result is valid until this thread reads another. */
    Lines.Block read() throws IOException;
  }

  private static final ThreadLocal<byte[]> BUFFERS = ThreadLocal.withInitial(() -> new byte[0]);

  private final FileChannel file;
  private final int blockBytes;
  private final byte[] tail;
  private long start;
  private CompletableFuture<Long> nextLine = CompletableFuture.completedFuture(1L);

  public FileLines(Path path, int blockBytes) throws IOException {
    this.blockBytes = blockBytes;
    tail = new byte[Math.min(TAIL_BYTES, blockBytes)];
    file = FileChannel.open(path);
  }

  /** Null after the last. */
  public @Nullable Range next() throws IOException {
    int beforeTail = blockBytes - tail.length;
    int end = file.read(ByteBuffer.wrap(tail), start + beforeTail);
    while (end > 0 && tail[end - 1] != '\n') {
      end--;
    }
    return end > 0 ? later(beforeTail + end) : now();
  }

  private Range later(int length) {
    long from = start;
    CompletableFuture<Long> first = nextLine;
    var lines = new CompletableFuture<Long>();
    nextLine = first.thenCombine(lines, Long::sum);
    start += length;
    return () -> {
      try {
        byte[] bytes = read(from, length);
        lines.complete(Lines.count(bytes, length));
        return new Lines.Block(first.join(), bytes, length);
      } finally {
        lines.cancel(false);
      }
    };
  }

  private byte[] read(long from, int length) throws IOException {
    if (BUFFERS.get().length < blockBytes) {
      BUFFERS.set(new byte[blockBytes]);
    }
    var buffer = ByteBuffer.wrap(BUFFERS.get(), 0, length);
    while (buffer.hasRemaining()) {
      if (file.read(buffer, from + buffer.position()) < 0) {
        throw new EOFException();
      }
    }
    return buffer.array();
  }

  /** For the last block, and one that ends in a long line. */
  private @Nullable Range now() throws IOException {
    var lines = Lines.ofTable(Channels.newInputStream(file.position(start)), blockBytes);
    Lines.Block block = lines.from(nextLine.join()).next();
    if (block == null) {
      return null;
    }
    start += block.length();
    long count = Lines.count(block.bytes(), block.length());
    nextLine = CompletableFuture.completedFuture(block.firstLine() + count);
    return () -> block;
  }

  /** Waits for the reads that are under way. */
  @Override
  public void close() throws IOException {
    nextLine.handle((_, _) -> true).join();
    file.close();
  }
}
