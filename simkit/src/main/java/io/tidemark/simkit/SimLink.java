package io.tidemark.simkit;

import io.tidemark.core.Role;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.io.Link;
import io.tidemark.core.io.SendTimes;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One end of a connection. A window of unread bytes holds a fast sender back. */
final class SimLink implements Link {
  /** How much a connection sends in its turn on a capped link. */
  private static final int SEGMENT_BYTES = 32 << 10;

  /** How much it may have under way or unread. */
  private static final int WINDOW_BYTES = 256 << 10;

  /** The same on a long path, where Linux lets its buffers grow. */
  private static final int LONG_WINDOW_BYTES = 4 << 20;

  private enum State {
    OPEN,
    CLOSING,
    CLOSED
  }

  private final Simulation sim;
  private final SimProcess process;
  private final Deque<byte[]> queue = new ArrayDeque<>();
  private final SendTimes sendTimes = new SendTimes();
  private State state = State.OPEN;
  private @Nullable Receiver receiver;
  private @Nullable SimLink peer;
  private @Nullable Congestion congestion;
  private long queuedBytes;
  private int firstFrameSentBytes;
  private long unreadBytes;
  private long travellingBytes;
  private long lastArrivalNanos;
  private boolean waiting;
  private boolean owesDrained;
  private boolean owesGoodbye;

  SimLink(Simulation sim, SimProcess process) {
    this.sim = sim;
    this.process = process;
    process.opened(this);
  }

  @Override
  public void send(byte[] frame) {
    if (state == State.OPEN) {
      queue.add(frame);
      int bytes = sim.network().bytesOf(frame);
      queuedBytes += bytes;
      sendTimes.onSent(bytes, sim.nanos());
      pump();
      owesDrained |= !queue.isEmpty();
    }
  }

  @Override
  public long queuedBytes() {
    return queuedBytes;
  }

  @Override
  public long sendDelayNanos() {
    if (peer == null || sendTimes.isSettled()) {
      return 0;
    }
    long ageNanos = sendTimes.ageNanos(queuedBytes + travellingBytes, sim.nanos());
    return Math.max(0, ageNanos - sim.network().distanceNanos(host(), peer.host()));
  }

  @Override
  public boolean peerMayBeNamed(String name) {
    return true;
  }

  @Override
  public boolean peerMayBe(Role role) {
    return peer != null && peer.host().mayBe(role);
  }

  @Override
  public void close() {
    receiver = null;
    if (state == State.OPEN) {
      state = State.CLOSING;
      if (queue.isEmpty()) {
        abort(true);
      } else {
        sim.schedule(Duration.ofSeconds(1), () -> abort(true));
      }
    }
  }

  void attach(Receiver owner) {
    receiver = state == State.CLOSING ? null : owner;
  }

  void join(SimLink other) {
    peer = other;
    congestion = sim.network().isLong(host(), other.host()) ? new Congestion() : null;
    pump();
  }

  /** Closes at once, dropping what is queued. */
  void abort(boolean tellPeer) {
    if (state != State.CLOSED) {
      state = State.CLOSED;
      queue.clear();
      queuedBytes = 0;
      process.closed(this);
      owesGoodbye = tellPeer;
      pump();
    }
  }

  /** Closes at once and tells the owner. */
  void fail(String reason) {
    abort(true);
    process.at(
        sim.nanos(),
        () -> {
          Receiver owner = receiver;
          receiver = null;
          if (owner != null) {
            owner.onClose(reason);
          }
        });
  }

  boolean isAborted() {
    return state == State.CLOSED;
  }

  SimHost host() {
    return process.host();
  }

  private void pump() {
    boolean mayGo = !queue.isEmpty() && roomBytes() > 0;
    if (!waiting && peer != null && (mayGo || owesGoodbye)) {
      waiting = true;
      host().adapter().offer(this);
    }
  }

  private int roomBytes() {
    if (congestion == null) {
      return unreadBytes < WINDOW_BYTES ? SEGMENT_BYTES : 0;
    }
    return unreadBytes < LONG_WINDOW_BYTES ? Math.min(SEGMENT_BYTES, congestion.roomBytes()) : 0;
  }

  /** Sends one segment, or the news that this end has closed. */
  void takeTurn() {
    SimLink to = Objects.requireNonNull(peer);
    if (sim.network().isBlocked(host(), to.host())) {
      sim.network().onHeal(() -> host().adapter().offer(this));
      return;
    }
    waiting = false;
    if (owesGoodbye) {
      owesGoodbye = false;
      transmit(to, 0, () -> to.fail(CLOSED_BY_PEER));
    } else if (!queue.isEmpty() && roomBytes() > 0) {
      sendSegment(to);
    }
  }

  private void sendSegment(SimLink to) {
    byte[] frame = queue.element();
    int frameBytes = sim.network().bytesOf(frame);
    int bytes = Math.min(frameBytes - firstFrameSentBytes, roomBytes());
    firstFrameSentBytes += bytes;
    queuedBytes -= bytes;
    unreadBytes += bytes;
    travellingBytes += bytes;
    boolean last = firstFrameSentBytes == frameBytes;
    if (last) {
      queue.remove();
      firstFrameSentBytes = 0;
    }
    transmit(
        to,
        bytes,
        () -> {
          unreadBytes -= bytes;
          pump();
          if (last) {
            to.deliver(frame);
          } else if (to.state == State.OPEN && to.receiver != null) {
            to.receiver.onProgress();
          }
        });
    if (!queue.isEmpty()) {
      pump();
    } else if (state == State.CLOSING) {
      abort(true);
    } else if (owesDrained) {
      owesDrained = false;
      process.at(sim.nanos(), this::drained);
    }
  }

  private void transmit(SimLink to, int bytes, Runnable onRead) {
    long arrival = host().adapter().send(bytes) + sim.network().delayNanos(host(), to.host());
    if (congestion != null) {
      arrival += resendNanos(congestion, to, bytes, arrival);
    }
    lastArrivalNanos = Math.max(lastArrivalNanos, arrival);
    sim.at(
        lastArrivalNanos,
        () -> {
          if (to.process.isAlive()) {
            to.host()
                .adapter()
                .receive(
                    bytes,
                    () -> {
                      travellingBytes -= bytes;
                      to.process.at(sim.nanos(), onRead);
                    });
          } else if (to.host().isPowered() && !sim.network().isBlocked(to.host(), host())) {
            fail("connection reset");
          } else {
            resetOnceBack(to);
          }
        });
  }

  /** Arranges the answer to a segment on a long path, and returns how late a loss makes it. */
  private long resendNanos(Congestion window, SimLink to, int bytes, long arrival) {
    long sentAt = sim.nanos();
    long answerAt = arrival + sim.network().delayNanos(to.host(), host());
    boolean lost = sim.network().loses(bytes);
    window.sent(bytes);
    sim.at(
        answerAt,
        () -> {
          window.answered(bytes, sentAt, lost, answerAt);
          pump();
        });
    return lost ? answerAt - sentAt : 0;
  }

  /** A host that lost power answers the retransmissions with a reset once it is back. */
  private void resetOnceBack(SimLink to) {
    sim.schedule(
        Duration.ofSeconds(1),
        () -> {
          if (to.host().isPowered() && !sim.network().isBlocked(to.host(), host())) {
            fail("connection reset");
          } else if (state != State.CLOSED) {
            resetOnceBack(to);
          }
        });
  }

  private void deliver(byte[] frame) {
    if (state == State.OPEN && receiver != null) {
      try {
        receiver.onFrame(frame);
      } catch (MalformedException e) {
        fail("malformed frame: " + e.getMessage());
      }
    }
  }

  private void drained() {
    if (state == State.OPEN && receiver != null && queue.isEmpty()) {
      receiver.onDrained();
    }
  }
}
