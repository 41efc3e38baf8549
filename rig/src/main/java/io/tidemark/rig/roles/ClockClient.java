package io.tidemark.rig.roles;

import io.tidemark.net.Address;
import io.tidemark.rig.history.Event;
import io.tidemark.rig.history.Event.ClockSample;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Measures this machine's clock against the driver's, by the quickest of a few round trips. */
public final class ClockClient {
  private static final int TRIPS = 8;
  private static final int PATIENCE_MILLIS = 250;

  private ClockClient() {}

  /**
   * Samples on a daemon thread for as long as the process lives. The driver may start later, and is
   * null if it has this clock.
   */
  public static void follow(@Nullable Address driver, Consumer<Event> trace) {
    if (driver == null) {
      return;
    }
    Thread.ofPlatform()
        .daemon()
        .name("clock")
        .start(() -> {
          while (true) {
            Optional<ClockSample> sample = sample(driver);
            sample.ifPresent(trace);
            Waits.sleep(Duration.ofSeconds(sample.isPresent() ? 10 : 1));
          }
        });
  }

  /** Empty if the driver does not answer. */
  public static Optional<ClockSample> sample(Address driver) {
    var samples = new ArrayList<ClockSample>();
    try (var socket = new DatagramSocket()) {
      socket.connect(driver.resolve());
      socket.setSoTimeout(PATIENCE_MILLIS);
      while (samples.size() < TRIPS) {
        var bytes = ByteBuffer.allocate(ClockServer.PACKET_BYTES);
        var packet = new DatagramPacket(bytes.putLong(0, Event.now()).array(), bytes.capacity());
        socket.send(packet);
        socket.receive(packet);
        long trip = Event.now() - bytes.getLong(0);
        long middle = bytes.getLong(0) + trip / 2;
        long wallOffset = bytes.getLong(16) - System.currentTimeMillis() + trip / 2000;
        samples.add(new ClockSample(middle, bytes.getLong(8) - middle, trip, wallOffset));
      }
    } catch (IOException _) {
      // The driver is not up or not reachable: the trips made so far are all there is.
    }
    return samples.stream().min(Comparator.comparingLong(ClockSample::roundTripMicros));
  }
}
