package io.tidemark.sidecar.redis;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import io.tidemark.client.Subscriber;
import io.tidemark.core.HeapShare;
import io.tidemark.core.TableName;
import io.tidemark.net.Address;
import io.tidemark.net.MemoryBudget;
import io.tidemark.net.Sockets;
import io.tidemark.net.tls.Credentials;
import io.tidemark.net.tls.Peer;
import io.tidemark.net.tls.Permission;
import io.tidemark.node.http.CertificateUse;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The Redis port. On loopback and on a Unix socket it is plain, for the bidder beside it. Anywhere
 * else it speaks TLS and wants a certificate that may read, unless the node is insecure.
 */
public final class RedisServer implements AutoCloseable {
  private static final int MAX_CONNECTIONS = 10_000;

  private final Subscriber subscriber;
  private volatile Consumer<Peer> onClient = _ -> {};

  private final MemoryBudget memory = new MemoryBudget(2 * HeapShare.bufferBytes());

  private final EventLoopGroup loops =
      Sockets.loops("redis", Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4));
  private final String address;
  private @Nullable SocketPath path;

  /**
   * Starts to listen.
   *
   * @param where {@code HOST:PORT}, or the path of a Unix socket, which has a slash in it
   */
  public RedisServer(
      Subscriber subscriber, String where, @Nullable Credentials credentials, boolean insecure)
      throws IOException {
    this.subscriber = subscriber;
    try {
      address =
          where.contains("/")
              ? listenOn(Path.of(where.replaceFirst("^unix:(//)?", "")))
              : listenOn(Address.parse(where), credentials, insecure);
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  /** Tells of each certificate that is in use. */
  public void onClient(Consumer<Peer> listener) {
    onClient = listener;
  }

  private String listenOn(Address tcp, @Nullable Credentials credentials, boolean insecure)
      throws IOException {
    tcp.requireSafeToListen(credentials != null, insecure);
    Credentials needed = tcp.isLoopback() ? null : credentials;
    Channel listener =
        Sockets.listen(tcp, loops, MAX_CONNECTIONS, channel -> accept(channel, needed));
    return tcp.withPort(Sockets.port(listener)).toString();
  }

  private String listenOn(Path socket) throws IOException {
    path = new SocketPath(socket);
    Sockets.listen(socket, loops, MAX_CONNECTIONS, channel -> accept(channel, null));
    return socket.toString();
  }

  private void accept(Channel channel, @Nullable Credentials credentials) {
    Predicate<String> granted = _ -> true;
    if (credentials != null) {
      SslHandler tls = credentials.accepting(channel.alloc(), ClientAuth.REQUIRE);
      var readers = new ReadersOnly(credentials, tls);
      channel.pipeline().addLast(tls, readers);
      granted = readers::mayRead;
    }
    channel.pipeline().addLast(new Connection(new TableChoice(subscriber, granted), memory));
  }

  /** Where it listens, with its real port. */
  public String address() {
    return address;
  }

  @Override
  public void close() {
    Sockets.stop(loops);
    if (path != null) {
      try {
        path.close();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** Closes a connection whose certificate does not let it read, or no longer does. */
  private final class ReadersOnly extends ChannelInboundHandlerAdapter {
    private final Credentials credentials;
    private final SslHandler tls;
    private @Nullable Peer peer;
    private Runnable noteUse = () -> {};

    ReadersOnly(Credentials credentials, SslHandler tls) {
      this.credentials = credentials;
      this.tls = tls;
    }

    boolean mayRead(String table) {
      return peer != null && peer.mayUse(new TableName(table), Permission.READ.holders());
    }

    /** Commands that were read ahead are answered when there is room for their replies. */
    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      if (peer == null || peer.holdsAny(Permission.READ.holders())) {
        context.fireChannelWritabilityChanged();
      } else {
        context.close();
      }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      if (peer == null) {
        peer = new Peer(credentials, tls.engine().getSession());
        noteUse = new CertificateUse(peer, onClient)::note;
      }
      if (peer.holdsAny(Permission.READ.holders())) {
        noteUse.run();
        context.fireChannelRead(bytes);
      } else {
        ReferenceCountUtil.release(bytes);
        var refusal = new ReplyBuffer(context.alloc(), memory);
        refusal.error("NOPERM this certificate does not have the read role");
        refusal.send(context.channel());
        context.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> context.close());
      }
    }
  }
}
