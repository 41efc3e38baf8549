package io.tidemark.simkit;

import java.util.ArrayDeque;
import java.util.Deque;

/** A host's link. Connections take turns going out, and share one queue coming in. */
final class Adapter {
  private record Arrival(int bytes, Runnable onIn) {}

  private final Simulation sim;
  private final Deque<SimLink> turns = new ArrayDeque<>();
  private final Deque<Arrival> arrivals = new ArrayDeque<>();
  private long upBitsPerSecond;
  private long downBitsPerSecond;
  private long upFreeAtNanos;
  private boolean busy;
  private long sentBytes;
  private long receivedBytes;

  Adapter(Simulation sim) {
    this.sim = sim;
  }

  void rates(long up, long down) {
    upBitsPerSecond = up;
    downBitsPerSecond = down;
  }

  /** Gives the connection a turn, in which it sends one segment. */
  void offer(SimLink link) {
    turns.add(link);
    if (!busy) {
      serve();
    }
  }

  private void serve() {
    busy = true;
    while (!turns.isEmpty() && upFreeAtNanos <= sim.nanos()) {
      turns.remove().takeTurn();
    }
    busy = !turns.isEmpty();
    if (busy) {
      sim.at(upFreeAtNanos, this::serve);
    }
  }

  /** Returns when the last of these bytes has left. */
  long send(int bytes) {
    sentBytes += bytes;
    upFreeAtNanos = sim.nanos() + nanosFor(bytes, upBitsPerSecond);
    return upFreeAtNanos;
  }

  /** Runs the task once these bytes, which are at the door now, are in. */
  void receive(int bytes, Runnable onIn) {
    receivedBytes += bytes;
    if (downBitsPerSecond == 0 && arrivals.isEmpty()) {
      onIn.run();
      return;
    }
    arrivals.add(new Arrival(bytes, onIn));
    if (arrivals.size() == 1) {
      letIn();
    }
  }

  /** One at a time, so that a new rate applies to those that already wait. */
  private void letIn() {
    sim.at(
        sim.nanos() + nanosFor(arrivals.element().bytes(), downBitsPerSecond),
        () -> {
          Arrival first = arrivals.remove();
          if (!arrivals.isEmpty()) {
            letIn();
          }
          first.onIn().run();
        });
  }

  long sentBytes() {
    return sentBytes;
  }

  long receivedBytes() {
    return receivedBytes;
  }

  private static long nanosFor(int bytes, long bitsPerSecond) {
    return bitsPerSecond == 0 ? 0 : (long) (bytes * 8e9 / bitsPerSecond);
  }
}
