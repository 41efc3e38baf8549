package io.tidemark.consensus;

import io.tidemark.core.Role;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Link;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Packet loss as TCP shows it. What is sent in one instant is one packet. A lost one is sent again
 * a round trip after the next, and after 200 ms if that is lost too. All behind it waits. Or a
 * queue that other traffic has filled.
 */
class LossyLink implements Link {
  private final Env env;
  private final Link link;
  private final DoubleSupplier loss;
  private final LongSupplier queueNanos;
  private final Predicate<byte[]> stalls;
  private final List<byte[]> waiting = new ArrayList<>();
  private long lastNanos = -1;
  private boolean resending;

  LossyLink(
      Env env, Link link, DoubleSupplier loss, LongSupplier queueNanos, Predicate<byte[]> stalls) {
    this.stalls = stalls;
    this.env = env;
    this.link = link;
    this.loss = loss;
    this.queueNanos = queueNanos;
  }

  private boolean isLost() {
    return loss.getAsDouble() > 0 && env.random().nextDouble() < loss.getAsDouble();
  }

  @Override
  public void send(byte[] frame) {
    if (stalls.test(frame)) {
      env.loop().execute(() -> link.send(frame));
      return;
    }
    if (queueNanos.getAsLong() > 0) {
      env.loop().schedule(Duration.ofNanos(queueNanos.getAsLong()), () -> link.send(frame));
      return;
    }
    boolean newPacket = env.clock().nanos() != lastNanos;
    lastNanos = env.clock().nanos();
    if (waiting.isEmpty() && !(newPacket && isLost())) {
      link.send(frame);
      return;
    }
    if (!waiting.isEmpty() && newPacket && !resending && !isLost()) {
      resending = true;
      env.loop().schedule(Duration.ofMillis(isLost() ? 200 : 2), this::resend);
    }
    waiting.add(frame);
  }

  private void resend() {
    waiting.forEach(link::send);
    waiting.clear();
    resending = false;
  }

  @Override
  public long queuedBytes() {
    return link.queuedBytes();
  }

  @Override
  public boolean peerMayBe(Role role) {
    return link.peerMayBe(role);
  }

  @Override
  public boolean peerMayBeNamed(String name) {
    return link.peerMayBeNamed(name);
  }

  @Override
  public void close() {
    link.close();
  }
}
