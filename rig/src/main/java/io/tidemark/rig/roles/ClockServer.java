package io.tidemark.rig.roles;

import io.tidemark.net.Address;
import io.tidemark.rig.history.Event;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.nio.ByteBuffer;

/** Tells other machines the driver's time. An answer is the question with both clocks filled in. */
public final class ClockServer implements AutoCloseable {
  static final int PACKET_BYTES = 3 * Long.BYTES;

  private final DatagramSocket socket;

  public ClockServer(Address listen) throws IOException {
    socket = new DatagramSocket(listen.resolve());
    Thread.ofPlatform().daemon().name("clock").start(this::answer);
  }

  int port() {
    return socket.getLocalPort();
  }

  private void answer() {
    var bytes = ByteBuffer.allocate(PACKET_BYTES);
    while (!socket.isClosed()) {
      try {
        var packet = new DatagramPacket(bytes.array(), PACKET_BYTES);
        socket.receive(packet);
        bytes.putLong(8, Event.now()).putLong(16, System.currentTimeMillis());
        socket.send(packet);
      } catch (IOException _) {
        // Closed, or the asker has gone; it will ask again if it has not.
      }
    }
  }

  @Override
  public void close() {
    socket.close();
  }
}
