package io.tidemark.net;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.netty.channel.epoll.EpollSocketChannel;
import io.tidemark.core.io.SendTimes;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.TimeUnit;

/**
 * Measures how long a socket's bytes wait for TCP's acknowledgement. That comes from the peer's
 * kernel, so a peer that is short of processor does not look like a full link. Only the socket's
 * loop touches it.
 */
final class SocketDelay {
  private static final int TLS_RECORD_BYTES = 16 << 10;
  private static final int TLS_OVERHEAD_BYTES = 22;

  private final SendTimes times = new SendTimes();
  private final boolean tls;
  private long roundTripNanos = -1;

  SocketDelay(boolean tls) {
    this.tls = tls;
  }

  void onSent(int frameBytes) {
    int bytes = FrameReader.HEADER_BYTES + frameBytes;
    int records = tls ? Math.ceilDiv(bytes, TLS_RECORD_BYTES) : 0;
    times.onSent(bytes + (long) records * TLS_OVERHEAD_BYTES, System.nanoTime());
  }

  /** For an open socket, beside which so many bytes are still queued. */
  long nanos(EpollSocketChannel socket, long queuedBytes) {
    if (times.isSettled()) {
      return 0;
    }
    if (roundTripNanos < 0) {
      // So far the link has carried little but its handshakes.
      roundTripNanos = TimeUnit.MICROSECONDS.toNanos(socket.tcpInfo().rtt());
    }
    long outstanding = queuedBytes + Kernel.unacknowledgedBytes(socket.fd().intValue());
    return Math.max(0, times.ageNanos(outstanding, System.nanoTime()) - roundTripNanos);
  }

  /** Linked when first used, which a subscriber never does. */
  private static final class Kernel {
    private static final long SIOCOUTQ = 0x5411;
    private static final MethodHandle IOCTL =
        Linker.nativeLinker()
            .downcallHandle(
                Linker.nativeLinker().defaultLookup().findOrThrow("ioctl"),
                FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS),
                Linker.Option.firstVariadicArg(2));

    /** What has been written to the socket, sent or not, and is not acknowledged: see tcp(7). */
    static int unacknowledgedBytes(int socket) {
      try (Arena arena = Arena.ofConfined()) {
        MemorySegment bytes = arena.allocate(JAVA_INT);
        // It fails only for a socket that has closed, on which nothing waits.
        int _ = (int) IOCTL.invokeExact(socket, SIOCOUTQ, bytes);
        return bytes.get(JAVA_INT, 0);
      } catch (Throwable e) {
        throw new IllegalStateException("cannot call ioctl", e);
      }
    }
  }
}
