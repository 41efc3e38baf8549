package io.tidemark.simkit;

import java.util.ArrayDeque;
import java.util.Deque;

/** A host's link. Connections take turns going out, and share one queue coming in. */
final class Adapter {
  private final Simulation sim;
  private final Deque<SimLink> turns = new ArrayDeque<>();
  private long upBitsPerSecond;
  private long downBitsPerSecond;
  private long upFreeAtNanos;
  private long downFreeAtNanos;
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

  /** Returns when the last of these bytes, which are at the door now, is in. */
  long receive(int bytes) {
    receivedBytes += bytes;
    downFreeAtNanos = Math.max(downFreeAtNanos, sim.nanos()) + nanosFor(bytes, downBitsPerSecond);
    return downFreeAtNanos;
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
