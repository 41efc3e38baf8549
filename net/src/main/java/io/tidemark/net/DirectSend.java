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
 * Sends a slice of frames through TLS and into the socket in one step, with none of Netty's queues,
 * promises and pooled buffers between. One serves all the links of a loop, so its buffers stay in
 * the cache. See journal/one-frame.md and journal/cost-of-a-load.md.
 */
final class DirectSend {
  /** What one TLS record holds. */
  private static final int RECORD_BYTES = 16 << 10;

  /** For the records' headers and tags, and an answer to the peer's change of keys. */
  private static final int SPARE_BYTES = 2 << 10;

  private final ByteBuffer plain = ByteBuffer.allocateDirect(RECORD_BYTES);
  private final ByteBuf filling = Unpooled.wrappedBuffer(plain);
  private final ByteBuffer wire =
      ByteBuffer.allocateDirect(FrameQueue.BULK_SLICE_BYTES + SPARE_BYTES);

  /** Whether frames would overtake nothing that Netty has yet to send. */
  static boolean suits(Channel channel) {
    ChannelOutboundBuffer unsent = channel.unsafe().outboundBuffer();
    return channel instanceof EpollSocketChannel
        && channel.isActive()
        && unsent != null
        && unsent.totalPendingWriteBytes() == 0;
  }

  /**
   * Takes the queue's next slice.
   *
   * @param tls the place of the channel's {@link SslHandler}, if it has one
   * @return null if the socket took all; or else Netty's write of the rest
   */
  @Nullable ChannelFuture send(
      FrameQueue frames, Channel channel, @Nullable ChannelHandlerContext tls) throws IOException {
    wire.clear();
    // A header is never split, so the last few bytes of a slice may stay unused.
    for (int left = frames.sliceBytes(); left > 0; left -= plain.limit()) {
      plain.clear();
      if (!frames.takeInto(filling.clear(), Math.min(left, RECORD_BYTES)).isReadable()) {
        break;
      }
      plain.limit(filling.writerIndex());
      if (tls == null) {
        wire.put(plain);
        continue;
      }
      SSLEngineResult result = ((SslHandler) tls.handler()).engine().wrap(plain, wire);
      if (plain.hasRemaining()) {
        throw new SSLException("TLS takes no more: " + result.getStatus());
      }
    }
    wire.flip();
    int sent = ((Socket) ((EpollSocketChannel) channel).fd()).send(wire, 0, wire.limit());
    if (sent == wire.limit()) {
      return null;
    }
    ByteBuf rest = channel.alloc().directBuffer(wire.limit() - sent);
    ChannelOutboundInvoker pastTls = tls != null ? tls : channel;
    return pastTls.writeAndFlush(rest.writeBytes(wire.position(sent)));
  }
}
