package io.tidemark.net;

import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.EpollIoHandler;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * Event loops that end only when they are stopped. Netty's own end when an {@link Error} escapes,
 * as one does if there is no heap to log another, and then never close their sockets.
 */
final class LastingLoops extends MultiThreadIoEventLoopGroup {
  private static final long PAUSE_NANOS = 10_000_000;

  /** Netty makes the loops before this class's fields are set, and passes them only arguments. */
  private record Owner(Consumer<Throwable> onFailure) {}

  LastingLoops(int threads, ThreadFactory factory, Consumer<Throwable> onFailure) {
    super(threads, factory, EpollIoHandler.newFactory(), new Owner(onFailure));
  }

  @Override
  protected IoEventLoop newChild(Executor executor, IoHandlerFactory handlers, Object... args) {
    Consumer<Throwable> onFailure = ((Owner) args[0]).onFailure();
    return new SingleThreadIoEventLoop(this, executor, handlers) {
      @Override
      protected void run() {
        while (true) {
          try {
            super.run();
            return;
          } catch (Throwable e) {
            onFailure.accept(e);
            LockSupport.parkNanos(PAUSE_NANOS);
          }
        }
      }
    };
  }
}
