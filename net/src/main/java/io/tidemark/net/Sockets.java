package io.tidemark.net;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollServerDomainSocketChannel;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.DomainSocketAddress;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** How every socket of the project is made: epoll, daemon threads, small pools, keepalive. */
public final class Sockets {
  /** Chunks of 512 KiB rather than 4 MiB, which a quiet subscriber would mostly leave empty. */
  public static final ByteBufAllocator ALLOCATOR =
      new PooledByteBufAllocator(true, 1, 4, 8192, 6, 64, 8, false);

  private static final int CONNECT_TIMEOUT_MILLIS = 3000;
  private static final int BIND_SECONDS = 30;

  private Sockets() {}

  /** Event loops whose threads start when first used, and outlive any failure. */
  public static EventLoopGroup loops(String name, int threads) {
    return loops(name, threads, UnaryOperator.identity(), _ -> {});
  }

  /**
   * The same, with the whole life of each thread wrapped.
   *
   * @param onFailure is given what escapes Netty, and must not throw
   */
  static EventLoopGroup loops(
      String name, int threads, UnaryOperator<Runnable> around, Consumer<Throwable> onFailure) {
    var plain = new DefaultThreadFactory("tidemark-" + name, true);
    ThreadFactory wrapped = life -> plain.newThread(around.apply(life));
    return new LastingLoops(threads, wrapped, onFailure);
  }

  /** Stops the loops and closes their sockets. Waits briefly, unless called from one of them. */
  public static void stop(EventLoopGroup loops) {
    var stopped = loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    for (var loop : loops) {
      if (loop.inEventLoop()) {
        return;
      }
    }
    stopped.awaitUninterruptibly(3, TimeUnit.SECONDS);
  }

  /** Listens, and closes at once any connection past the limit. */
  public static Channel listen(
      Address address, EventLoopGroup loops, int maxConnections, Consumer<Channel> accepted)
      throws IOException {
    var tcp =
        new ServerBootstrap()
            .channel(EpollServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true);
    return bind(
        tcp.group(loops).localAddress(address.resolve()), address, maxConnections, accepted);
  }

  /** The same on a Unix socket, which replaces any file at the path. */
  public static Channel listen(
      Path socket, EventLoopGroup loops, int maxConnections, Consumer<Channel> accepted)
      throws IOException {
    var unix = new ServerBootstrap().channel(EpollServerDomainSocketChannel.class);
    return bind(
        unix.group(loops).localAddress(new DomainSocketAddress(socket.toString())),
        socket,
        maxConnections,
        accepted);
  }

  private static Channel bind(
      ServerBootstrap server, Object address, int maxConnections, Consumer<Channel> accepted)
      throws IOException {
    var open = new AtomicInteger();
    var bound =
        server
            .option(ChannelOption.ALLOCATOR, ALLOCATOR)
            .childHandler(
                initializer(channel -> {
                  channel.closeFuture().addListener(_ -> open.decrementAndGet());
                  if (open.incrementAndGet() > maxConnections) {
                    channel.close();
                  } else {
                    accepted.accept(channel);
                  }
                }))
            .bind();
    // A loop that had no heap for the task never answers. Counting waits leaves out any pause.
    for (int waits = 1; !bound.awaitUninterruptibly(1, TimeUnit.SECONDS); waits++) {
      if (waits == BIND_SECONDS) {
        throw new IOException("cannot listen on " + address + ": its thread does not answer");
      }
    }
    if (!bound.isSuccess()) {
      throw new IOException(
          "cannot listen on " + address + ": " + SocketFailures.describe(bound.cause()),
          bound.cause());
    }
    return bound.channel();
  }

  /** The port that a listening channel got. */
  public static int port(Channel listener) {
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  /** Makes outgoing connections. */
  public static Bootstrap connector(EventLoopGroup loops, Consumer<Channel> created) {
    return new Bootstrap()
        .group(loops)
        .channel(EpollSocketChannel.class)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
        .handler(initializer(created));
  }

  private static ChannelInitializer<Channel> initializer(Consumer<Channel> then) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        var config = channel.config();
        config.setAllocator(ALLOCATOR);
        config.setOption(ChannelOption.TCP_NODELAY, true);
        // Frees the sockets of machines that vanished. Protocols notice far sooner by themselves.
        config.setOption(ChannelOption.SO_KEEPALIVE, true);
        config.setOption(EpollChannelOption.TCP_KEEPIDLE, 30);
        config.setOption(EpollChannelOption.TCP_KEEPINTVL, 10);
        config.setOption(EpollChannelOption.TCP_KEEPCNT, 3);
        then.accept(channel);
      }
    };
  }
}
