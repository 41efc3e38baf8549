package io.tidemark.rig.history;

import io.tidemark.rig.history.Event.ClockSample;
import io.tidemark.rig.history.Event.Started;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * What was seen of one process, from its start to its end, on the driver's clock.
 *
 * @param events begins with {@link Started}
 * @param clockErrorMicros how far its times may be off; 0 on the driver's own machine
 */
public record Trace(List<Event> events, long clockErrorMicros) {
  public static final String SUBSCRIBER = "subscriber";

  public Started started() {
    return (Started) events.getFirst();
  }

  public String name() {
    return started().name();
  }

  public <E extends Event> List<E> all(Class<E> kind) {
    return events.stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  /** Reads a file. It is empty if its process was killed before it wrote anything. */
  static Optional<Trace> read(Path file) {
    var events = new ArrayList<Event>();
    try (var in = new DataInputStream(new ByteArrayInputStream(Files.readAllBytes(file)))) {
      if (in.readUnsignedByte() != EventCodec.FORMAT) {
        throw new IOException(file + " has an unknown trace format");
      }
      for (var codec = new EventCodec(); in.available() > 0; ) {
        events.add(codec.read(in));
      }
    } catch (EOFException _) {
      // Its process was killed in the middle of an event.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return events.isEmpty() ? Optional.empty() : Optional.of(new Trace(events, 0).onDriversClock());
  }

  private Trace onDriversClock() {
    List<ClockSample> samples = all(ClockSample.class);
    if (samples.isEmpty()) {
      return this;
    }
    var clock = new ClockFit(samples);
    var retimed = events.stream().map(event -> EventCodec.retimed(event, clock::toDriver));
    return new Trace(retimed.toList(), clock.errorMicros());
  }
}
