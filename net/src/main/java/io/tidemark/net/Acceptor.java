package io.tidemark.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.ReferenceCountUtil;
import io.tidemark.core.io.Link;
import io.tidemark.core.io.Plane;
import io.tidemark.net.tls.Credentials;
import io.tidemark.net.tls.Peer;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads the hello of each incoming connection, and moves it to the loop that serves its plane. */
final class Acceptor {
  private static final int HELLO_SECONDS = 5;

  private record Service(
      NettyLoop loop,
      Executor helpers,
      Turnstile turnstile,
      Function<Link, Link.Receiver> accept) {}

  private final Map<Plane, Service> services = new ConcurrentHashMap<>();
  private final @Nullable Credentials credentials;

  private final ClusterIdentity membership;
  private final MemoryBudget memory;

  Acceptor(@Nullable Credentials credentials, ClusterIdentity membership, MemoryBudget memory) {
    this.membership = membership;
    this.memory = memory;
    this.credentials = credentials;
  }

  void serve(
      Plane plane,
      NettyLoop loop,
      Executor helpers,
      Turnstile turnstile,
      Function<Link, Link.Receiver> accept) {
    services.put(plane, new Service(loop, helpers, turnstile, accept));
  }

  void accepted(Channel channel) {
    var deadline = new ReadTimeoutHandler(HELLO_SECONDS);
    var reader =
        new Hello.Reader(hello -> {
          channel.pipeline().remove(deadline);
          greeted(channel, hello);
        });
    channel.pipeline().addLast(deadline, reader).addLast("stranger", closeOnAnything());
  }

  private void greeted(Channel channel, Hello hello) {
    Service service = services.get(hello.plane());
    var answer =
        new Hello(
            Hello.FORMAT,
            hello.plane(),
            credentials != null,
            service != null,
            membership.on(hello.plane()).cluster(),
            hello.priority());
    if (service == null || answer.mismatch(hello) != null) {
      turnAway(channel, answer);
      return;
    }
    channel.deregister().addListener(_ -> move(channel, service, hello, answer));
  }

  private void move(Channel channel, Service service, Hello hello, Hello answer) {
    if (channel.isOpen()) {
      service
          .loop()
          .thread()
          .register(channel)
          .addListener(moved -> {
            if (moved.isSuccess()) {
              service.loop().guard(() -> arrive(channel, service, hello, answer));
            }
          });
    }
  }

  private static void turnAway(Channel channel, Hello answer) {
    channel.writeAndFlush(answer.encode()).addListener(ChannelFutureListener.CLOSE);
  }

  private void arrive(Channel channel, Service service, Hello hello, Hello answer) {
    var caller =
        new Turnstile.Caller() {
          @Override
          public String host() {
            return channel.remoteAddress() instanceof InetSocketAddress from
                ? from.getHostString()
                : "";
          }

          @Override
          public boolean admit(Runnable onProved) {
            boolean there = channel.isActive();
            if (there) {
              begin(channel, service, hello, answer, onProved);
            }
            return there;
          }

          @Override
          public void refuse() {
            turnAway(channel, answer.refusing());
          }
        };
    if (PlaneRules.takesCrowds(hello.plane())) {
      service.turnstile().add(hello.priority(), caller);
    } else {
      caller.admit(() -> {});
    }
  }

  private void begin(
      Channel channel, Service service, Hello hello, Hello answer, Runnable onProved) {
    var rules = PlaneRules.of(answer.plane());
    var link =
        new SocketLink(
            service.loop(), answer, rules.requestBytes(), membership.on(answer.plane()), memory);
    link.greetedBy(hello);
    Consumer<@Nullable Peer> open =
        peer -> {
          if (link.open(peer, rules.callers())) {
            onProved.run();
            service.loop().guard(() -> link.receiver(service.accept().apply(link)));
          }
        };
    channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, rules.unsentBytes());
    channel.pipeline().replace("stranger", "link", link);
    channel.writeAndFlush(answer.encode());
    if (credentials == null) {
      open.accept(null);
    } else if (channel.isActive()) {
      var tls = credentials.accepting(channel.alloc(), ClientAuth.REQUIRE, service.helpers());
      Dialer.afterHandshake(tls, credentials, link, open);
      channel.pipeline().addFirst(tls);
    }
  }

  private static ChannelHandler closeOnAnything() {
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void channelRead(ChannelHandlerContext context, Object message) {
        ReferenceCountUtil.release(message);
        context.close();
      }

      @Override
      public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
      }
    };
  }
}
