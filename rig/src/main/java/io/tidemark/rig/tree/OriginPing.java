package io.tidemark.rig.tree;

import io.tidemark.core.io.Link;
import io.tidemark.core.io.Plane;
import io.tidemark.simkit.SimHost;
import io.tidemark.simkit.Simulation;
import java.nio.ByteBuffer;
import java.time.Duration;

/** Stands in for Raft: times small messages from one origin to another. */
final class OriginPing implements Link.Receiver {
  private static final Duration EVERY = Duration.ofMillis(20);
  private static final int BYTES = 4096;

  private final Simulation sim;
  private long worstNanos;

  OriginPing(Simulation sim, SimHost from, SimHost to) {
    this.sim = sim;
    to.env().network().listen(Plane.RAFT, _ -> this);
    Link link = from.env().network().connect(to.address(), Plane.RAFT, this);
    sim.every(EVERY, () -> link.send(ByteBuffer.allocate(BYTES).putLong(sim.nanos()).array()));
  }

  /** The longest that a message has taken since the last call. */
  long takeWorstMillis() {
    long worst = worstNanos;
    worstNanos = 0;
    return worst / 1_000_000;
  }

  @Override
  public void onFrame(byte[] frame) {
    worstNanos = Math.max(worstNanos, sim.nanos() - ByteBuffer.wrap(frame).getLong());
  }

  @Override
  public void onClose(String reason) {
    throw new IllegalStateException("the link between origins closed: " + reason);
  }
}
