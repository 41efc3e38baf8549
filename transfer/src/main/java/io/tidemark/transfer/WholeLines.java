package io.tidemark.transfer;

import io.tidemark.client.http.Call;
import io.tidemark.client.http.Reply;
import io.tidemark.formats.CountedLines;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;

/** The lines of an export or of the log. Reading them throws, and never ends, if any is missing. */
public final class WholeLines extends InputStream {
  private final InputStream in;
  private final long expected;
  private long lines;

  private WholeLines(InputStream in, long expected) {
    this.in = in;
    this.expected = expected;
  }

  /** The call, asking that the answer says where it ends. */
  public static Call counted(Call call) {
    return call.query(CountedLines.FLAG, true);
  }

  /** The body of the reply to a {@link #counted} call. */
  public static InputStream of(Reply reply) {
    return new CountedLines.Receiver(reply.body());
  }

  /** A body whose number of lines is known beforehand. */
  public static InputStream exactly(long lines, InputStream body) {
    return new WholeLines(body, lines);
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
    } else if (lines != expected) {
      throw new EOFException(lines + " lines came, where " + expected + " were expected");
    }
    return count;
  }
}
