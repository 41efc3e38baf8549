package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntConsumer;

/** A way to a server that hangs up on every caller until it is opened. */
final class Gate implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private volatile boolean open;
  private volatile URI server;
  private final Map<String, Runnable> interludes = new ConcurrentHashMap<>();
  private volatile IntConsumer pace = _ -> {};

  Gate() throws IOException {}

  /** Returns the URL to use in place of the server's. */
  String before(String url) {
    leadTo(url);
    Thread.startVirtualThread(() -> {
      while (!listener.isClosed()) {
        try {
          admit(listener.accept());
        } catch (IOException e) {
          // The caller tries again, or the test is over.
        }
      }
    });
    return "http://127.0.0.1:" + listener.getLocalPort();
  }

  /** Later callers reach this server, as if it had taken the address over. */
  void leadTo(String url) {
    server = URI.create(url);
  }

  void open() {
    open = true;
  }

  /** Also hangs up on those that are through, at their next bytes. */
  void shut() {
    open = false;
  }

  /** Runs this once, before the next request that has these words is passed on. */
  void interpose(String words, Runnable action) {
    interludes.put(words, action);
  }

  /** Callers' bytes are passed on only once this has returned, which is told how many they are. */
  void pace(IntConsumer wait) {
    pace = wait;
  }

  private void admit(Socket caller) throws IOException {
    if (!open) {
      caller.close();
      return;
    }
    URI target = server;
    Socket onward;
    try {
      onward = new Socket(target.getHost(), target.getPort());
    } catch (IOException e) {
      caller.close();
      throw e;
    }
    Thread.startVirtualThread(() -> copy(caller, onward, count -> pace.accept(count)));
    Thread.startVirtualThread(() -> copy(onward, caller, _ -> {}));
  }

  private void copy(Socket from, Socket to, IntConsumer wait) {
    try (from;
        to) {
      var buffer = new byte[1 << 14];
      for (int count; (count = from.getInputStream().read(buffer)) >= 0 && open; ) {
        for (var interlude : Map.copyOf(interludes).entrySet()) {
          if (new String(buffer, 0, count, ISO_8859_1).contains(interlude.getKey())
              && interludes.remove(interlude.getKey(), interlude.getValue())) {
            interlude.getValue().run();
          }
        }
        wait.accept(count);
        to.getOutputStream().write(buffer, 0, count);
      }
    } catch (IOException e) {
      // One end hung up, and now the other sees it too.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
