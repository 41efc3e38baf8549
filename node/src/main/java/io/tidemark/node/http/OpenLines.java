package io.tidemark.node.http;

import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.websocketx.WebSocketServerHandshaker13;
import io.tidemark.api.write.LineMessage;
import io.tidemark.net.MemoryBudget;
import io.tidemark.net.http.HttpConnection;
import io.tidemark.net.http.WebSockets;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A node's open lines: see {@link LineMessage}. Safe on any thread. */
public final class OpenLines {
  private final LineService service;
  private final HttpLimits limits;
  private final MemoryBudget memory;
  private final Map<ServedLine, Channel> open = new ConcurrentHashMap<>();

  OpenLines(LineService service, HttpLimits limits, MemoryBudget memory) {
    this.service = service;
    this.limits = limits;
    this.memory = memory;
  }

  /** Tells every caller the node's standing. */
  public void announce() {
    open.keySet().forEach(ServedLine::announce);
  }

  void hangUp() {
    open.values().forEach(Channel::close);
  }

  /** Answers the request for a line, and takes its connection. */
  Response accept(Request request) {
    if (!LineMessage.PROTOCOL.equals(request.header("Sec-WebSocket-Protocol"))) {
      throw new ApiException(
          426,
          "wrong_protocol",
          "this path takes a WebSocket with the subprotocol %s: use a client of this node's release"
              .formatted(LineMessage.PROTOCOL));
    }
    service.requireReady();
    HttpConnection connection = request.connection();
    connection.channel().eventLoop().execute(() -> upgrade(request, connection));
    return Response.SWITCHED;
  }

  private void upgrade(Request request, HttpConnection connection) {
    HttpRequest head = request.head();
    Channel channel = connection.channel();
    connection.letGo();
    var whole = new DefaultFullHttpRequest(head.protocolVersion(), head.method(), head.uri());
    whole.headers().set(head.headers());
    try {
      new WebSocketServerHandshaker13(
              LineMessage.PATH, LineMessage.PROTOCOL, false, WebSockets.PIECE_BYTES)
          .handshake(channel, whole);
      var line =
          new ServedLine(
              channel,
              service.calledBy(request.caller(), request.rights()),
              limits,
              memory,
              request.admitted());
      channel.pipeline().remove(connection).addLast(WebSockets.sharedFlushes(), line);
      open.put(line, channel);
      channel.closeFuture().addListener(_ -> open.remove(line));
    } catch (RuntimeException malformedOrClosed) {
      channel.close();
    } finally {
      whole.release();
    }
  }
}
