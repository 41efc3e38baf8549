package io.tidemark.sidecar.redis;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.net.ConnectException;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The right to a Unix socket's path. Binding removes whatever is there, and so does closing, so the
 * path must hold no more than a dead socket, and no other sidecar may take it meanwhile.
 */
final class SocketPath implements Closeable {
  private static final int TYPE_BITS = 0xF000;
  private static final int SOCKET = 0xC000;

  private final FileChannel lock;

  SocketPath(Path socket) throws IOException {
    if (Files.exists(socket)) {
      if (((int) Files.getAttribute(socket, "unix:mode") & TYPE_BITS) != SOCKET) {
        throw new IOException("cannot listen on " + socket + ": it is not a socket");
      } else if (answers(socket)) {
        throw inUse(socket);
      }
    }
    lock = FileChannel.open(Path.of(socket + ".lock"), CREATE, WRITE);
    if (lock.tryLock() == null) {
      lock.close();
      throw inUse(socket);
    }
  }

  private static boolean answers(Path socket) throws IOException {
    try (var probe = SocketChannel.open(UnixDomainSocketAddress.of(socket))) {
      return probe.isConnected();
    } catch (ConnectException dead) {
      return false;
    }
  }

  private static IOException inUse(Path socket) {
    return new IOException("cannot listen on " + socket + ": another process listens there");
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
