package io.tidemark.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelOutboundInvoker;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.Socket;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Sends a few small frames through TLS and into the socket in one step, with none of Netty's
 * queues, promises and pooled buffers between. One serves all the links of a loop, so its buffers
 * stay in the cache. See journal/one-frame.md.
 */
final class DirectSend {
  /** They fit in one TLS record. */
  private static final int MOST_BYTES = 16 << 10;

  /** For a record's header and tag, and an answer to the peer's change of keys. */
  private static final int SPARE_BYTES = 1 << 10;

  private final ByteBuffer plain = ByteBuffer.allocateDirect(MOST_BYTES);
  private final ByteBuf filling = Unpooled.wrappedBuffer(plain);
  private final ByteBuffer sealed = ByteBuffer.allocateDirect(MOST_BYTES + SPARE_BYTES);

  /** Whether the frames are few, and would overtake nothing that Netty has yet to send. */
  static boolean suits(FrameQueue frames, Channel channel) {
    ChannelOutboundBuffer unsent = channel.unsafe().outboundBuffer();
    return frames.bytes() <= MOST_BYTES
        && channel instanceof EpollSocketChannel
        && channel.isActive()
        && unsent != null
        && unsent.totalPendingWriteBytes() == 0;
  }

  /**
   * Empties the queue.
   *
   * @param tls the place of the channel's {@link SslHandler}, if it has one
   * @return null if the socket took all; or else Netty's write of the rest
   */
  @Nullable ChannelFuture send(
      FrameQueue frames, Channel channel, @Nullable ChannelHandlerContext tls) throws IOException {
    plain.clear();
    frames.takeInto(filling.clear());
    ByteBuffer wire = plain.limit(filling.writerIndex());
    if (tls != null) {
      SSLEngineResult result = ((SslHandler) tls.handler()).engine().wrap(plain, sealed.clear());
      if (plain.hasRemaining()) {
        throw new SSLException("TLS takes no more: " + result.getStatus());
      }
      wire = sealed.flip();
    }
    int sent = ((Socket) ((EpollSocketChannel) channel).fd()).send(wire, 0, wire.limit());
    if (sent == wire.limit()) {
      return null;
    }
    ByteBuf rest = channel.alloc().directBuffer(wire.limit() - sent);
    ChannelOutboundInvoker pastTls = tls != null ? tls : channel;
    return pastTls.writeAndFlush(rest.writeBytes(wire.position(sent)));
  }
}
