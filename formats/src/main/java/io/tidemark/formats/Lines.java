package io.tidemark.formats;

import io.tidemark.core.HeapShare;
import io.tidemark.core.Limits;
import io.tidemark.core.codec.Encoder;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a stream of JSON Lines into blocks of whole lines, which several threads can then parse.
 * Line ends are LF or CRLF; blank lines and byte-order marks at the start of a line are skipped.
 */
public final class Lines {
  /** A byte may be escaped as six, and a tag with a deadline has its name spelled twice. */
  private static final int SPELLING = 13;

  private static final int LINE_BYTES = SPELLING * Limits.ROW_BYTES;

  /** A table's row may be overfull. Reading a line takes several times its size of the heap. */
  private static final int TABLE_LINE_BYTES =
      Math.clamp(HeapShare.FILES.bytes() / 8, LINE_BYTES, SPELLING * Limits.OVERFULL_ROW_BYTES);

  private static final byte[] MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

  /** No JSON value has this in it. */
  private static final String BARE_RETURN = "}\r{";

  /** Takes one line that is not blank, with its number counted from 1. */
  public interface Visitor {
    void line(long number, byte[] bytes, int offset, int length);
  }

  /** Whole lines, the first of which has the given number. */
  public record Block(long firstLine, byte[] bytes, int length) {
    /** Visits the lines. A visitor's {@link IllegalArgumentException} gains the line's number. */
    public void forEach(Visitor visitor) {
      long number = firstLine;
      for (int start = 0; start < length; number++) {
        int end = lineEnd(bytes, start, length);
        start = afterMark(bytes, start, end);
        while (start < end
            && (bytes[start] == ' ' || bytes[start] == '\t' || bytes[start] == '\r')) {
          start++;
        }
        try {
          if (start < end) {
            visitor.line(number, bytes, start, end - start);
          }
        } catch (IllegalArgumentException e) {
          requireLineFeeds(number, bytes, start, end);
          throw FormatException.at("line " + number, e);
        }
        start = end + 1;
      }
    }
  }

  private final InputStream in;
  private final int blockBytes;
  private final int lineBytes;
  private byte[] rest = {};
  private long nextLine = 1;
  private boolean ended;

  public Lines(InputStream in, int blockBytes) {
    this(in, blockBytes, LINE_BYTES);
  }

  private Lines(InputStream in, int blockBytes, int lineBytes) {
    this.in = in;
    this.blockBytes = blockBytes;
    this.lineBytes = lineBytes;
  }

  /** For the rows of a table, as an export gives them. */
  public static Lines ofTable(InputStream in, int blockBytes) {
    return new Lines(in, blockBytes, TABLE_LINE_BYTES);
  }

  /** Visits every line as soon as it has arrived, so that a slow pipe is not held up. */
  public static void forEach(InputStream in, Visitor visitor) throws IOException {
    var lines = new Lines(in, 1 << 16);
    for (Block block; (block = lines.next(false)) != null; ) {
      block.forEach(visitor);
    }
  }

  /** The next full block, or null after the last. */
  public @Nullable Block next() throws IOException {
    return next(true);
  }

  private @Nullable Block next(boolean full) throws IOException {
    var block = new Encoder(rest.length + blockBytes).raw(rest);
    int end = 0;
    for (int checked = 0; end == 0 && !ended; ) {
      int from = block.length();
      requireLineFeeds(nextLine, block.array(), checked, from);
      checked = Math.max(0, from - BARE_RETURN.length());
      if (from > lineBytes) {
        throw new FormatException(
            "line %d: longer than any row can be, at over %d bytes".formatted(nextLine, lineBytes));
      }
      byte[] array = block.reserve(blockBytes);
      int count = full ? in.readNBytes(array, from, blockBytes) : in.read(array, from, blockBytes);
      ended = count <= 0;
      block.length(from + Math.max(0, count));
      for (int i = block.length(); i > from && end == 0; i--) {
        end = array[i - 1] == '\n' ? i : 0;
      }
    }
    end = ended ? block.length() : end;
    byte[] bytes = block.array();
    rest = Arrays.copyOfRange(bytes, end, block.length());
    long first = nextLine;
    nextLine += count(bytes, end);
    return end == 0 ? null : new Block(first, bytes, end);
  }

  /** Gives the next line this number. */
  Lines from(long line) {
    nextLine = line;
    return this;
  }

  /** How many lines end in the first bytes of an array. */
  static long count(byte[] bytes, int length) {
    long lines = 0;
    for (int at = lineEnd(bytes, 0, length); at < length; at = lineEnd(bytes, at + 1, length)) {
      lines++;
    }
    return lines;
  }

  /** Throws if this part of a line is several lines that end in carriage returns alone. */
  public static void requireLineFeeds(long line, byte[] bytes, int from, int limit) {
    if (new String(bytes, from, limit - from, StandardCharsets.ISO_8859_1).contains(BARE_RETURN)) {
      throw new FormatException(
          "line %d: ends in a carriage return (CR) alone; convert the line ends to LF or CRLF"
              .formatted(line));
    }
  }

  /** Where a range starts once any byte-order mark is skipped. */
  public static int afterMark(byte[] bytes, int from, int limit) {
    int end = Math.min(from + MARK.length, limit);
    return Arrays.equals(bytes, from, end, MARK, 0, MARK.length) ? end : from;
  }

  private static int lineEnd(byte[] bytes, int from, int limit) {
    int end = from;
    for (; end <= limit - Long.BYTES; end += Long.BYTES) {
      long feeds = ByteWords.equalTo(ByteWords.at(bytes, end), '\n');
      if (feeds != 0) {
        return end + ByteWords.first(feeds);
      }
    }
    while (end < limit && bytes[end] != '\n') {
      end++;
    }
    return end;
  }
}
