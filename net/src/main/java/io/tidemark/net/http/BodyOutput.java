package io.tidemark.net.http;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.tidemark.core.codec.Encoder;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;

/**
 * The body behind a head, written at the reader's pace. Only {@link #finish} ends it: closing does
 * not, so a producer that fails inside try-with-resources cannot pass off half a body as whole.
 */
public class BodyOutput extends OutputStream {
  private static final int PIECE_BYTES = 128 << 10;

  private final HttpConnection connection;
  private final Duration patience;
  private Encoder piece = new Encoder();
  private boolean finished;

  public BodyOutput(HttpConnection connection, Duration patience) {
    this.connection = connection;
    this.patience = patience;
  }

  /** Called before each stretch is sent. */
  protected void beforePiece() throws IOException {}

  @Override
  public final void write(int value) throws IOException {
    if (piece.u8(value).length() == PIECE_BYTES) {
      flush();
    }
  }

  @Override
  public final void write(byte[] bytes, int offset, int length) throws IOException {
    for (int done = 0; done < length; ) {
      int count = Math.min(length - done, PIECE_BYTES - piece.length());
      done += count;
      if (piece.raw(bytes, offset + done - count, count).length() == PIECE_BYTES) {
        flush();
      }
    }
  }

  @Override
  public final void flush() throws IOException {
    if (piece.length() > 0) {
      beforePiece();
      var content = Unpooled.wrappedBuffer(piece.array(), 0, piece.length());
      connection.write(new DefaultHttpContent(content), patience);
      piece = new Encoder(piece.length());
    }
  }

  /** Does nothing the second time. */
  public final void finish() throws IOException {
    if (finished) {
      return;
    }
    beforePiece();
    var content = Unpooled.wrappedBuffer(piece.array(), 0, piece.length());
    connection.write(new DefaultLastHttpContent(content), patience);
    finished = true;
  }

  /** Waits until all that was sent has left, as {@link #finish} does not. */
  public final void awaitSent() throws IOException {
    connection.flush(patience);
  }
}
