package io.tidemark.load;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;

/** Keeps what is read from a pipe, so that it can be compared as a file is. */
public final class Recording extends InputStream {
  private final InputStream in;
  private final FileChannel copy = Spool.scratch();

  public Recording(InputStream in) throws IOException {
    this.in = in;
  }

  /** All that has been read so far. */
  public OpenFeed soFar() {
    return OpenFeed.of(copy);
  }

  public boolean isOn() {
    return copy.isOpen();
  }

  @Override
  public int read() throws IOException {
    byte[] one = readNBytes(1);
    return one.length == 0 ? -1 : Byte.toUnsignedInt(one[0]);
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    int read = in.read(into, offset, length);
    if (read > 0 && isOn()) {
      Channels.newOutputStream(copy).write(into, offset, read);
    }
    return read;
  }

  @Override
  public int available() throws IOException {
    return in.available();
  }

  /** Drops what was kept. The pipe can still be read. */
  @Override
  public void close() throws IOException {
    copy.close();
  }
}
