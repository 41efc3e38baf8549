package io.tidemark.net;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;

/** The kernel's count of how long the thread that made this has waited for a core, and had one. */
final class CoreWaits implements AutoCloseable {
  private final RandomAccessFile counters;
  private final byte[] text = new byte[64];

  CoreWaits() throws IOException {
    counters = new RandomAccessFile("/proc/thread-self/schedstat", "r");
  }

  /** All its waiting less all its running. This grows while it gets under half of a core. */
  long excessNanos() {
    try {
      counters.seek(0);
      String[] nanos = new String(text, 0, counters.read(text), US_ASCII).split(" ", -1);
      return Long.parseLong(nanos[1]) - Long.parseLong(nanos[0]);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    try {
      counters.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
