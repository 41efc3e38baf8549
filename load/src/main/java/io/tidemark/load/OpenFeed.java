package io.tidemark.load;

import io.tidemark.core.ChunkId;
import io.tidemark.core.Encoder;
import io.tidemark.core.Limits;
import io.tidemark.formats.FormatException;
import io.tidemark.formats.Lines;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/**
 * One file of a feed, held open, so that it can be read to its end whatever its name becomes. One
 * that gzip has packed is unpacked to a temporary file, as far as it is read.
 */
final class OpenFeed implements Closeable {
  static final long EMPTY_PRINT = hash(new byte[0]);

  private static final int PRINT_BYTES = 4096;

  /** How many different lines make the start of a file its own. */
  private static final int VARIED = 8;

  private static final int VARIED_IF_LONG = 4;

  private final FileChannel file;
  private @Nullable InputStream packed;
  private long leastSize = Long.MAX_VALUE;

  private OpenFeed(FileChannel file, @Nullable InputStream packed) {
    this.file = file;
    this.packed = packed;
  }

  static OpenFeed of(FileChannel plain) {
    return new OpenFeed(plain, null);
  }

  static OpenFeed open(FeedFile listed) throws IOException {
    FileChannel file = FileChannel.open(listed.path());
    if (!listed.isPacked()) {
      return new OpenFeed(file, null);
    }
    try {
      var packed = new GZIPInputStream(Channels.newInputStream(file), 1 << 16);
      return new OpenFeed(Spool.scratch(), packed);
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  long size() throws IOException {
    unpack(Long.MAX_VALUE);
    long size = file.size();
    leastSize = Math.min(leastSize, size);
    return size;
  }

  /** Whether it has been seen too short for the mark, which shows a truncation after a refill. */
  boolean wasShorterThan(Mark mark) throws IOException {
    size();
    return leastSize < mark.offset();
  }

  /** Forgets the sizes that it was seen with. */
  void rewatch() {
    leastSize = Long.MAX_VALUE;
  }

  boolean isEmpty() throws IOException {
    return read(0, 1).length == 0;
  }

  /** Whether the bytes before the mark are those that were saved. */
  boolean holds(Mark mark) throws IOException {
    return mark.offset() == 0
        || ((packed == null || mark.firstLine() == 0 || startsLike(mark))
            && size() >= mark.offset()
            && print(mark.offset()) == mark.print());
  }

  /** Whether its first line is the first that was saved. */
  boolean startsLike(Mark mark) throws IOException {
    return mark.offset() > 0 && firstLine(mark.offset()) == mark.firstLine();
  }

  boolean startsWithAllOf(OpenFeed other) throws IOException {
    return startsLike(other)
        && size() >= other.size()
        && print(other.size()) == other.print(other.size());
  }

  /** Whether the first few thousand bytes are the same, as far as both have any. */
  boolean startsLike(OpenFeed other) throws IOException {
    byte[] own = read(0, PRINT_BYTES);
    byte[] others = other.read(0, PRINT_BYTES);
    int common = Math.min(own.length, others.length);
    return Arrays.equals(own, 0, common, others, 0, common)
        && (own.length == 0) == (others.length == 0);
  }

  /** Whether the saved lines that it starts with are not all the same. */
  boolean isVariedBefore(Mark mark) throws IOException {
    String head = head(mark.offset());
    return head.substring(0, head.lastIndexOf('\n') + 1).lines().distinct().count() > 1;
  }

  /** Whether the lines before the offset are too varied for another file to start so by chance. */
  boolean isUnmistakable(long offset) throws IOException {
    String head = head(offset);
    List<String> lines = head.substring(0, head.lastIndexOf('\n') + 1).lines().toList();
    int enough = head.length() == PRINT_BYTES ? Math.min(VARIED_IF_LONG, lines.size()) : VARIED;
    return Set.copyOf(lines).size() >= enough;
  }

  boolean hasWholeLine() throws IOException {
    String head = head(PRINT_BYTES);
    return head.length() == PRINT_BYTES || head.contains("\n");
  }

  /** The mark, moved to another offset of this file. */
  Mark moved(Mark from, long offset, long line) throws IOException {
    String head = head(offset);
    int second = head.indexOf('\n') + 1;
    boolean telling =
        second == 0
            ? head.length() == PRINT_BYTES
            : second < head.length() && !head.contains("\n" + head.substring(0, second));
    return new Mark(
        from.state(),
        from.file(),
        from.modifiedMillis(),
        offset,
        line,
        print(offset),
        firstLine(offset),
        telling);
  }

  long print(long offset) throws IOException {
    int length = (int) Math.min(offset, PRINT_BYTES);
    return hash(new Encoder().raw(read(0, length)).raw(read(offset - length, length)).toBytes());
  }

  long firstLine(long within) throws IOException {
    int end = head(within).indexOf('\n');
    return hash(read(0, end < 0 ? (int) Math.min(within, PRINT_BYTES) : end));
  }

  /** A character for each byte. */
  private String head(long within) throws IOException {
    return new String(read(0, (int) Math.min(within, PRINT_BYTES)), StandardCharsets.ISO_8859_1);
  }

  private static long hash(byte[] bytes) {
    return ChunkId.of(bytes).a();
  }

  /**
   * The next whole lines, of which there may be none.
   *
   * @param ended whether a last line needs no line feed
   */
  Lines.Block after(Mark mark, boolean ended) throws IOException {
    long left = Math.max(0, size() - mark.offset());
    for (int most = Sender.PIECE_BYTES; most <= 2 * Limits.WRITE_BYTES; most *= 2) {
      byte[] bytes = read(mark.offset(), (int) Math.min(most, left));
      int end = bytes.length;
      while (end > 0 && bytes[end - 1] != '\n') {
        end--;
      }
      if (end > 0 && most > Sender.PIECE_BYTES) {
        // A long line goes alone, as all that was read with it may be too much for one write.
        int length = 0;
        while (bytes[length++] != '\n') {}
        return new Lines.Block(mark.line() + 1, Arrays.copyOf(bytes, length), length);
      } else if (end > 0 || bytes.length < most) {
        return new Lines.Block(mark.line() + 1, bytes, end == 0 && ended ? bytes.length : end);
      }
    }
    throw new FormatException("line " + (mark.line() + 1) + ": longer than any change can be");
  }

  private byte[] read(long from, int most) throws IOException {
    unpack(from + most);
    var bytes = ByteBuffer.allocate(most);
    while (bytes.hasRemaining() && file.read(bytes, from + bytes.position()) > 0) {}
    return Arrays.copyOf(bytes.array(), bytes.position());
  }

  private void unpack(long through) throws IOException {
    while (packed != null && file.size() < through) {
      byte[] bytes = packed.readNBytes(1 << 16);
      Channels.newOutputStream(file).write(bytes);
      if (bytes.length == 0) {
        packed.close();
        packed = null;
      }
    }
  }

  @Override
  public void close() throws IOException {
    try (file) {
      if (packed != null) {
        packed.close();
      }
    }
  }
}
