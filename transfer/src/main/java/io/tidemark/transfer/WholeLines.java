package io.tidemark.transfer;

import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.client.http.Reply;
import io.tidemark.formats.CountedLines;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/** The lines of an export or of the log. Reading them throws, and never ends, if any is missing. */
public final class WholeLines extends InputStream {
  private interface Expectation {
    long lines() throws IOException;
  }

  private final InputStream in;
  private final Expectation expected;
  private long lines;
  private boolean whole;

  private WholeLines(InputStream in, Expectation expected) {
    this.in = in;
    this.expected = expected;
  }

  /** The call, asking that the answer says where it ends. */
  public static Call counted(Call call) {
    return call.query(CountedLines.FLAG, true);
  }

  /**
   * The body of the reply to a {@link #counted} call. A release before 0.3.0 states no end, so it
   * is asked a second time, and must give as many lines.
   */
  public static InputStream of(Origins origins, Call call, Reply reply) {
    if (reply.header(CountedLines.HEADER) != null) {
      return new CountedLines.Receiver(reply.body());
    }
    return new WholeLines(
        reply.body(),
        () -> {
          try (Reply again = origins.openAt(reply.server(), call)) {
            var second = new WholeLines(again.body(), () -> 0);
            second.whole = true;
            second.transferTo(OutputStream.nullOutputStream());
            return second.lines;
          }
        });
  }

  /** A body whose number of lines is known beforehand. */
  public static InputStream exactly(long lines, InputStream body) {
    return new WholeLines(body, () -> lines);
  }

  @Override
  public int read() throws IOException {
    var one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    int count = in.read(into, offset, length);
    if (count >= 0) {
      lines += CountedLines.count(into, offset, count);
    } else if (!whole) {
      long all = expected.lines();
      if (lines != all) {
        throw new EOFException(lines + " lines came, where " + all + " were expected");
      }
      whole = true;
    }
    return count;
  }
}
