import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Distance TRIP_MS MBIT FRONT:BACK... Forwards each front port to its back port, on loopback, with
 * a delay and no loss. All bytes queue for one link of that speed, whichever way they go.
 */
public class Distance {
  private static final int READ_BYTES = 64 << 10;

  /** No bytes stand for the end. */
  private record Packet(long dueNanos, byte[] bytes) {}

  private interface Work {
    void run() throws IOException, InterruptedException;
  }

  private final AtomicLong freeNanos = new AtomicLong(System.nanoTime());
  private final long delayNanos;
  private final long mbit;

  Distance(long tripMillis, long mbit) {
    delayNanos = tripMillis * 500_000;
    this.mbit = mbit;
  }

  public static void main(String[] args) {
    var link = new Distance(Long.parseLong(args[0]), Long.parseLong(args[1]));
    for (String route : Arrays.copyOfRange(args, 2, args.length)) {
      String[] ports = route.split(":");
      start(() -> link.listen(Integer.parseInt(ports[0]), Integer.parseInt(ports[1])));
    }
  }

  private static void start(Work work) {
    Thread.ofPlatform()
        .start(() -> {
          try {
            work.run();
          } catch (IOException | InterruptedException closed) {
            // Origins come and go.
          }
        });
  }

  private void listen(int front, int back) throws IOException {
    try (var server = new ServerSocket(front, 50, InetAddress.getLoopbackAddress())) {
      while (true) {
        Socket caller = server.accept();
        start(() -> {
          try (caller;
              var called = new Socket(InetAddress.getLoopbackAddress(), back)) {
            start(() -> forward(caller, called));
            forward(called, caller);
          }
        });
      }
    }
  }

  private void forward(Socket from, Socket to) throws IOException, InterruptedException {
    var packets = new LinkedBlockingQueue<Packet>();
    start(() -> {
      try {
        var buffer = new byte[READ_BYTES];
        for (int length; (length = from.getInputStream().read(buffer)) > 0; ) {
          long takes = length * 8000L / mbit;
          long sent = freeNanos.updateAndGet(free -> Math.max(free, System.nanoTime()) + takes);
          packets.add(new Packet(sent + delayNanos, Arrays.copyOf(buffer, length)));
        }
      } finally {
        packets.add(new Packet(0, new byte[0]));
      }
    });
    try (to) {
      to.setTcpNoDelay(true);
      for (Packet packet; (packet = packets.take()).bytes.length > 0; ) {
        LockSupport.parkNanos(packet.dueNanos - System.nanoTime());
        to.getOutputStream().write(packet.bytes);
      }
    }
  }
}
