package io.tidemark.cli;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;

/** A way to a server that hangs up on every caller until it is opened. */
final class Gate implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private volatile boolean open;

  Gate() throws IOException {}

  /** Returns the URL to use in place of the server's. */
  String before(String url) {
    URI server = URI.create(url);
    Thread.startVirtualThread(() -> {
      while (!listener.isClosed()) {
        try {
          admit(listener.accept(), server);
        } catch (IOException e) {
          // The caller tries again, or the test is over.
        }
      }
    });
    return "http://127.0.0.1:" + listener.getLocalPort();
  }

  void open() {
    open = true;
  }

  private void admit(Socket caller, URI server) throws IOException {
    if (!open) {
      caller.close();
      return;
    }
    var onward = new Socket(server.getHost(), server.getPort());
    Thread.startVirtualThread(() -> copy(caller, onward));
    Thread.startVirtualThread(() -> copy(onward, caller));
  }

  private static void copy(Socket from, Socket to) {
    try (from;
        to) {
      from.getInputStream().transferTo(to.getOutputStream());
    } catch (IOException e) {
      // One end hung up, and now the other sees it too.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
