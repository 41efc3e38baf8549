package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.tidemark.api.write.LineMessage;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** Passes lines to an origin and keeps their small messages. Plain HTTP goes to a proxy. */
final class LineTap implements AutoCloseable {
  private static final String OPENING = "GET " + LineMessage.PATH;

  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final HttpClient client = HttpClient.newHttpClient();
  private final Queue<ByteArrayOutputStream> lines = new ConcurrentLinkedQueue<>();
  private final URI origin;
  private final URI proxy;

  LineTap(String origin, String proxy) throws IOException {
    this.origin = URI.create(origin);
    this.proxy = URI.create(proxy);
    threads.submit(() -> {
      while (true) {
        Socket caller = listener.accept();
        threads.submit(() -> pass(caller));
      }
    });
  }

  String url() {
    return "http://127.0.0.1:" + listener.getLocalPort();
  }

  /** A connection may carry other requests before it becomes a line. */
  private Void pass(Socket caller) throws IOException {
    try (caller;
        Socket toProxy = connect(proxy, caller);
        Socket toOrigin = connect(origin, caller)) {
      var line = new ByteArrayOutputStream();
      lines.add(line);
      byte[] piece = new byte[1 << 16];
      for (int count; (count = caller.getInputStream().read(piece)) >= 0; ) {
        if (line.size() > 0 || new String(piece, 0, count, ISO_8859_1).startsWith(OPENING)) {
          line.write(piece, 0, count);
        }
        (line.size() > 0 ? toOrigin : toProxy).getOutputStream().write(piece, 0, count);
      }
    }
    return null;
  }

  private Socket connect(URI target, Socket caller) throws IOException {
    var onward = new Socket(target.getHost(), target.getPort());
    threads.submit(() -> {
      try (var back = caller.getOutputStream()) {
        return onward.getInputStream().transferTo(back);
      }
    });
    return onward;
  }

  /** All that writers have sent so far. */
  List<byte[]> messages() {
    var messages = new ArrayList<byte[]>();
    for (ByteArrayOutputStream line : lines) {
      String sent = line.toString(ISO_8859_1);
      int upgrade = sent.indexOf("\r\n\r\n");
      String frames = upgrade < 0 ? "" : sent.substring(upgrade + 4);
      var decoder = new EmbeddedChannel(new WebSocket13FrameDecoder(true, false, 1 << 16));
      decoder.writeInbound(Unpooled.copiedBuffer(frames, ISO_8859_1));
      for (WebSocketFrame frame; (frame = decoder.readInbound()) != null; frame.release()) {
        if (frame instanceof BinaryWebSocketFrame) {
          messages.add(ByteBufUtil.getBytes(frame.content()));
        }
      }
      decoder.finishAndReleaseAll();
    }
    return messages;
  }

  /** Sends one to the origin on a new line. */
  LineMessage.Answer deliver(byte[] message) {
    var answered = new CompletableFuture<LineMessage.Answer>();
    var reader =
        new WebSocket.Listener() {
          private final ByteArrayOutputStream parts = new ByteArrayOutputStream();

          @Override
          public CompletionStage<?> onBinary(WebSocket line, ByteBuffer part, boolean last) {
            parts.writeBytes(ByteBufUtil.getBytes(Unpooled.wrappedBuffer(part)));
            if (last) {
              if (LineMessage.fromBytes(parts.toByteArray()) instanceof LineMessage.Answer answer) {
                answered.complete(answer);
              }
              parts.reset();
            }
            line.request(1);
            return null;
          }
        };
    WebSocket line =
        client
            .newWebSocketBuilder()
            .subprotocols(LineMessage.PROTOCOL)
            .buildAsync(URI.create("ws://" + origin.getAuthority() + LineMessage.PATH), reader)
            .join();
    try {
      line.sendBinary(ByteBuffer.wrap(message), true);
      return answered.orTimeout(1, TimeUnit.MINUTES).join();
    } finally {
      line.abort();
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    threads.shutdownNow();
    client.shutdownNow();
  }
}
