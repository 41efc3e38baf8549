package io.tidemark.net;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import io.tidemark.core.io.Link;
import io.tidemark.core.io.Plane;
import io.tidemark.core.io.Priority;
import io.tidemark.net.tls.Credentials;
import io.tidemark.net.tls.Peer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Opens links from one loop: look up, connect, exchange hellos, then TLS. */
record Dialer(
    NettyLoop loop,
    @Nullable Credentials credentials,
    Executor helpers,
    ClusterIdentity membership) {
  static final Duration OPEN_WITHIN = Duration.ofSeconds(15);

  /** A node opens few links, and only for what it needs, so no caller's greed may refuse them. */
  private static final MemoryBudget UNLIMITED = new MemoryBudget(Long.MAX_VALUE);

  Link connect(String address, Plane plane, Priority priority, Link.Receiver receiver) {
    ClusterIdentity own = membership.on(plane);
    var hello = new Hello(Hello.FORMAT, plane, credentials != null, true, own.cluster(), priority);
    var link = new SocketLink(loop, hello, PlaneRules.of(plane).replyBytes(), own, UNLIMITED);
    link.receiver(receiver);
    loop.schedule(OPEN_WITHIN, link::giveUpUnlessOpen);
    CompletableFuture.completedFuture(address)
        .thenApply(Address::parse)
        .thenCompose(this::resolve)
        .whenCompleteAsync(
            (remote, failure) -> {
              if (failure != null) {
                link.fail(SocketFailures.describe(failure));
              } else if (!link.isClosed()) {
                dial(link, remote, hello);
              }
            },
            loop);
    return link;
  }

  private CompletableFuture<InetSocketAddress> resolve(Address address) {
    var literal = NetUtil.createInetAddressFromIpAddressString(address.host());
    if (literal != null) {
      return CompletableFuture.completedFuture(new InetSocketAddress(literal, address.port()));
    }
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return address.resolve();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        helpers);
  }

  private void dial(SocketLink link, InetSocketAddress remote, Hello hello) {
    var connecting =
        Sockets.connector(
                loop.thread(),
                channel ->
                    channel
                        .pipeline()
                        .addLast(new Hello.Reader(answer -> answered(link, channel, hello, answer)))
                        .addLast("link", link))
            .option(
                EpollChannelOption.TCP_NOTSENT_LOWAT, PlaneRules.of(hello.plane()).unsentBytes())
            .connect(remote);
    connecting.addListener(_ -> {
      if (connecting.isSuccess()) {
        connecting.channel().writeAndFlush(hello.encode());
      } else {
        link.fail(SocketFailures.describe(connecting.cause()));
      }
    });
  }

  private void answered(SocketLink link, Channel channel, Hello hello, Hello answer) {
    String mismatch = hello.mismatch(answer);
    var roles = PlaneRules.of(hello.plane()).servers();
    link.greetedBy(answer);
    if (mismatch != null) {
      link.fail(mismatch);
    } else if (credentials == null) {
      link.open(null, roles);
    } else {
      SslHandler tls = credentials.connecting(channel.alloc(), roles, helpers);
      afterHandshake(tls, credentials, link, peer -> link.open(peer, roles));
      channel.pipeline().addBefore("link", "tls", tls);
    }
  }

  static void afterHandshake(
      SslHandler tls, Credentials credentials, SocketLink link, Consumer<Peer> then) {
    tls.setHandshakeTimeoutMillis(OPEN_WITHIN.toMillis());
    tls.handshakeFuture()
        .addListener(handshake -> {
          if (handshake.isSuccess()) {
            then.accept(new Peer(credentials, tls.engine().getSession()));
          } else {
            link.fail("TLS failed: " + SocketFailures.describe(handshake.cause()));
          }
        });
  }
}
