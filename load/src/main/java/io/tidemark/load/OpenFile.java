package io.tidemark.load;

import io.tidemark.core.Limits;
import io.tidemark.core.version.ChunkId;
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
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/**
 * A file that is held open, so that it can be read to its end whatever its name becomes. One that
 * gzip has packed is unpacked to a temporary file, as far as it is read.
 */
final class OpenFile implements Closeable {
  private static final int FINGERPRINT_BYTES = 4096;

  private final FileChannel file;
  private @Nullable InputStream packed;
  private long leastSize = Long.MAX_VALUE;

  // The ends of the saved bytes that it was last seen to hold, a character for each byte.
  private String savedHead = "";
  private String savedTail = "";

  private OpenFile(FileChannel file, @Nullable InputStream packed) {
    this.file = file;
    this.packed = packed;
  }

  static OpenFile open(LogFile listed) throws IOException {
    FileChannel file = FileChannel.open(listed.path());
    if (!listed.isPacked()) {
      return new OpenFile(file, null);
    }
    try {
      var packed = new GZIPInputStream(Channels.newInputStream(file), 1 << 16);
      return new OpenFile(Spool.scratch(), packed);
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

  /** Whether it has been seen too short for the offset, which shows a truncation after a refill. */
  boolean wasShorterThan(FileOffset saved) throws IOException {
    size();
    return leastSize < saved.offset();
  }

  /** Forgets the sizes that it was seen with. */
  void rewatch() {
    leastSize = Long.MAX_VALUE;
  }

  boolean isEmpty() throws IOException {
    return read(0, 1).length == 0;
  }

  /** Whether the bytes before the offset are those that were saved. */
  boolean holds(FileOffset saved) throws IOException {
    if (saved.offset() == 0) {
      return true;
    } else if ((packed != null && saved.firstLine() != 0 && !startsLike(saved))
        || size() < saved.offset()) {
      return false;
    }
    String head = head(saved.offset());
    String tail = tail(saved.offset());
    if (hash(head + tail) != saved.fingerprint()) {
      return false;
    }
    savedHead = head;
    savedTail = tail;
    return true;
  }

  /** Whether it holds the saved bytes, and those are no lines that every file starts with. */
  boolean repeats(FileOffset saved) throws IOException {
    return saved.offset() > 0 && holds(saved) && wasVaried();
  }

  /** Whether it has the saved bytes and no more, and those are not one line over and over. */
  boolean equalsSaved(FileOffset saved) throws IOException {
    return saved.offset() > 0
        && holds(saved)
        && size() == saved.offset()
        && savedHead.substring(0, savedHead.lastIndexOf('\n') + 1).lines().distinct().count() > 1;
  }

  /** Whether the saved lines that it last held were several, and their first did not recur. */
  boolean wasVaried() {
    int second = savedHead.indexOf('\n') + 1;
    return second == 0
        ? savedHead.length() == FINGERPRINT_BYTES
        : second < savedHead.length() && !savedHead.contains("\n" + savedHead.substring(0, second));
  }

  /** Whether it has, anywhere, the last of the saved lines that the other last held. */
  boolean hasLastLineOf(OpenFile other) throws IOException {
    String tail = other.savedTail.stripTrailing();
    String line = tail.substring(tail.lastIndexOf('\n') + 1);
    for (long from = 0, end = size(); from < end; from += Sender.PIECE_BYTES) {
      if (text(from, Sender.PIECE_BYTES + FINGERPRINT_BYTES).contains(line)) {
        return true;
      }
    }
    return false;
  }

  /** Whether its first line is the first that was saved. */
  boolean startsLike(FileOffset saved) throws IOException {
    return saved.offset() > 0 && firstLine(saved.offset()) == saved.firstLine();
  }

  boolean startsWithAllOf(OpenFile other) throws IOException {
    return startsLike(other)
        && size() >= other.size()
        && tail(other.size()).equals(other.tail(other.size()));
  }

  /** Whether the first few thousand bytes are the same, as far as both have any. */
  boolean startsLike(OpenFile other) throws IOException {
    byte[] own = read(0, FINGERPRINT_BYTES);
    byte[] others = other.read(0, FINGERPRINT_BYTES);
    int common = Math.min(own.length, others.length);
    return Arrays.equals(own, 0, common, others, 0, common)
        && (own.length == 0) == (others.length == 0);
  }

  boolean hasWholeLine() throws IOException {
    String head = head(FINGERPRINT_BYTES);
    return head.length() == FINGERPRINT_BYTES || head.contains("\n");
  }

  /** The record, moved to another offset of this file. */
  FileOffset moved(FileOffset from, long offset, long line) throws IOException {
    return from.at(offset, line, hash(head(offset) + tail(offset)), firstLine(offset));
  }

  /** The record, moved past the whole lines that both files start with, within so many bytes. */
  FileOffset afterSharedLines(FileOffset start, OpenFile other, long within) throws IOException {
    long offset = 0;
    long line = 0;
    int differs = -1;
    for (long from = 0; from < within && differs < 0; from += Sender.PIECE_BYTES) {
      int most = (int) Math.min(Sender.PIECE_BYTES, within - from);
      byte[] own = read(from, most);
      differs = Arrays.mismatch(own, other.read(from, most));
      for (int i = 0; i < (differs < 0 ? own.length : differs); i++) {
        if (own[i] == '\n') {
          offset = from + i + 1;
          line++;
        }
      }
    }
    return moved(start, offset, line);
  }

  long firstLine(long within) throws IOException {
    String head = head(within);
    int end = head.indexOf('\n');
    return hash(end < 0 ? head : head.substring(0, end));
  }

  private String head(long within) throws IOException {
    return text(0, (int) Math.min(within, FINGERPRINT_BYTES));
  }

  private String tail(long end) throws IOException {
    int length = (int) Math.min(end, FINGERPRINT_BYTES);
    return text(end - length, length);
  }

  /** A character for each byte. */
  private String text(long from, int most) throws IOException {
    return new String(read(from, most), StandardCharsets.ISO_8859_1);
  }

  private static long hash(String text) {
    return ChunkId.of(text.getBytes(StandardCharsets.ISO_8859_1)).a();
  }

  /**
   * The next whole lines, of which there may be none.
   *
   * @param ended whether a last line needs no line feed
   */
  Lines.Block after(FileOffset saved, boolean ended) throws IOException {
    long left = Math.max(0, size() - saved.offset());
    for (int most = Sender.PIECE_BYTES; most <= 2 * Limits.WRITE_BYTES; most *= 2) {
      byte[] bytes = read(saved.offset(), (int) Math.min(most, left));
      int end = bytes.length;
      while (end > 0 && bytes[end - 1] != '\n') {
        end--;
      }
      if (end == 0) {
        Lines.requireLineFeeds(saved.line() + 1, bytes, 0, bytes.length);
      }
      if (end > 0 && most > Sender.PIECE_BYTES) {
        // A long line goes alone, as all that was read with it may be too much for one write.
        int length = 0;
        while (bytes[length++] != '\n') {}
        return new Lines.Block(saved.line() + 1, Arrays.copyOf(bytes, length), length);
      } else if (end > 0 || bytes.length < most) {
        return new Lines.Block(saved.line() + 1, bytes, end == 0 && ended ? bytes.length : end);
      }
    }
    throw new FormatException("line " + (saved.line() + 1) + ": longer than any change can be");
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
