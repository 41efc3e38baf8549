package io.tidemark.net.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import io.tidemark.net.tls.Credentials;
import io.tidemark.net.tls.Peer;
import org.jspecify.annotations.Nullable;

/** Behind a caller's TLS: believes nothing more from a server whose certificate has lapsed. */
final class ServerWatch extends ChannelInboundHandlerAdapter {
  private final Credentials credentials;
  private final SslHandler tls;
  private volatile @Nullable Peer server;

  ServerWatch(Credentials credentials, SslHandler tls) {
    this.credentials = credentials;
    this.tls = tls;
  }

  /** Safe on any thread. */
  boolean lapsed() {
    Peer known = server;
    return known != null && known.lapsed();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    if (server == null) {
      server = new Peer(credentials, tls.engine().getSession());
    }
    if (lapsed()) {
      ReferenceCountUtil.release(bytes);
      context.close();
    } else {
      context.fireChannelRead(bytes);
    }
  }
}
