package io.tidemark.stream.tree;

import io.tidemark.core.Node;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Link;
import io.tidemark.core.io.Plane;
import io.tidemark.core.io.Priority;
import io.tidemark.stream.log.Live;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A subscriber's idle link to the origin that it would turn to without relays. Handshakes would
 * otherwise keep a fleet waiting for seconds. It carries only pings until it is taken, so the
 * origin sends it no catalog and no frame. See journal/no-relay-left.md.
 */
final class Lifeline {
  /** Well within the silence after which a parent drops a child. */
  private static final long PING_EVERY_NANOS = Duration.ofSeconds(15).toNanos();

  /** The mean wait for the first dial, so that a fleet's start does not meet at the origins. */
  private static final long FIRST_WAIT_NANOS = Duration.ofSeconds(6).toNanos();

  /** The wait doubles with each failure, as an origin may have no room for more. */
  private static final int MOST_DOUBLINGS = 6;

  private final Env env;
  private @Nullable Held held;
  private long dueNanos = Live.NEVER;
  private int failures;

  /** Passes everything on once it has an owner. */
  private final class Held implements Link.Receiver {
    final Node origin;
    final Link link;
    Link.@Nullable Receiver owner;
    boolean answered;
    int pingsOwed;

    Held(Node origin) {
      this.origin = origin;
      link = env.network().connect(origin.address(), Plane.STREAM, Priority.SPARE, this);
    }

    @Override
    public void onFrame(byte[] frame) {
      if (pingsOwed > 0) {
        pingsOwed--;
        failures = answered ? 0 : failures;
        answered = true;
      } else if (owner != null) {
        owner.onFrame(frame);
      }
    }

    @Override
    public void onClose(String reason) {
      if (owner != null) {
        owner.onClose(reason);
      } else {
        fail();
      }
    }
  }

  Lifeline(Env env) {
    this.env = env;
  }

  /** Called every so often with the origin to be held, or with null while there is none to hold. */
  void review(@Nullable Node origin, long now) {
    if (held != null && !held.origin.equals(origin)) {
      close();
    }
    if (origin == null) {
      dueNanos = Live.NEVER;
    } else if (dueNanos == Live.NEVER) {
      dueNanos = now + env.jitter(Duration.ofNanos(FIRST_WAIT_NANOS << failures)).toNanos();
    } else if (now >= dueNanos && held != null && held.pingsOwed > 0) {
      fail();
    } else if (now >= dueNanos) {
      held = held == null ? new Held(origin) : held;
      held.pingsOwed++;
      held.link.send(new Up.Ping(now).toBytes());
      // On the clock's own beat, so that the pings of a host's tables share a packet.
      dueNanos = Math.ceilDiv(now + PING_EVERY_NANOS / 2, PING_EVERY_NANOS) * PING_EVERY_NANOS;
    }
  }

  /** Hands the link over, if it is to this node and has answered. */
  @Nullable Link take(Node node, Link.Receiver owner) {
    Held taken = held;
    if (taken == null || !taken.origin.equals(node)) {
      return null;
    } else if (!taken.answered || taken.link.isGuest()) {
      close();
      return null;
    }
    held = null;
    dueNanos = Live.NEVER;
    taken.owner = owner;
    return taken.link;
  }

  private void fail() {
    failures = Math.min(failures + 1, MOST_DOUBLINGS);
    close();
  }

  void close() {
    if (held != null) {
      held.link.close();
      held = null;
    }
    dueNanos = Live.NEVER;
  }
}
