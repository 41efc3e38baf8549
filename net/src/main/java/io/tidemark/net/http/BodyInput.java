package io.tidemark.net.http;

import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;

/** The body behind a head that has been read. One that is cut off throws; it never just ends. */
public class BodyInput extends InputStream {
  private final HttpConnection connection;
  private final Duration patience;
  private HttpConnection.Piece piece = new HttpConnection.Piece(new byte[0], false);
  private int offset;

  public BodyInput(HttpConnection connection, Duration patience) {
    this.connection = connection;
    this.patience = patience;
  }

  /** Whether the whole body has been read, so that the connection can carry another. */
  public final boolean finished() {
    return piece.last() && offset == piece.bytes().length;
  }

  /** Called before each wait for more of the body. */
  protected void beforePiece() throws IOException {}

  /** Called with the size of each stretch that comes. */
  protected void afterPiece(int bytes) throws IOException {}

  @Override
  public final int read() throws IOException {
    return fill() ? piece.bytes()[offset++] & 0xFF : -1;
  }

  @Override
  public final int read(byte[] into, int start, int length) throws IOException {
    if (length == 0) {
      return 0;
    }
    if (!fill()) {
      return -1;
    }
    int count = Math.min(length, available());
    System.arraycopy(piece.bytes(), offset, into, start, count);
    offset += count;
    return count;
  }

  @Override
  public final int available() {
    return piece.bytes().length - offset;
  }

  private boolean fill() throws IOException {
    while (available() == 0 && !piece.last()) {
      beforePiece();
      piece = connection.readPiece(patience);
      offset = 0;
      afterPiece(piece.bytes().length);
    }
    return available() > 0;
  }
}
