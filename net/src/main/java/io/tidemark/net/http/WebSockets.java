package io.tidemark.net.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.ContinuationWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameEncoder;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import io.netty.handler.flush.FlushConsolidationHandler;
import java.util.Base64;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/** Binary messages on an HTTP connection that has become a WebSocket. For the channel's loop. */
public final class WebSockets {
  /** A longer message goes in pieces, so that its receiver can count memory as they come. */
  public static final int PIECE_BYTES = 64 << 10;

  private WebSockets() {}

  /** The headers of the request that asks for one. Any thread. */
  public static Map<String, String> asking(String protocol) {
    var key = new byte[16];
    ThreadLocalRandom.current().nextBytes(key);
    return Map.of(
        "Connection", "Upgrade",
        "Upgrade", "websocket",
        "Sec-WebSocket-Version", "13",
        "Sec-WebSocket-Protocol", protocol,
        "Sec-WebSocket-Key", Base64.getEncoder().encodeToString(key));
  }

  /** Gives a caller's connection to a receiver of whole messages. The server must be silent yet. */
  public static void takeOver(Channel channel, int messageBytes, ChannelHandler receiver) {
    channel.pipeline().remove(HttpConnection.class);
    channel.pipeline().remove(HttpClientCodec.class);
    channel
        .pipeline()
        .addLast(
            sharedFlushes(),
            new WebSocket13FrameEncoder(true),
            new WebSocket13FrameDecoder(false, false, messageBytes),
            new WebSocketFrameAggregator(messageBytes),
            receiver);
  }

  /** Lets the messages of one turn of the loop share a system call. */
  public static ChannelHandler sharedFlushes() {
    return new FlushConsolidationHandler(256, true);
  }

  /** Sends these bytes as one message. The future ends when its last piece has left. */
  public static ChannelFuture send(Channel channel, byte[]... parts) {
    return send(channel, () -> {}, parts);
  }

  /**
   * @param afterPiece run after each piece of a message that has several; it may send a ping
   */
  public static ChannelFuture send(Channel channel, Runnable afterPiece, byte[]... parts) {
    ByteBuf rest = Unpooled.wrappedBuffer(parts);
    for (boolean first = true; ; first = false) {
      ByteBuf piece = rest.readRetainedSlice(Math.min(PIECE_BYTES, rest.readableBytes()));
      boolean last = !rest.isReadable();
      var frame =
          first
              ? new BinaryWebSocketFrame(last, 0, piece)
              : new ContinuationWebSocketFrame(last, 0, piece);
      ChannelFuture left = last ? channel.writeAndFlush(frame) : channel.write(frame);
      if (!first || !last) {
        afterPiece.run();
      }
      if (last) {
        rest.release();
        return left;
      }
    }
  }
}
